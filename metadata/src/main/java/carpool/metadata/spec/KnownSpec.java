package carpool.metadata.spec;

import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.metadata.common.WrongCatalogException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest description of the pool that this process has seen, and its copy on this machine. */
public final class KnownSpec implements Supplier<PoolSpec> {
  private static final Logger LOG = LoggerFactory.getLogger(KnownSpec.class);
  private static final int LOCK_TRIES = 100;
  private static final long LOCK_PAUSE_NANOS = 20_000_000;

  private final Path poolDir;
  private volatile PoolSpec spec;

  public KnownSpec(Path poolDir) {
    this.poolDir = poolDir;
    spec = PoolSpec.read(poolDir);
  }

  @Override
  public PoolSpec get() {
    return spec;
  }

  public Path poolDir() {
    return poolDir;
  }

  /** Takes the nodes and keepers of a newer description, and returns the newest. */
  public synchronized PoolSpec learn(PoolSpec newsOrNull) {
    if (newsOrNull != null && !newsOrNull.id().equals(spec.id())) {
      throw new WrongCatalogException("belongs to another pool, whose id is " + newsOrNull.id());
    }
    if (newsOrNull != null && newsOrNull.changes().count() > spec.changes().count()) {
      save(poolDir, newsOrNull);
      spec = withNodesOf(newsOrNull, spec);
    }
    return spec;
  }

  /** The other settings stay this machine's, so that its operator can change them. */
  private static PoolSpec withNodesOf(PoolSpec news, PoolSpec own) {
    return own.with(news.nodes(), news.keepers(), news.changes(), news.pairs());
  }

  private static void save(Path poolDir, PoolSpec news) {
    rewrite(
        poolDir,
        saved ->
            saved.changes().count() < news.changes().count()
                ? Optional.of(withNodesOf(news, saved))
                : Optional.empty());
  }

  /** Synchronized, because a file's lock does not keep threads apart. */
  static synchronized void rewrite(Path poolDir, Function<PoolSpec, Optional<PoolSpec>> change) {
    Path lockFile = poolDir.resolve("pool.lock");
    try (FileChannel lock =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      DurableFiles.copyOwner(PoolSpec.file(poolDir), lockFile);
      awaitLock(lock);
      change.apply(PoolSpec.read(poolDir)).ifPresent(changed -> changed.write(poolDir));
    } catch (IOException | UncheckedIOException | UserError e) {
      LOG.warn("cannot bring {} up to date: {}", PoolSpec.file(poolDir), e.toString());
    }
  }

  /** Not for long: its holder may be paused. */
  private static void awaitLock(FileChannel lock) throws IOException {
    for (int tries = 0; lock.tryLock() == null; tries++) {
      if (tries == LOCK_TRIES) {
        throw new IOException("another process has locked it");
      }
      LockSupport.parkNanos(LOCK_PAUSE_NANOS);
    }
  }
}
