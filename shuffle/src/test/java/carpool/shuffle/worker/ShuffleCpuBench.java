package carpool.shuffle.worker;

import carpool.link.Groups;
import carpool.link.PoolSecret;
import carpool.link.Threads;
import carpool.link.udp.UdpFrames;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.FinishRound;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.worker.storage.FolderSet;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures a daemon's processor time for a coded shuffle: reading, coding, encrypting and sending,
 * and then decrypting, decoding, writing and verifying. Three real workers run rounds at r=2 over
 * real sockets, so each decodes twice the bytes that it sends. benchmarks/bin/shuffle-bench runs
 * it.
 */
final class ShuffleCpuBench {
  private static final int NODES = 3;
  private static final int ROUNDS = 8;
  private static final int UNIT_BYTES = 125_000_000;
  private static final byte[] ROWS = TestNode.randomBytes(1_000_000, 1);

  /** Whether the round is one pass in memory, as a large one is on a node of 15 GiB or more. */
  private static final boolean IS_BUFFERED = System.getenv("BUFFERED") != null;

  /** A pass gets half of it, and has three units. */
  private static final long BUFFER_BYTES = 7L * UNIT_BYTES;

  private final ShuffleWorker[] workers = new ShuffleWorker[NODES];
  private final List<UdpFrames> links = new ArrayList<>();

  private ShuffleCpuBench(PoolSecret secret) throws IOException {
    Groups groups = Groups.single(new InetSocketAddress("239.1.0.1", 7001));
    for (int node = 0; node < NODES; node++) {
      int self = node;
      links.add(
          UdpFrames.open(
              secret,
              self,
              address(self).getAddress(),
              groups,
              true,
              ShuffleCpuBench::address,
              payload -> worker(self).onFrame(payload)));
    }
  }

  /** Takes an empty folder. */
  public static void main(String[] args) throws IOException {
    Path dir = Path.of(args[0]);
    ShuffleCpuBench bench = new ShuffleCpuBench(PoolSecret.create(dir.resolve("secret")));
    for (int round = 1; round <= ROUNDS; round++) {
      for (int node = 0; node < NODES; node++) {
        bench.map(node, dir.resolve("node" + node));
      }
      System.out.println("Round " + round + ": " + bench.shuffle());
      bench.askAll(node -> TestNode.dropAll(0));
    }
  }

  /** Starts the node afresh, with the two inputs that are not its number. */
  private synchronized void map(int node, Path folder) throws IOException {
    if (workers[node] != null) {
      workers[node].close();
    }
    ShuffleWorker worker =
        new ShuffleWorker(
            node,
            FolderSet.of(folder),
            (peer, request, meter) -> worker(peer).handle(request),
            links.get(node),
            new Unlimited(),
            IS_BUFFERED ? BUFFER_BYTES : 0,
            Threads.pool("disk", 4));
    workers[node] = worker;
    LocalShuffle local =
        new LocalShuffle(
            folder, request -> worker.handle(request).join(), new AtomicLong()::incrementAndGet, 0);
    for (int input : List.of((node + 1) % NODES, (node + 2) % NODES)) {
      try (MapOutputWriter output = local.newOutput(NODES)) {
        for (int bytes = 0; bytes < UNIT_BYTES; bytes += ROWS.length) {
          output.append(input, ROWS, 0, ROWS.length);
        }
        local.keep(TestNode.STAGE, input, output);
      }
    }
  }

  private String shuffle() {
    double cpuSeconds = -cpuSeconds();
    long startNanos = System.nanoTime();
    askAll(TestNode::openRound);
    if (IS_BUFFERED) {
      askAll(node -> TestNode.loadPass(0, 1, 0));
    }
    askAll(TestNode::sendRound);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long repairs =
        askAll(node -> finishRound()).stream()
            .map(answer -> Messages.parse(RoundFinished.parser(), answer))
            .mapToLong(finished -> finished.getRepairs().getPulls())
            .sum();
    cpuSeconds += cpuSeconds();
    double gbitsDecoded = UNIT_BYTES * 8e-9;
    return "a node took %.2f CPU seconds to decode 1 Gbit and send half as much, at %.2f Gbit/s, with %d repairs"
        .formatted(cpuSeconds / NODES / gbitsDecoded, gbitsDecoded / seconds, repairs);
  }

  private static ShuffleRequest.Builder finishRound() {
    return Messages.request()
        .setFinishRound(FinishRound.newBuilder().setRound(TestNode.ROUND).setUnitBytes(UNIT_BYTES));
  }

  private List<byte[]> askAll(IntFunction<ShuffleRequest.Builder> request) {
    List<CompletableFuture<byte[]>> answers =
        IntStream.range(0, NODES)
            .mapToObj(node -> worker(node).handle(Messages.encode(request.apply(node))))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private synchronized ShuffleWorker worker(int node) {
    return workers[node];
  }

  /** Of the whole process, so with the kernel, the garbage collector and the compilers. */
  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private static InetSocketAddress address(int node) {
    return new InetSocketAddress("127.1.0." + (1 + node), 7000);
  }

  private static final class Unlimited implements DiskBudget {
    @Override
    public void reserve(long bytes) {}

    @Override
    public void release(long bytes) {}
  }
}
