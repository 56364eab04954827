package carpool.metadata.bench;

import carpool.coding.Pair;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.Threads;
import carpool.link.Transmission;
import carpool.link.udp.UdpFrames;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.Semaphore;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** One node of {@link PodBench}. Its process takes a step for each line on its input. */
final class PodBenchNode {
  private static final int QUEUED_TRANSMISSIONS = 64;
  private static final int NUMBERING_BYTES = 2 * Integer.BYTES;

  /** Frames of equal size that start with their sender and their number. */
  private record Numbered(List<Integer> receivers, int sender, int first, int frameCount, int bytes)
      implements Transmission {
    @Override
    public int priority() {
      return 0;
    }

    @Override
    public byte[] frame(int index) {
      return ByteBuffer.allocate(bytes).putInt(sender).putInt(first + index).array();
    }
  }

  private final int self;
  private final List<Pair> pairs;
  private final UdpFrames frames;
  private final Meter meter = new Meter();
  private final Semaphore room = new Semaphore(QUEUED_TRANSMISSIONS);
  private final Map<Integer, BitSet> heardBySender = new HashMap<>();
  private int framesSent;
  private long payloadBytes;
  private long deliveries;

  private PodBenchNode(PoolSpec spec, PoolSecret secret, int self) throws IOException {
    this.self = self;
    pairs = new ArrayList<>(spec.pairsOf(0));
    frames =
        UdpFrames.open(
            secret,
            self,
            spec.addressOf(self).getAddress(),
            spec.multicastGroups(),
            true,
            spec::addressOf,
            this::onFrame);
  }

  public static void main(String[] args) throws Exception {
    PoolSpec spec = PoolSpec.read(Path.of(args[0]));
    PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(Path.of(args[0])));
    List<PodBenchNode> nodes = new ArrayList<>();
    for (int id = Integer.parseInt(args[1]); id < Integer.parseInt(args[2]); id++) {
      nodes.add(new PodBenchNode(spec, secret, id));
    }
    Scanner steps = new Scanner(System.in);
    System.out.println("ready");
    steps.nextLine();
    long cpuNanos = -cpuNanos();
    for (Thread thread : nodes.stream().map(n -> Threads.start("stage", n::sendStage)).toList()) {
      thread.join();
    }
    System.out.println("sent");
    steps.nextLine();
    cpuNanos += cpuNanos();
    Stream.<ToLongFunction<PodBenchNode>>of(
            node -> node.framesSent,
            node -> node.payloadBytes,
            node -> node.meter.bytes(),
            node -> node.deliveries,
            PodBenchNode::delivered)
        .forEach(figure -> System.out.println(nodes.stream().mapToLong(figure).sum()));
    System.out.println(cpuNanos);
  }

  /** Of the threads that are alive, which leaves out the compilers and the garbage collector. */
  private static long cpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  /** A small frame for each other pair, and then frames for every two, which partners share. */
  private void sendStage() {
    Pair own = pairs.stream().filter(pair -> pair.has(self)).findAny().orElse(null);
    if (own == null) {
      return;
    }
    double meanCapacity = pairs.stream().mapToDouble(Pair::capacity).average().orElseThrow();
    Collections.rotate(pairs, -pairs.indexOf(own));
    pairs.remove(own);
    pairs.forEach(pair -> send(pair.nodes(), 2 * pairs.size()));
    int turn = own.nodes().indexOf(self);
    for (int i = 0; i < pairs.size(); i++) {
      for (int j = i + 1; j < pairs.size(); j++) {
        if ((i + j) % 2 == turn && (i * 31 + self) % 100 < PodBench.PERCENT) {
          Pair one = pairs.get(i);
          Pair other = pairs.get(j);
          double weight = own.capacity() * one.capacity() * other.capacity();
          send(
              Stream.concat(one.nodes().stream(), other.nodes().stream()).toList(),
              (int) (PodBench.FRAME_BYTES * weight / Math.pow(meanCapacity, 3)));
        }
      }
    }
    room.acquireUninterruptibly(QUEUED_TRANSMISSIONS);
  }

  private void send(List<Integer> receivers, int bytes) {
    int count = 1 + bytes / frames.maxPayloadBytes();
    int bytesEach = Math.max(NUMBERING_BYTES, bytes / count);
    room.acquireUninterruptibly();
    frames
        .send(new Numbered(receivers, self, framesSent, count, bytesEach), meter)
        .thenRun(room::release);
    framesSent += count;
    payloadBytes += (long) count * bytesEach;
    deliveries += (long) count * receivers.size();
  }

  private synchronized void onFrame(byte[] payload) {
    ByteBuffer numbering = ByteBuffer.wrap(payload);
    heardBySender.computeIfAbsent(numbering.getInt(), s -> new BitSet()).set(numbering.getInt());
  }

  private synchronized long delivered() {
    return heardBySender.values().stream().mapToLong(BitSet::cardinality).sum();
  }
}
