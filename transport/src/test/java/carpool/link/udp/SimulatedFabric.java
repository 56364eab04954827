package carpool.link.udp;

import carpool.link.Meter;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The real {@link Sender} and {@link AckLog} of hundreds of nodes, in simulated time, on a switched
 * network with finite buffers. Every packet crosses one shared link, and then its receivers' ports.
 * Unlike {@link SimulatedPod} it neither encrypts nor copies a payload, so it can carry the million
 * frames a second of a fast link.
 */
final class SimulatedFabric {
  private static final long STEP_NANOS = 50_000;
  private static final long WIRE_NANOS = 50_000;
  private static final int FRAME_HEADER_BYTES = 78;
  private static final int ACK_BYTES = 95;
  private static final double PORT_BUFFER_BYTES = 1e6;
  private static final double MEAN_NANOS_BETWEEN_STALLS = 10e6;

  /** How far ahead an arrival can be put, in steps: more than any queue's delay. */
  private static final int CALENDAR_STEPS = 1 << 14;

  /** The network and what others do to it. The defaults are Larkspur's. */
  static final class Conditions {
    int nodes = 600;
    int mtu = 9000;
    double linkGbit = 100;
    double linkBufferBytes = 32e6;
    double cardGbit = 10;

    /** The most that one daemon's processors can send. */
    double daemonGbit = 2;

    /** About so many bytes in a row are for the same receivers. */
    double runBytes = 1e6;

    /** The share of packets that are lost at random, for all of their receivers. */
    double lossRate;

    /** The share that each receiver loses by itself. */
    double lossRateAtReceivers;

    /** Others send at the link's full rate for this long, heedless of loss, and rest as long. */
    double foreignBurstMillis;

    int tcpFlows;
    int deadNodes;

    /** How long a node waits for a processor, after running for 10 ms on average. */
    double meanStallMillis;

    /** What the loss and the bursts leave of the link. */
    double freeGbit() {
      return linkGbit * (1 - lossRate) * (foreignBurstMillis > 0 ? 0.5 : 1);
    }
  }

  /**
   * @param goodputGbit the payload that was sent, once each, until the last sender was done
   * @param cost the bytes that were sent for each byte of payload, with those that were dropped
   * @param missedShare of all deliveries, those that a receiver would have to pull
   * @param foreignGbit what the TCP flows and the bursts of others got across the link
   */
  record Outcome(double goodputGbit, double cost, double missedShare, double foreignGbit) {}

  /** A frame's receivers. All attempts share this list, so it can note who has heard one. */
  private static final class Audience extends AbstractList<Integer> {
    private final List<Integer> nodes;
    private int heardBits;

    Audience(List<Integer> nodes) {
      this.nodes = nodes;
    }

    @Override
    public Integer get(int index) {
      return nodes.get(index);
    }

    @Override
    public int size() {
      return nodes.size();
    }
  }

  private record Packet(int from, int to, int bytes, long turn, boolean wantsAck, Ack ackOrNull) {}

  private final class Node implements Sender.Wire {
    private final int self;
    private final Sender sender;
    private final MirroredTraffic traffic;
    private final Queue<List<Integer>> awaitingSizes;
    private final AckLog[] logs = new AckLog[conditions.nodes];
    private final Set<Integer> owedAnAck = new LinkedHashSet<>();
    private final List<Packet> socket = new ArrayList<>();
    private List<Integer> receivers;
    private double bytesLeftInRun;
    private long framesLeft;
    private long nextTickNanos = Long.MAX_VALUE;
    private long nextStallNanos;
    private long stalledUntilNanos;
    private double processorFreeNanos;

    Node(int self) {
      this.self = self;
      sender = new Sender(conditions.mtu, this::nextFrame, this, -random.nextLong(1 << 20));
      traffic = new MirroredTraffic(self, conditions.nodes / 2);
      awaitingSizes = new ArrayDeque<>(traffic.otherPairs());
    }

    private Frame nextFrame() {
      if (!awaitingSizes.isEmpty()) {
        return frameFor(awaitingSizes.remove(), new byte[conditions.nodes]);
      }
      if (framesLeft == 0) {
        return null;
      }
      if (bytesLeftInRun <= 0) {
        receivers = traffic.nextReceivers();
        bytesLeftInRun = conditions.runBytes * random.nextDouble(0.5, 1.5);
      }
      bytesLeftInRun -= payload.length;
      framesLeft--;
      return frameFor(new Audience(receivers), payload);
    }

    private Frame frameFor(List<Integer> nodes, byte[] bytes) {
      return new Frame(new Progress(meter, unused -> unfinishedFrames--), nodes, bytes);
    }

    @Override
    public int send(Frame frame, int acker, long turn, boolean wantsAck) {
      int bytes = frame.payload().length + FRAME_HEADER_BYTES;
      if (frame.attempts() == 0 && frame.payload() == payload) {
        payloadBytes += payload.length;
        frame.receivers().forEach(node -> missedDeliveries += isAlive(node) ? 1 : 0);
      }
      processorFreeNanos =
          Math.max(processorFreeNanos, nowNanos) + bytes * 8 / conditions.daemonGbit;
      return put(new Packet(self, acker, bytes, turn, wantsAck, null), frame.receivers());
    }

    @Override
    public int sendMulticastTest(List<Integer> group, int acker, long turn, boolean wantsAck) {
      return put(new Packet(self, acker, FRAME_HEADER_BYTES, turn, wantsAck, null), List.of(acker));
    }

    /** Does what {@link UdpFrames} and {@link Endpoint} would, and returns when to do so again. */
    private long step() {
      if (conditions.meanStallMillis > 0 && nowNanos >= nextStallNanos) {
        stalledUntilNanos = nextStallNanos + randomNanos(conditions.meanStallMillis * 1e6);
        nextStallNanos = stalledUntilNanos + randomNanos(MEAN_NANOS_BETWEEN_STALLS);
        return nowNanos;
      }
      if (nowNanos < stalledUntilNanos) {
        return stalledUntilNanos;
      }
      socket.forEach(this::read);
      socket.clear();
      if (nowNanos >= nextTickNanos) {
        nextTickNanos = Long.MAX_VALUE;
        for (int from : owedAnAck) {
          logs[from].onTick();
          sendDueAcks(from);
        }
        owedAnAck.removeIf(from -> !logs[from].hasNews());
        sender.onTick(nowNanos);
      }
      boolean hasTime;
      while ((hasTime = processorFreeNanos < nowNanos + STEP_NANOS) && sender.sendNext(nowNanos)) {
        // Until the window is full.
      }
      long tickNanos = sender.tickNanos();
      for (int from : owedAnAck) {
        tickNanos = Math.min(tickNanos, logs[from].tickNanos());
      }
      nextTickNanos = Math.min(nextTickNanos, nowNanos + tickNanos);
      long pauseNanos = hasTime ? sender.pauseLeftNanos(nowNanos) : STEP_NANOS;
      return pauseNanos > 0 ? Math.min(nextTickNanos, nowNanos + pauseNanos) : nextTickNanos;
    }

    private void read(Packet packet) {
      if (packet.ackOrNull != null) {
        sender.onAck(packet.ackOrNull, packet.bytes, nowNanos);
        return;
      }
      if (logs[packet.from] == null) {
        logs[packet.from] = new AckLog();
      }
      owedAnAck.add(packet.from);
      logs[packet.from].record(packet.turn, packet.bytes, packet.wantsAck, false, nowNanos);
      sendDueAcks(packet.from);
    }

    private void sendDueAcks(int to) {
      Ack.Pace pace = sender.pace(nowNanos);
      for (Ack ack; (ack = logs[to].pollDue(0, self, pace, nowNanos)) != null; ) {
        put(new Packet(self, to, ACK_BYTES, 0, false, ack), List.of(to));
      }
    }
  }

  /**
   * A TCP Reno flow (RFC 5681) that learns of each loss a round trip later, and never times out.
   */
  private final class TcpFlow {
    private record Segment(long sentNanos, long knownNanos, boolean wasLost) {}

    private final Queue<Segment> inFlight = new ArrayDeque<>();
    private double windowSegments = 10;
    private long lastCutNanos = -1;

    void step() {
      while (!inFlight.isEmpty() && inFlight.element().knownNanos <= nowNanos) {
        Segment segment = inFlight.remove();
        if (!segment.wasLost) {
          windowSegments += lastCutNanos < 0 ? 1 : 1 / windowSegments;
        } else if (segment.sentNanos >= lastCutNanos) {
          windowSegments = Math.max(2, windowSegments / 2);
          lastCutNanos = nowNanos;
        }
      }
      double cardBytes = conditions.cardGbit / 8 * STEP_NANOS;
      for (; cardBytes > 0 && inFlight.size() < (int) windowSegments; cardBytes -= conditions.mtu) {
        boolean wasLost = !sendForeignPacket();
        // Its ack waits in the same queue, as ours do.
        long tripNanos = 2 * ((long) linkFreeNanos - nowNanos + WIRE_NANOS + STEP_NANOS);
        inFlight.add(new Segment(nowNanos, nowNanos + tripNanos, wasLost));
      }
    }
  }

  private final Conditions conditions;
  private final SplittableRandom random;
  private final byte[] payload;
  private final Meter meter = new Meter();
  private final List<Node> nodes = new ArrayList<>();
  private final List<TcpFlow> tcpFlows = new ArrayList<>();
  private final List<List<Packet>> calendar = new ArrayList<>();
  private final long[] wakeNanos;
  private final double[] portFreeNanos;
  private double linkFreeNanos;
  private double burstCreditBytes;
  private long nowNanos;
  private long startNanos = -1;
  private long unfinishedFrames;
  private long payloadBytes;
  private long sentBytes;
  private long foreignBytes;
  private long missedDeliveries;

  SimulatedFabric(Conditions conditions, long seed) {
    this.conditions = conditions;
    random = new SplittableRandom(seed);
    payload = new byte[conditions.mtu - FRAME_HEADER_BYTES];
    wakeNanos = new long[conditions.nodes];
    portFreeNanos = new double[conditions.nodes];
    for (int step = 0; step < CALENDAR_STEPS; step++) {
      calendar.add(new ArrayList<>());
    }
    for (int node = 0; isAlive(node); node++) {
      nodes.add(new Node(node));
    }
  }

  /**
   * Runs a stage over mirrored pairs. Every node first sends each other pair its sizes. What is
   * measured follows that: enough payload to fill what is free of the link for so many seconds.
   *
   * @param limitSeconds when to stop, even if payload is left
   */
  Outcome runStage(double payloadSeconds, double limitSeconds) {
    unfinishedFrames = nodes.stream().mapToLong(node -> node.awaitingSizes.size()).sum();
    while (unfinishedFrames > 0) {
      step();
    }
    startNanos = nowNanos;
    sentBytes = 0;
    double bytes = payloadSeconds * conditions.freeGbit() * 1e9 / 8;
    for (Node node : nodes) {
      node.framesLeft = (long) (bytes / nodes.size() / conditions.mtu);
      unfinishedFrames += node.framesLeft;
      wakeNanos[node.self] = nowNanos;
    }
    while (tcpFlows.size() < conditions.tcpFlows) {
      tcpFlows.add(new TcpFlow());
    }
    while (unfinishedFrames > 0 && nowNanos - startNanos < limitSeconds * 1e9) {
      step();
    }
    double nanos = nowNanos - startNanos;
    return new Outcome(
        payloadBytes * 8 / nanos,
        (double) sentBytes / payloadBytes,
        missedDeliveries / (4.0 * payloadBytes / payload.length),
        foreignBytes * 8 / nanos);
  }

  private void step() {
    nowNanos += STEP_NANOS;
    List<Packet> arrivals = calendar.get((int) (nowNanos / STEP_NANOS % CALENDAR_STEPS));
    for (Packet packet : arrivals) {
      nodes.get(packet.to).socket.add(packet);
      wakeNanos[packet.to] = nowNanos;
    }
    arrivals.clear();
    boolean isBursting =
        startNanos >= 0
            && conditions.foreignBurstMillis > 0
            && (long) ((nowNanos - startNanos) / 1e6 / conditions.foreignBurstMillis) % 2 == 0;
    // The senders take turns from a random one, so that a full queue favours none of them.
    int count = nodes.size();
    double burstBytesATurn = isBursting ? conditions.linkGbit / 8 * STEP_NANOS / count : 0;
    int node = random.nextInt(count);
    for (int turn = 0; turn < count; turn++, node = node + 1 == count ? 0 : node + 1) {
      if (wakeNanos[node] <= nowNanos) {
        wakeNanos[node] = nodes.get(node).step();
      }
      for (int flow = node; flow < tcpFlows.size(); flow += count) {
        tcpFlows.get(flow).step();
      }
      for (burstCreditBytes += burstBytesATurn; burstCreditBytes > 0; ) {
        sendForeignPacket();
        burstCreditBytes -= conditions.mtu;
      }
    }
  }

  private boolean sendForeignPacket() {
    boolean crossed = crossLink(conditions.mtu);
    foreignBytes += crossed ? conditions.mtu : 0;
    return crossed;
  }

  /** A full queue drops small packets as readily as large ones. */
  private boolean crossLink(int bytes) {
    linkFreeNanos = Math.max(linkFreeNanos, nowNanos);
    double queuedBytes = (linkFreeNanos - nowNanos) * conditions.linkGbit / 8;
    if (queuedBytes + conditions.mtu > conditions.linkBufferBytes) {
      return false;
    }
    linkFreeNanos += bytes * 8 / conditions.linkGbit;
    return !happens(conditions.lossRate);
  }

  private int put(Packet packet, List<Integer> receivers) {
    sentBytes += packet.bytes;
    if (!crossLink(packet.bytes)) {
      return packet.bytes;
    }
    for (int i = 0; i < receivers.size(); i++) {
      int node = receivers.get(i);
      if (!isAlive(node) || !crossPort(node, packet.bytes)) {
        continue;
      }
      if (receivers instanceof Audience audience && (audience.heardBits >> i & 1) == 0) {
        audience.heardBits |= 1 << i;
        missedDeliveries--;
      }
      if (node == packet.to) {
        long step = ((long) portFreeNanos[node] + WIRE_NANOS) / STEP_NANOS + 1;
        calendar.get((int) (step % CALENDAR_STEPS)).add(packet);
      }
    }
    return packet.bytes;
  }

  private boolean crossPort(int node, int bytes) {
    portFreeNanos[node] = Math.max(portFreeNanos[node], linkFreeNanos);
    double queuedBytes = (portFreeNanos[node] - linkFreeNanos) * conditions.cardGbit / 8;
    if (queuedBytes + conditions.mtu > PORT_BUFFER_BYTES) {
      return false;
    }
    portFreeNanos[node] += bytes * 8 / conditions.cardGbit;
    return !happens(conditions.lossRateAtReceivers);
  }

  private boolean isAlive(int node) {
    return node < conditions.nodes - conditions.deadNodes;
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  private long randomNanos(double meanNanos) {
    return (long) (random.nextExponential() * meanNanos);
  }
}
