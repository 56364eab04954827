package carpool.link.udp;

import carpool.link.Header;
import carpool.link.MalformedException;
import carpool.link.PoolSecret;
import carpool.link.WireCost;
import carpool.link.WireReader;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * One node's side of the frame protocol, from datagrams in to datagrams out. A pure state machine,
 * so that it runs the same over sockets and in a simulation. Not thread-safe.
 */
final class Endpoint {
  /**
   * Where datagrams go.
   *
   * @param group the multicast address that reaches some receivers
   * @param node a node's own address
   */
  record Network(
      int mtu,
      Function<List<Integer>, InetSocketAddress> group,
      IntFunction<InetSocketAddress> node,
      BiConsumer<byte[], InetSocketAddress> send) {
    int maxPayloadBytes() {
      return mtu - WireCost.IP_AND_UDP_BYTES - Header.USUAL_MAX_BYTES - DatagramCipher.TAG_BYTES;
    }
  }

  /** Another endpoint's session, remembered once a datagram of it has proved authentic. */
  private record Peer(long session, InetSocketAddress address, DatagramCipher cipher, AckLog log) {}

  static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** One crowded socket makes the node busy for this long, whichever socket a frame comes by. */
  private static final long CROWDED_NANOS = 2 * MAX_TICK_NANOS;

  private static final int MAX_PEERS = 1024;

  private final PoolSecret secret;
  private final int self;
  private final long session;
  private final Network network;
  private final Inbox inbox;
  private final DatagramCipher cipher;
  private final Sender sender;

  /** The least recently heard comes first. */
  private final Map<Long, Peer> peers = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Long, Peer> owedAnAck = new LinkedHashMap<>();
  private long sequence;
  private long crowdedUntilNanos;

  /**
   * @param session must never have been used with this secret
   * @param newFrames gives null when it has none for now
   */
  Endpoint(
      PoolSecret secret,
      int self,
      long session,
      Network network,
      Supplier<Frame> newFrames,
      Inbox inbox,
      long nowNanos) {
    this.secret = secret;
    this.self = self;
    this.session = session;
    this.network = network;
    this.inbox = inbox;
    crowdedUntilNanos = nowNanos;
    cipher = new DatagramCipher(secret, session);
    sender = new Sender(network.mtu, newFrames, new SealedWire(), nowNanos);
  }

  /** As {@link Sender#sendNext}. Call until false, after anything has happened. */
  boolean sendNext(long nowNanos) {
    return sender.sendNext(nowNanos);
  }

  /**
   * Takes any bytes at all, and does not keep the array.
   *
   * @param crowded whether the socket is falling behind, which senders are then told
   * @throws MalformedException if they are not an authentic datagram
   */
  void onDatagram(
      byte[] datagram, int length, InetSocketAddress source, boolean crowded, long nowNanos) {
    if (crowded) {
      crowdedUntilNanos = nowNanos + CROWDED_NANOS;
    }
    WireReader in = new WireReader(datagram, 0, length);
    Header header = Header.read(in);
    if (!header.isAck() && !header.receivers().contains(self)) {
      return;
    }
    Peer peer = peers.get(header.session());
    DatagramCipher theirs =
        peer == null ? new DatagramCipher(secret, header.session()) : peer.cipher;
    byte[] body = theirs.open(header.sequence(), datagram, in.position(), length);
    if (peer == null) {
      peer = remember(new Peer(header.session(), source, theirs, new AckLog()));
    }
    if (header.isAck()) {
      Ack ack = Ack.read(body);
      if (ack.session() == session) {
        sender.onAck(ack, WireCost.ofDatagram(length), nowNanos);
      }
      return;
    }
    // Senders wait before an inbox is full, unless this node alone is behind. Its dropped frames
    // are acknowledged even so, because a repair would cost the link as much as a pull.
    if (body.length > 0) {
      inbox.offer(body, nowNanos);
    }
    if (header.acker() == self) {
      owedAnAck.put(peer.session, peer);
      if (inbox.isBusy(nowNanos)) {
        peer.log.noteBusy();
      }
      peer.log.record(
          header.turn(), length, header.wantsAck(), inbox.isFillingUp(nowNanos), nowNanos);
      sendDueAcks(peer, nowNanos);
    }
  }

  /** Call after {@link #tickNanos} while {@link #needsTicks}, and read every socket in between. */
  void onTick(long nowNanos) {
    for (Peer peer : owedAnAck.values()) {
      peer.log.onTick();
      sendDueAcks(peer, nowNanos);
    }
    owedAnAck.values().removeIf(peer -> !peer.log.hasNews());
    sender.onTick(nowNanos);
  }

  boolean needsTicks() {
    return sender.isWaiting() || !owedAnAck.isEmpty();
  }

  /** How soon the next tick is needed. Anything that happens may shorten this. */
  long tickNanos() {
    long nanos = sender.tickNanos();
    for (Peer peer : owedAnAck.values()) {
      nanos = Math.min(nanos, peer.log.tickNanos());
    }
    return nanos;
  }

  /** As {@link Sender#pauseLeftNanos}. Call {@link #sendNext} when that has passed. */
  long pauseLeftNanos(long nowNanos) {
    return sender.pauseLeftNanos(nowNanos);
  }

  /** As {@link Sender#useMulticast}. */
  void useMulticast(boolean use) {
    sender.useMulticast(use);
  }

  boolean suspectsMulticast(long nowNanos) {
    return sender.suspectsMulticast(nowNanos);
  }

  boolean hasDelivered() {
    return sender.hasDelivered();
  }

  private Peer remember(Peer peer) {
    if (peers.size() == MAX_PEERS) {
      peers.remove(peers.keySet().iterator().next());
    }
    peers.put(peer.session, peer);
    return peer;
  }

  private void sendDueAcks(Peer peer, long nowNanos) {
    if (nowNanos - crowdedUntilNanos < 0 && peer.log.hasNews()) {
      peer.log.noteBusy();
    }
    Ack.Pace pace = sender.pace(nowNanos);
    for (Ack ack; (ack = peer.log.pollDue(peer.session, self, pace, nowNanos)) != null; ) {
      byte[] datagram = cipher.seal(Header.ofAck(session, sequence++), ack.toBytes());
      network.send.accept(datagram, peer.address);
    }
  }

  private final class SealedWire implements Sender.Wire {
    @Override
    public int send(Frame frame, int acker, long turn, boolean wantsAck) {
      InetSocketAddress to =
          frame.isMulticast() ? network.group.apply(frame.receivers()) : network.node.apply(acker);
      return send(
          new Header(frame.receivers(), session, sequence++, acker, turn, wantsAck),
          frame.payload(),
          to);
    }

    @Override
    public int sendMulticastTest(List<Integer> receivers, int acker, long turn, boolean wantsAck) {
      Header header = new Header(List.of(acker), session, sequence++, acker, turn, wantsAck);
      return send(header, new byte[0], network.group.apply(receivers));
    }

    private int send(Header header, byte[] payload, InetSocketAddress to) {
      byte[] datagram = cipher.seal(header, payload);
      network.send.accept(datagram, to);
      return WireCost.ofDatagram(datagram.length);
    }
  }
}
