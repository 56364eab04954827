package carpool.link.udp;

import carpool.link.Header;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.WireCost;
import carpool.link.WireReader;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Real {@link Endpoint}s, in simulated time, behind a link like the one that benchmarks/bin/onelink
 * makes.
 */
final class SimulatedPod {
  private static final int USUAL_NODES = 15;
  private static final long STEP_NANOS = 250_000;
  private static final long TICK_NANOS = 10_000_000;
  private static final int STEPS_BETWEEN_STALLS = 40;
  private static final int FRAME_HEADER_BYTES = 78;
  private static final int MAX_EMPTY_DATAGRAM_BYTES = 55;
  private static final double QUEUE_SECONDS = 0.05;
  private static final InetSocketAddress MULTICAST = new InetSocketAddress(Header.MAX_NODE + 1);

  private record Packet(byte[] datagram, int from, InetSocketAddress to, long sentNanos) {
    int wireBytes() {
      return WireCost.ofDatagram(datagram.length);
    }
  }

  final class Node {
    final BitSet expected = new BitSet();
    final BitSet heard = new BitSet();
    boolean alive = true;
    boolean hearsMulticast = true;

    /** As a node does whose frames wait on many sockets. */
    boolean readsInAnyOrder;

    double handledBytesPerSecond = Double.MAX_VALUE;

    private final Queue<Supplier<Frame>> queued = new ArrayDeque<>();
    private final Inbox inbox = new Inbox();
    private final Endpoint endpoint;
    private final List<Packet> socket = new ArrayList<>();
    private double handlerCreditBytes;
    private long stalledUntilNanos;
    private long nextTickNanos;

    private Node(PoolSecret secret, int self, int mtu) {
      Endpoint.Network network =
          new Endpoint.Network(
              mtu,
              receivers -> MULTICAST,
              InetSocketAddress::new,
              (bytes, to) -> enqueue(new Packet(bytes, self, to, nowNanos)));
      payloadBytes = network.maxPayloadBytes();
      endpoint =
          new Endpoint(secret, self, random.nextLong(), network, this::nextFrame, inbox, -self);
    }

    private Frame nextFrame() {
      if (queued.isEmpty()) {
        return null;
      }
      Frame frame = queued.remove().get();
      newFrameBytesSent += frame.payload().length + FRAME_HEADER_BYTES;
      return frame;
    }

    int missed() {
      return expected.cardinality() - heard.cardinality();
    }

    private void readSocket() {
      if (readsInAnyOrder) {
        Collections.shuffle(socket, random);
      }
      for (Packet packet : socket) {
        InetSocketAddress source = new InetSocketAddress(packet.from);
        endpoint.onDatagram(packet.datagram, packet.datagram.length, source, false, nowNanos);
      }
      socket.clear();
    }

    private void step() {
      if (nowNanos < stalledUntilNanos) {
        return;
      }
      if (meanStallMillis > 0 && random.nextInt(STEPS_BETWEEN_STALLS) == 0) {
        stalledUntilNanos = nowNanos + (long) (random.nextExponential() * meanStallMillis * 1e6);
      }
      readSocket();
      if (nowNanos >= nextTickNanos) {
        nextTickNanos = nowNanos + TICK_NANOS;
        endpoint.onTick(nowNanos);
      }
      while (endpoint.sendNext(nowNanos)) {
        // Until the window is full.
      }
      nextTickNanos = Math.min(nextTickNanos, nowNanos + endpoint.tickNanos());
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

  /** How long every packet waits behind the traffic of others. */
  double delayMillis;

  /** How long a node waits for a processor, after running for 10 ms on average. */
  double meanStallMillis;

  private final Random random;
  private double linkBytesPerSecond;
  private final Queue<Packet> link = new ArrayDeque<>();
  private final List<CompletableFuture<Void>> unfinished = new ArrayList<>();
  private int payloadBytes;
  private int framesQueued;
  private long payloadBytesQueued;
  private long framesSent;
  private long bytesSent;
  private long newFrameBytesSent;
  private long queuedBytes;
  private double linkCreditBytes;
  private long nowNanos;

  SimulatedPod(PoolSecret secret, int mbitPerSecond, int mtu) {
    this(secret, mbitPerSecond, mtu, USUAL_NODES);
  }

  SimulatedPod(PoolSecret secret, int mbitPerSecond, int mtu, int nodeCount) {
    this(secret, mbitPerSecond, mtu, nodeCount, 1);
  }

  SimulatedPod(PoolSecret secret, int mbitPerSecond, int mtu, int nodeCount, long seed) {
    random = new Random(seed);
    setRate(mbitPerSecond);
    IntStream.range(0, nodeCount).forEach(node -> nodes.add(new Node(secret, node, mtu)));
  }

  void setRate(int mbitPerSecond) {
    linkBytesPerSecond = mbitPerSecond * 1e6 / 8;
  }

  /**
   * Queues tiny transmissions at the first nodes, each for four others, to fill so many seconds.
   */
  void offerLoad(int senders, double seconds) {
    for (int i = 0; (double) framesQueued * payloadBytes < seconds * linkBytesPerSecond; i++) {
      List<Integer> others = new ArrayList<>(IntStream.range(0, nodes.size()).boxed().toList());
      others.remove(i % senders);
      Collections.shuffle(others, random);
      send(i % senders, others.subList(0, 4), 1 + random.nextInt(5));
    }
  }

  /**
   * Queues what a stage over mirrored pairs sends, to fill so many seconds: every node has a small
   * frame for each other pair, and then single frames for two pairs each.
   */
  void offerMirroredLoad(int frameBytes, double seconds) {
    int pairs = nodes.size() / 2;
    int framesEach = (int) (seconds * linkBytesPerSecond / frameBytes / nodes.size());
    for (int node = 0; node < nodes.size(); node++) {
      MirroredTraffic traffic = new MirroredTraffic(node, pairs);
      for (List<Integer> pair : traffic.otherPairs()) {
        send(node, pair, 1, 2 * pairs);
      }
      for (int i = 0; i < framesEach; i++) {
        send(node, traffic.nextReceivers(), 1, frameBytes);
      }
    }
  }

  CompletableFuture<Void> send(int from, List<Integer> receivers, int frameCount) {
    return send(from, receivers, frameCount, payloadBytes);
  }

  private CompletableFuture<Void> send(
      int from, List<Integer> receivers, int frameCount, int frameBytes) {
    Numbered frames = new Numbered(receivers, 0, framesQueued, frameCount, frameBytes);
    Progress progress = new Progress(meter, Runnable::run);
    for (int i = 0; i < frameCount; i++) {
      progress.hold();
      int index = i;
      nodes.get(from).queued.add(() -> new Frame(progress, receivers, frames.frame(index)));
    }
    receivers.forEach(n -> nodes.get(n).expected.set(framesQueued, framesQueued + frameCount));
    framesQueued += frameCount;
    payloadBytesQueued += (long) frameCount * frameBytes;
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
      // A stalled daemon reads its socket before it judges a round: see Frames#afterArrivals.
      node.readSocket();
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
    return (double) meter.bytes() / payloadBytesQueued;
  }

  /** The time that the link needs for the payloads alone. */
  double payloadSeconds() {
    return payloadBytesQueued / linkBytesPerSecond;
  }

  double costCountingEachFrameOnce() {
    return (double) (meter.bytes() - meter.extraCopyBytes()) / payloadBytesQueued;
  }

  /** Acks, probes and repeats, as a share of all that was sent. The link's drops count too. */
  double overhead() {
    return 1 - (double) newFrameBytesSent / bytesSent;
  }

  void startCountingOverhead() {
    bytesSent = newFrameBytesSent = 0;
  }

  int missed() {
    return nodes.stream().filter(node -> node.alive).mapToInt(Node::missed).sum();
  }

  void idle(double seconds) {
    for (long endNanos = nowNanos + (long) (seconds * 1e9); nowNanos < endNanos; ) {
      step();
    }
  }

  private void step() {
    nowNanos += STEP_NANOS;
    linkCreditBytes = Math.min(0, linkCreditBytes) + linkBytesPerSecond / 1e9 * STEP_NANOS;
    while (linkCreditBytes > 0
        && !link.isEmpty()
        && nowNanos - link.element().sentNanos >= delayMillis * 1e6) {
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
    bytesSent += packet.wireBytes();
    if (packet.datagram.length > MAX_EMPTY_DATAGRAM_BYTES) {
      framesSent++;
    }
    if (queuedBytes + packet.wireBytes() <= QUEUE_SECONDS * linkBytesPerSecond + (256 << 10)) {
      link.add(packet);
      queuedBytes += packet.wireBytes();
    }
  }

  /** A node's port is its number. */
  private void deliver(Packet packet) {
    boolean isMulticast = packet.to == MULTICAST;
    List<Integer> receivers =
        isMulticast
            ? Header.read(new WireReader(packet.datagram)).receivers()
            : List.of(packet.to.getPort());
    for (int receiver : receivers) {
      Node node = nodes.get(receiver);
      if (node.alive && (node.hearsMulticast || !isMulticast)) {
        node.socket.add(packet);
      }
    }
  }
}
