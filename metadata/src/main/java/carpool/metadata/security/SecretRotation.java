package carpool.metadata.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import carpool.link.PoolSecret;
import carpool.metadata.client.ZooKeeperAcls;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces the secret of a pool whose nodes are stopped. Nothing that is stored depends on the
 * secret, except the ACLs in an external ZooKeeper.
 *
 * <p>The new secret is made in {@code secret.draft}, and counts once that is renamed to {@code
 * secret.next}. From then on the pool does not start, and a rotation that was killed goes on with
 * the same new secret. It rewrites the ACLs, and then renames {@code secret.next} to {@code
 * secret}.
 */
public final class SecretRotation {
  private final Path poolDir;
  private final PoolSpec spec;
  private final Path current;
  private final Path draft;
  private final Path next;
  private final Path old;

  public SecretRotation(Path poolDir) {
    this.poolDir = poolDir;
    spec = PoolSpec.read(poolDir);
    current = PoolSpec.secretDir(poolDir);
    draft = poolDir.resolve("secret.draft");
    next = nextDir(poolDir);
    old = poolDir.resolve("secret.old");
  }

  /**
   * @throws UserError if a rotation has begun, since either secret may then be the wrong one
   */
  public static void requireNoneUnfinished(Path poolDir) {
    if (Files.exists(nextDir(poolDir))) {
      throw new UserError(
          "the secret of the pool in "
              + poolDir
              + " is being replaced. If that was interrupted, finish it with `carpool rotate-secret`.");
    }
  }

  /** Does what can fail without changing anything, so it may come before the nodes are stopped. */
  public void prepare() throws IOException {
    if (Files.exists(next)) {
      return;
    }
    if (spec.externalZooKeeper() != null) {
      ZooKeeperAcls.requireAccess(spec, PoolSecret.load(current));
    }
    delete(old);
    delete(draft);
    PoolSecret.create(draft);
    // An operator may be root, and the nodes run as the pool's own user.
    UserPrincipal owner = Files.getOwner(PoolSpec.file(poolDir));
    for (Path file : filesOf(draft)) {
      Files.setOwner(file, owner);
    }
    Files.setOwner(draft, owner);
  }

  /** Call it after {@link #prepare}, when no node runs. */
  public void commit() throws IOException {
    if (!Files.exists(next)) {
      rename(draft, next);
    }
    if (Files.exists(current)) {
      if (spec.externalZooKeeper() != null) {
        ZooKeeperAcls.replace(spec, PoolSecret.load(current), PoolSecret.load(next));
      }
      delete(old);
      rename(current, old);
    }
    delete(old);
    rename(next, current);
  }

  private static Path nextDir(Path poolDir) {
    return poolDir.resolve("secret.next");
  }

  private void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    DurableFiles.sync(poolDir);
  }

  /** If the secret's folder is a link, only the link goes. */
  private static void delete(Path folder) throws IOException {
    if (Files.isDirectory(folder) && !Files.isSymbolicLink(folder)) {
      for (Path file : filesOf(folder)) {
        Files.delete(file);
      }
    }
    Files.deleteIfExists(folder);
  }

  private static List<Path> filesOf(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
