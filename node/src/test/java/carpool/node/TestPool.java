package carpool.node;

import carpool.link.PoolSecret;
import carpool.link.Threads;
import carpool.metadata.Pool;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.daemon.Node;
import carpool.node.store.Timeouts;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Real nodes in this JVM, without children. Node 0 keeps ZooKeeper. */
public final class TestPool implements AutoCloseable {
  private static final Timeouts BRISK =
      new Timeouts(
          Duration.ofMillis(500),
          Duration.ofHours(1),
          Duration.ofMillis(500),
          Duration.ofSeconds(3),
          Duration.ofSeconds(1),
          Duration.ofMillis(500));

  public final Path dir;
  public final PoolSpec spec;
  private final Map<Integer, Node> running = new HashMap<>();
  private Timeouts patience = BRISK;

  /** Only describes the pool. Its addresses are random, so that tests can run side by side. */
  public TestPool(Path dir, int size, long diskBytes) throws IOException {
    this(dir, size, diskBytes, size, true);
  }

  /** With pods of consecutive nodes, each on a host of its own. */
  public TestPool(Path dir, int size, long diskBytes, int podSize, boolean multicast)
      throws IOException {
    this(dir, size, diskBytes, podSize, pod -> "host" + pod, multicast);
  }

  public TestPool(
      Path dir,
      int size,
      long diskBytes,
      int podSize,
      IntFunction<String> hostOfPod,
      boolean multicast)
      throws IOException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String network = random.nextInt(100, 250) + "." + random.nextInt(250) + ".";
    List<NodeSpec> nodes =
        IntStream.range(0, size)
            .mapToObj(
                id ->
                    new NodeSpec(
                        id,
                        "n" + id,
                        "small",
                        id / podSize,
                        hostOfPod.apply(id / podSize),
                        "127." + network + (id + 1),
                        21_300,
                        1,
                        1L << 30,
                        diskBytes,
                        dir.resolve("nodes/n" + id).toString()))
            .toList();
    this.dir = dir;
    this.spec =
        new PoolSpec("test", nodes, List.of(0), null, "239." + network + 1, 21_299, multicast);
    spec.write(dir);
    PoolSecret.create(PoolSpec.secretDir(dir));
  }

  /**
   * Nodes that start after this replace any holder that is gone as soon as they would a last one.
   */
  public void replaceSpareCopiesSoon() {
    patience =
        new Timeouts(
            BRISK.lastCopy(),
            BRISK.lastCopy(),
            BRISK.garbage(),
            BRISK.catchUp(),
            BRISK.review(),
            BRISK.scrub());
  }

  /** Starts the nodes together, and returns when all have joined. */
  public void start(int... ids) throws Exception {
    List<Future<Pool>> joining = new ArrayList<>();
    for (int id : ids) {
      FutureTask<Pool> join = new FutureTask<>(serve(id)::join);
      Threads.start("join", join);
      joining.add(join);
    }
    for (Future<Pool> join : joining) {
      join.get(90, TimeUnit.SECONDS);
    }
  }

  public Node serve(int id) throws IOException {
    running.put(id, Node.serve(dir, id, patience));
    return running.get(id);
  }

  public void elect(int id) {
    running.get(id).candidacy().stand();
  }

  public void stop(int... ids) {
    IntStream.of(ids).forEach(id -> running.remove(id).close());
  }

  public void destroy(int id) throws IOException {
    stop(id);
    Folders.delete(Path.of(spec.node(id).dir()));
  }

  @Override
  public void close() {
    stop(running.keySet().stream().mapToInt(id -> -id).sorted().map(id -> -id).toArray());
  }
}
