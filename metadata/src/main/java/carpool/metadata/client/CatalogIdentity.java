package carpool.metadata.client;

import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.Json;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.common.ZnodePaths;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Says which catalog ZooKeeper holds, and how recent it is.
 *
 * <p>The first node to join gives the catalog a random id. Each node also has a <i>stamp</i> in it:
 * a count that only that node raises, and that it notes in its folder afterwards. A catalog with a
 * lower count than the folder's has gone back in time. ZooKeeper's transaction ids cannot show
 * that, because those of a restored backup overtake the lost ones after a few elections. {@link
 * Witnesses} has stamps raised before a change is confirmed.
 *
 * <p>Each of a node's data disks notes the stamp too, and has a count of its own here, which stands
 * still while the disk is away. So an old catalog cannot overtake a disk that returns later.
 */
public final class CatalogIdentity {
  /**
   * @param catalog the catalog's id, or null if it has none yet
   * @param countsByDisk the count when each data disk was last in use, by the disk's id
   * @param version of the stamp's node in ZooKeeper, or -1
   */
  public record Stamp(String catalog, long count, Map<Long, Long> countsByDisk, int version) {}

  private record Identity(String catalog, String pool) {}

  private final Session session;
  private final String poolId;

  public CatalogIdentity(Session session, String poolId) {
    this.session = session;
    this.poolId = poolId;
  }

  /** Reflects all that was confirmed before this call. */
  public Stamp stampOf(int node) {
    return session.retrying(
        zooKeeper -> {
          zooKeeper.multi(List.of(session.check("", -1)));
          String catalog = identity(zooKeeper).map(Identity::catalog).orElse(null);
          try {
            Stat stat = new Stat();
            ByteBuffer data =
                ByteBuffer.wrap(zooKeeper.getData(session.absolute(pathOf(node)), false, stat));
            long count = data.getLong();
            Map<Long, Long> countsByDisk = new HashMap<>();
            while (data.hasRemaining()) {
              countsByDisk.put(data.getLong(), data.getLong());
            }
            return new Stamp(catalog, count, countsByDisk, stat.getVersion());
          } catch (KeeperException.NoNodeException none) {
            return new Stamp(catalog, 0, Map.of(), -1);
          }
        });
  }

  /**
   * Sets the count of the node and of those disks, and gives the catalog an id if it has none.
   * Returns the new stamp, or nothing if the catalog may no longer be as {@code seen} describes it.
   */
  public Optional<Stamp> raise(int node, Stamp seen, long count, Collection<Long> disks) {
    List<Op> ops = new ArrayList<>();
    String catalog = seen.catalog() == null ? UUID.randomUUID().toString() : seen.catalog();
    if (seen.catalog() == null) {
      ops.add(session.create(ZnodePaths.IDENTITY, Json.toBytes(new Identity(catalog, poolId))));
    }
    Map<Long, Long> countsByDisk = new HashMap<>(seen.countsByDisk());
    disks.forEach(disk -> countsByDisk.put(disk, count));
    ByteBuffer counts = ByteBuffer.allocate(Long.BYTES * (1 + 2 * countsByDisk.size()));
    counts.putLong(count);
    countsByDisk.forEach((disk, itsCount) -> counts.putLong(disk).putLong(itsCount));
    byte[] data = counts.array();
    ops.add(
        seen.version() < 0
            ? session.create(pathOf(node), data)
            : session.set(pathOf(node), data, seen.version()));
    return session.retrying(
        zooKeeper -> {
          try {
            zooKeeper.multi(ops);
            return Optional.of(new Stamp(catalog, count, countsByDisk, seen.version() + 1));
          } catch (KeeperException.NodeExistsException
              | KeeperException.NoNodeException
              | KeeperException.BadVersionException changed) {
            return Optional.empty();
          }
        });
  }

  /** Whether the catalog has never had a table, a shard or a job. */
  public boolean isBlank() {
    session.barrier();
    return Stream.of(ZnodePaths.TABLES, ZnodePaths.SHARDS, ZnodePaths.JOBS)
        .map(session::stat)
        .allMatch(folder -> folder.getPzxid() == folder.getCzxid());
  }

  /** Notes the catalog's id in the pool's folder. Commands that use it then refuse any other. */
  public static synchronized void remember(Path poolDir, String catalog) throws IOException {
    if (remembered(poolDir).isEmpty()) {
      DurableFiles.replacePrivately(
          file(poolDir), (catalog + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }

  public static void forget(Path poolDir) throws IOException {
    Files.deleteIfExists(file(poolDir));
  }

  /** What each session checks before it reads or writes anything. */
  public static Session.Request<Void> check(Session session, String poolId, Path poolDir) {
    CatalogIdentity catalog = new CatalogIdentity(session, poolId);
    return zooKeeper -> {
      new CatalogFormat(session).refuseLaterFormat(zooKeeper);
      Optional<String> expected = remembered(poolDir);
      if (catalog.problem(zooKeeper, expected).isPresent()) {
        try {
          zooKeeper.multi(List.of(session.check("", -1))); // This server may only be lagging.
        } catch (KeeperException.NoNodeException empty) {
          // That answer came from a quorum too.
        }
        Optional<String> problem = catalog.problem(zooKeeper, expected);
        if (problem.isPresent()) {
          throw new WrongCatalogException(problem.get());
        }
      }
      return null;
    };
  }

  private Optional<String> problem(ZooKeeper zooKeeper, Optional<String> expected)
      throws KeeperException, InterruptedException {
    Optional<Identity> found = identity(zooKeeper);
    if (found.isPresent() && !found.get().pool().equals(poolId)) {
      return Optional.of("belongs to another pool, whose id is " + found.get().pool());
    }
    if (expected.isEmpty() || expected.equals(found.map(Identity::catalog))) {
      return Optional.empty();
    }
    return Optional.of(
        found.isEmpty()
            ? "is empty, or older than the one that this pool has used"
            : "is not the one that this pool has used");
  }

  private Optional<Identity> identity(ZooKeeper zooKeeper)
      throws KeeperException, InterruptedException {
    // The earlier place is read first, because an upgrade may move the record meanwhile.
    Optional<byte[]> earlier =
        read(zooKeeper, ZnodePaths.EARLIER_IDENTITY).filter(it -> !CatalogFormat.isNotice(it));
    return (earlier.isPresent() ? earlier : read(zooKeeper, ZnodePaths.IDENTITY))
        .map(json -> Json.fromBytes(json, Identity.class));
  }

  private Optional<byte[]> read(ZooKeeper zooKeeper, String path)
      throws KeeperException, InterruptedException {
    try {
      return Optional.of(zooKeeper.getData(session.absolute(path), false, null));
    } catch (KeeperException.NoNodeException none) {
      return Optional.empty();
    }
  }

  public static Optional<String> remembered(Path poolDir) {
    try {
      return Optional.of(
          new String(Files.readAllBytes(file(poolDir)), StandardCharsets.UTF_8).strip());
    } catch (NoSuchFileException none) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path file(Path poolDir) {
    return poolDir.resolve("catalog-id");
  }

  private static String pathOf(int node) {
    return ZnodePaths.of(ZnodePaths.STAMPS, node);
  }
}
