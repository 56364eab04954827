package carpool.node;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import carpool.link.PoolSecret;
import carpool.metadata.Pool;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.daemon.Node;
import carpool.node.store.Resources;
import carpool.node.store.Timeouts;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.function.Executable;

/** Two real nodes in this JVM, without children, and a client whose session can be expired. */
public final class TwoNodes implements AutoCloseable {
  public final Pool pool;
  private final Resources resources = new Resources();
  private final Map<Integer, Node> running = new HashMap<>();
  private final Random random = new Random();
  private final String network = random.nextInt(100, 250) + "." + random.nextInt(250) + ".";
  private final Path dir;
  private final long diskBytes;

  public TwoNodes(Path dir) throws Exception {
    this(dir, 1L << 30);
  }

  public TwoNodes(Path dir, long diskBytes) throws Exception {
    this.dir = dir;
    this.diskBytes = diskBytes;
    List<NodeSpec> nodes = List.of(specOf(0), specOf(1));
    new PoolSpec("test", nodes, List.of(0), null, "239." + network + 1, 21_299, false).write(dir);
    PoolSecret.create(PoolSpec.secretDir(dir));
    Node first = serve(0);
    Node second = serve(1);
    first.join();
    second.join();
    pool = resources.add(Pool.connect(dir));
    await(() -> pool.membership().live().size() == 2);
  }

  /** Returns once a further node has joined. */
  public void addNode() throws Exception {
    NodeSpec added = specOf(pool.spec().nextId());
    pool.specStore().add(added.name(), spec -> added).write(dir);
    serve(added.id()).join();
  }

  /** Stops a node that is no keeper. Returns once it has joined again, with an empty disk. */
  public void replaceNode(int id) throws Exception {
    restartNode(id, () -> Folders.delete(Path.of(specOf(id).dir())));
  }

  /** Stops a node that is no keeper, and changes its disk. Returns once it has joined again. */
  public void restartNode(int id, Executable whileStopped) throws Exception {
    running.remove(id).close();
    assertDoesNotThrow(whileStopped);
    serve(id).join();
  }

  private Node serve(int id) throws IOException {
    running.put(id, resources.add(Node.serve(dir, id, Timeouts.DEFAULT)));
    return running.get(id);
  }

  private NodeSpec specOf(int id) {
    String address = "127." + network + (id + 1);
    String folder = dir.resolve("n" + id).toString();
    return new NodeSpec(
        id, "n" + id, "small", 0, "host", address, 21_300, 1, 1L << 30, diskBytes, folder);
  }

  /** The client gives up its session. Returns once ZooKeeper has expired it, with its leases. */
  public void expireSession() throws Exception {
    Set<String> leases = new HashSet<>(pool.catalog().leases());
    CuratorFramework curator = (CuratorFramework) field(field(pool, "session"), "curator");
    curator.getZookeeperClient().getZooKeeper().getTestable().injectSessionExpiration();
    await(() -> pool.catalog().leases().stream().noneMatch(leases::contains));
  }

  /** The files of all blobs on both nodes. */
  public List<Path> blobs() throws IOException {
    List<Path> files = new ArrayList<>();
    for (NodeSpec node : pool.spec().nodes()) {
      files.addAll(Folders.list(node.blobs()));
    }
    return files;
  }

  /** The limit is there to end a hang. */
  public static void await(Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - start > TimeUnit.SECONDS.toNanos(90)) {
        throw new AssertionError("it never held");
      }
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    resources.close();
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
