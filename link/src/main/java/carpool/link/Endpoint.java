package carpool.link;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One node's side of the frame protocol, from datagrams in to datagrams out. A pure state machine,
 * so that it runs the same over sockets and in a simulation. Not thread-safe.
 */
final class Endpoint {
  /** Where datagrams go: a frame's address depends on its receivers. */
  record Network(
      int mtu,
      Function<List<Integer>, InetSocketAddress> route,
      BiConsumer<byte[], InetSocketAddress> send) {
    int maxPayloadBytes() {
      return mtu - WireCost.IP_AND_UDP_BYTES - Header.USUAL_MAX_BYTES - DatagramCipher.TAG_BYTES;
    }
  }

  /** Another endpoint's session, remembered once a datagram of it has proved authentic. */
  private record Peer(long session, InetSocketAddress address, DatagramCipher cipher, AckLog log) {}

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

  private final List<Peer> owedAnAck = new ArrayList<>();
  private long sequence;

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
    cipher = new DatagramCipher(secret, session);
    sender = new Sender(network.mtu, newFrames, this::sendFrame, nowNanos);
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
    // Acknowledged even if the inbox is full: a repair would cost the link as much as a pull.
    if (body.length > 0) {
      inbox.offer(body, nowNanos);
    }
    if (header.acker() == self) {
      if (!peer.log.hasNews()) {
        owedAnAck.add(peer);
      }
      peer.log.record(header.turn(), length, crowded || inbox.isBusy(nowNanos), nowNanos);
      sendDueAcks(nowNanos);
    }
  }

  /** Call every few milliseconds while {@link #needsTicks}. */
  void onTick(long nowNanos) {
    sendDueAcks(nowNanos);
    sender.onTick(nowNanos);
  }

  boolean needsTicks() {
    return sender.isWaiting() || !owedAnAck.isEmpty();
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

  private void sendDueAcks(long nowNanos) {
    for (int i = owedAnAck.size() - 1; i >= 0; i--) {
      if (owedAnAck.get(i).log.isDue(nowNanos)) {
        Peer peer = owedAnAck.remove(i);
        Ack ack = peer.log.tell(peer.session, self, nowNanos);
        byte[] datagram = cipher.seal(Header.ofAck(session, sequence++), ack.toBytes());
        network.send.accept(datagram, peer.address);
      }
    }
  }

  private int sendFrame(Frame frame, int acker, long turn) {
    Header header = new Header(frame.receivers(), session, sequence++, acker, turn);
    byte[] datagram = cipher.seal(header, frame.payload());
    network.send.accept(datagram, network.route.apply(frame.receivers()));
    return WireCost.ofDatagram(datagram.length);
  }
}
