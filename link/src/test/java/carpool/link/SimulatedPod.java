package carpool.link;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Real {@link Endpoint}s, in simulated time, behind a link like the one that tools/onelink makes.
 */
final class SimulatedPod {
  static final int NODES = 15;

  private static final long STEP_NANOS = 250_000;
  private static final long TICK_NANOS = 10_000_000;
  private static final int STEPS_BETWEEN_STALLS = 40;
  private static final double QUEUE_SECONDS = 0.05;
  private static final InetSocketAddress MULTICAST = new InetSocketAddress(NODES);

  private record Packet(byte[] datagram, int from, InetSocketAddress to) {
    int wireBytes() {
      return WireCost.ofDatagram(datagram.length);
    }
  }

  final class Node {
    final BitSet expected = new BitSet();
    final BitSet heard = new BitSet();
    boolean alive = true;
    double handledBytesPerSecond = Double.MAX_VALUE;

    private final Queue<Frame> queued = new ArrayDeque<>();
    private final Inbox inbox = new Inbox();
    private final Endpoint endpoint;
    private final Queue<Packet> socket = new ArrayDeque<>();
    private double handlerCreditBytes;
    private long stalledUntilNanos;
    private long nextTickNanos;

    private Node(PoolSecret secret, int self, int mtu) {
      Endpoint.Network network =
          new Endpoint.Network(
              mtu, receivers -> MULTICAST, (bytes, to) -> enqueue(new Packet(bytes, self, to)));
      payloadBytes = network.maxPayloadBytes();
      endpoint = new Endpoint(secret, self, random.nextLong(), network, queued::poll, inbox, 0);
    }

    int missed() {
      return expected.cardinality() - heard.cardinality();
    }

    private void step() {
      if (nowNanos < stalledUntilNanos) {
        return;
      }
      if (meanStallMillis > 0 && random.nextInt(STEPS_BETWEEN_STALLS) == 0) {
        stalledUntilNanos = nowNanos + (long) (random.nextExponential() * meanStallMillis * 1e6);
      }
      for (Packet packet; (packet = socket.poll()) != null; ) {
        InetSocketAddress source = new InetSocketAddress(packet.from);
        endpoint.onDatagram(packet.datagram, packet.datagram.length, source, false, nowNanos);
      }
      if (nowNanos >= nextTickNanos) {
        nextTickNanos = nowNanos + TICK_NANOS;
        endpoint.onTick(nowNanos);
      }
      while (endpoint.sendNext(nowNanos)) {
        // Until the window is full.
      }
      handlerCreditBytes =
          Math.min(0, handlerCreditBytes) + handledBytesPerSecond / 1e9 * STEP_NANOS;
      for (byte[] payload; handlerCreditBytes > 0 && (payload = inbox.poll()) != null; ) {
        heard.set(Numbered.numberOf(payload));
        handlerCreditBytes -= payload.length;
      }
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final Meter meter = new Meter();
  double lossRate;

  /** How long a node waits for a processor, after running for 10 ms on average. */
  double meanStallMillis;

  private final Random random = new Random(1);
  private final double linkBytesPerSecond;
  private final Queue<Packet> link = new ArrayDeque<>();
  private final List<CompletableFuture<Void>> unfinished = new ArrayList<>();
  private int payloadBytes;
  private int framesQueued;
  private long framesSent;
  private long queuedBytes;
  private double linkCreditBytes;
  private long nowNanos;

  SimulatedPod(PoolSecret secret, int mbitPerSecond, int mtu) {
    linkBytesPerSecond = mbitPerSecond * 1e6 / 8;
    IntStream.range(0, NODES).forEach(node -> nodes.add(new Node(secret, node, mtu)));
  }

  /**
   * Queues tiny transmissions at the first nodes, each for four others, to fill so many seconds.
   */
  void offerLoad(int senders, double seconds) {
    for (int i = 0; (double) framesQueued * payloadBytes < seconds * linkBytesPerSecond; i++) {
      List<Integer> others = new ArrayList<>(IntStream.range(0, NODES).boxed().toList());
      others.remove(i % senders);
      Collections.shuffle(others, random);
      send(i % senders, others.subList(0, 4), 1 + random.nextInt(5));
    }
  }

  CompletableFuture<Void> send(int from, List<Integer> receivers, int frameCount) {
    Numbered frames = new Numbered(receivers, 0, framesQueued, frameCount, payloadBytes);
    Progress progress = new Progress(meter, Runnable::run);
    for (int i = 0; i < frameCount; i++) {
      progress.hold();
      nodes.get(from).queued.add(new Frame(progress, receivers, frames.frame(i), 0));
    }
    receivers.forEach(n -> nodes.get(n).expected.set(framesQueued, framesQueued + frameCount));
    framesQueued += frameCount;
    progress.release();
    unfinished.add(progress.result);
    return progress.result;
  }

  /** Runs until every transmission is complete, and returns the seconds that took. */
  double run() {
    long startNanos = nowNanos;
    for (CompletableFuture<Void> result : unfinished) {
      while (!result.isDone()) {
        step();
      }
    }
    double seconds = (nowNanos - startNanos) / 1e9;
    for (Node node : nodes) {
      for (byte[] payload; (payload = node.inbox.poll()) != null; ) {
        node.heard.set(Numbered.numberOf(payload));
      }
    }
    return seconds;
  }

  double repairsPerFrame() {
    return (double) framesSent / framesQueued - 1;
  }

  double costPerPayloadByte() {
    return meter.bytes() / ((double) framesQueued * payloadBytes);
  }

  void idle(double seconds) {
    for (long endNanos = nowNanos + (long) (seconds * 1e9); nowNanos < endNanos; ) {
      step();
    }
  }

  private void step() {
    nowNanos += STEP_NANOS;
    linkCreditBytes = Math.min(0, linkCreditBytes) + linkBytesPerSecond / 1e9 * STEP_NANOS;
    while (linkCreditBytes > 0 && !link.isEmpty()) {
      Packet packet = link.remove();
      queuedBytes -= packet.wireBytes();
      linkCreditBytes -= packet.wireBytes();
      if (random.nextDouble() >= lossRate) {
        deliver(packet);
      }
    }
    nodes.stream().filter(node -> node.alive).forEach(Node::step);
  }

  private void enqueue(Packet packet) {
    if (packet.to == MULTICAST) {
      framesSent++;
    }
    if (queuedBytes + packet.wireBytes() <= QUEUE_SECONDS * linkBytesPerSecond + (256 << 10)) {
      link.add(packet);
      queuedBytes += packet.wireBytes();
    }
  }

  /** A node's port is its number. */
  private void deliver(Packet packet) {
    for (Node node : packet.to == MULTICAST ? nodes : List.of(nodes.get(packet.to.getPort()))) {
      if (node.alive) {
        node.socket.add(packet);
      }
    }
  }
}
