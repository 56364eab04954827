package carpool.link.udp;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Fuzzer;
import carpool.link.Header;
import carpool.link.Message;
import carpool.link.MessageDecoder;
import carpool.link.MessageEncoder;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every parser of this module. */
class FuzzTest {
  /** Mostly room for loading classes, and for stack traces. */
  private static final long SMALL_BYTES = 2 << 20;

  private static final InetSocketAddress SOURCE = new InetSocketAddress(1);
  private static final long SESSION = 42;
  private static final List<Integer> RECEIVERS = List.of(0, 1, 300);
  private static PoolSecret secret;

  private final Inbox inbox = new Inbox();
  private final AtomicLong clock = new AtomicLong();

  @BeforeAll
  static void createSecret(@TempDir Path dir) throws IOException {
    secret = PoolSecret.create(dir);
  }

  @Test
  void wireReader() {
    WireWriter valid = new WireWriter().bool(true).varint(1L << 60).string("text");
    valid.list(List.of(RECEIVERS, RECEIVERS), WireWriter::ints).bytes(new byte[5]);
    Fuzzer.fuzz(
        List.of(valid.digest(new Digest(1, 2)).toBytes()),
        SMALL_BYTES,
        input -> {
          WireReader in = new WireReader(input);
          in.bool();
          assertThat(in.varint()).isNotNegative();
          in.string();
          in.list(WireReader::ints);
          in.bytes();
          in.digest();
          in.end();
        });
  }

  @Test
  void digest() {
    Fuzzer.fuzz(
        List.of(new Digest(-1, 12345).hex().getBytes(StandardCharsets.UTF_8)),
        SMALL_BYTES,
        input -> Digest.parse(new String(input, StandardCharsets.UTF_8)));
  }

  @Test
  void refusal() {
    Fuzzer.fuzz(
        List.of(Message.refusal(0, new RefusedException(-507, "full")).body()),
        SMALL_BYTES,
        input -> new Message(Message.Kind.REFUSAL, 0, input).toRefusal());
  }

  @Test
  void messages() {
    Message small = new Message(Message.Kind.REQUEST, 1, new byte[5]);
    Message sliced = new Message(Message.Kind.ANSWER, 2, new byte[Message.SLICE_BYTES + 9]);
    Fuzzer.fuzz(
        List.of(encode(small, Message.PING, small), encode(small, sliced)),
        Calls.MAX_MESSAGE_BYTES + SMALL_BYTES,
        input -> {
          try {
            new EmbeddedChannel(new MessageDecoder()).writeInbound(Unpooled.wrappedBuffer(input));
          } catch (DecoderException e) {
            throw (RuntimeException) e.getCause();
          }
        });
  }

  @Test
  void aChangedDatagramIsNeverDelivered() {
    Endpoint endpoint = busyEndpoint();
    byte[] valid =
        new DatagramCipher(secret, 7).seal(new Header(RECEIVERS, 7, 0, 0, 0), new byte[9]);
    Fuzzer.fuzz(
        List.of(valid),
        SMALL_BYTES,
        input -> {
          try {
            endpoint.onDatagram(input, input.length, SOURCE, false, clock.incrementAndGet());
          } finally {
            assertThat(inbox.poll() != null).isEqualTo(Arrays.equals(input, valid));
          }
        });
  }

  /** What lies behind the authentication: a member with a bug must not crash the others. */
  @Test
  void authenticHeadersAndAcks() {
    Endpoint endpoint = busyEndpoint();
    DatagramCipher cipher = new DatagramCipher(secret, 7);
    byte[] ack = new Ack(SESSION, 1, 3, 0b10, 500, true, false, new Ack.Pace(20, 5000)).toBytes();
    Fuzzer.fuzz(
        List.of(
            new Header(RECEIVERS, 7, 0, 0, 1000).toBytes(),
            new WireWriter()
                .raw(Header.ofAck(7, 0).toBytes(), 0, 10)
                .raw(ack, 0, ack.length)
                .toBytes()),
        SMALL_BYTES,
        input -> {
          WireReader in = new WireReader(input);
          Header read = Header.read(in);
          long now = clock.addAndGet(1_000_000);
          Header header = new Header(read.receivers(), 7, now, read.acker(), read.turn());
          byte[] datagram = cipher.seal(header, in.raw(in.remaining()));
          endpoint.onDatagram(datagram, datagram.length, SOURCE, false, now);
          endpoint.onTick(now);
          endpoint.sendNext(now);
          inbox.poll();
        });
  }

  private Endpoint busyEndpoint() {
    Progress progress = new Progress(new Meter(), task -> {});
    Endpoint.Network network =
        new Endpoint.Network(1500, receivers -> SOURCE, node -> SOURCE, (bytes, to) -> {});
    return new Endpoint(
        secret,
        0,
        SESSION,
        network,
        () -> {
          progress.hold();
          return new Frame(progress, RECEIVERS, new byte[9]);
        },
        inbox,
        0);
  }

  private static byte[] encode(Message... messages) {
    MessageEncoder encoder = new MessageEncoder();
    EmbeddedChannel channel = new EmbeddedChannel(encoder);
    List.of(messages).forEach(encoder::send);
    channel.runPendingTasks();
    return ByteBufUtil.getBytes(
        Unpooled.wrappedBuffer(channel.outboundMessages().toArray(ByteBuf[]::new)));
  }
}
