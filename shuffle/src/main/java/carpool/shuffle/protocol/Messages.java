package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.RefusedException;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/** Encodes, decodes and checks the messages that {@code shuffle.proto} defines. */
public final class Messages {
  /** The first byte of every request and frame, by which a daemon routes it to the shuffle. */
  public static final int SERVICE = 2;

  /** It covers the requests, and the formats of frames and bundles. */
  public static final int VERSION = 1;

  /** The most nodes that a driver lets one node fetch from at once. */
  public static final int MAX_FETCH_SOURCES = 4;

  /** The most bytes that one {@link ReadBundles} or {@link ReadUnits} may ask for. */
  public static final int MAX_FETCH_BYTES = 256 << 10;

  /**
   * The most inputs that one {@link FetchBundles} or {@link PieceLocations} names. Each takes under
   * 100 bytes, and a stage may have millions.
   */
  public static final int PAGE_INPUTS = 20_000;

  public static final int READ_WINDOW_BYTES = 4 << 20;

  /** So many passes are under way in a pod at once: one uses the disks, and the other the link. */
  public static final int PASS_SLOTS = 2;

  public static final int MAX_FILL_BYTES = 1 << 20;

  /** An echo of this size fills a packet in each direction, even with jumbo frames. */
  public static final int FULL_SIZE_BYTES = 9_500;

  /** No length in a message may be larger, so that they all add up without overflow. */
  private static final long MAX_LENGTH = 1L << 40;

  private Messages() {}

  public static ShuffleRequest.Builder request() {
    return ShuffleRequest.newBuilder().setVersion(VERSION);
  }

  public static ShuffleRequest.Builder echo(int bytes) {
    return request().setEcho(Echo.newBuilder().setPadding(ByteString.copyFrom(new byte[bytes])));
  }

  /** A request about the kept runs of one family. */
  public static ShuffleRequest.Builder runs(Digest family, RunRequest.Builder body) {
    return request().setRuns(body.setFamily(bytes(family)));
  }

  public static byte[] encode(ShuffleRequest.Builder builder) {
    ShuffleRequest request = builder.build();
    byte[] bytes = new byte[1 + request.getSerializedSize()];
    bytes[0] = SERVICE;
    try {
      request.writeTo(CodedOutputStream.newInstance(bytes, 1, bytes.length - 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  /**
   * The inverse of {@link #encode}.
   *
   * @throws RefusedException if the request is of another version
   */
  public static ShuffleRequest decode(byte[] bytes) {
    if (bytes.length == 0) {
      throw new MalformedException("a shuffle request is empty");
    }
    ShuffleRequest request = parse(ShuffleRequest.parser(), bytes, 1);
    if (request.getVersion() != VERSION) {
      String message =
          "this node speaks version %d of the shuffle protocol, and was called in version %d."
              + " Restart the whole pool with one release";
      throw new RefusedException(
          RefusedException.UNEXPECTED, message.formatted(VERSION, request.getVersion()));
    }
    return request;
  }

  /** Decodes an answer. */
  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    return parse(parser, bytes, 0);
  }

  private static <T> T parse(Parser<T> parser, byte[] bytes, int offset) {
    try {
      return parser.parseFrom(bytes, offset, bytes.length - offset);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a shuffle message is damaged: " + e.getMessage());
    }
  }

  public static ByteString bytes(Digest digest) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(Digest.BYTES).putLong(digest.high()).putLong(digest.low()).flip());
  }

  /** What stands for a stage in {@link StagePrefixes}. */
  public static int prefixOf(Digest stage) {
    return (int) (stage.high() >>> Integer.SIZE);
  }

  public static Digest digest(ByteString bytes) {
    if (bytes.size() != Digest.BYTES) {
      throw new MalformedException("a checksum has " + bytes.size() + " bytes");
    }
    ByteBuffer buffer = bytes.asReadOnlyByteBuffer();
    return new Digest(buffer.getLong(), buffer.getLong());
  }

  public static ByteString bytes(BitSet bitmap) {
    return ByteString.copyFrom(bitmap.toByteArray());
  }

  public static BitSet bitmap(ByteString bytes) {
    return BitSet.valueOf(bytes.asReadOnlyByteBuffer());
  }

  /** Checks an unsigned field, which Java reads as negative when its top bit is set. */
  public static int unsigned(int value) {
    return below(Integer.MAX_VALUE, value);
  }

  public static List<Integer> unsigned(List<Integer> values) {
    values.forEach(Messages::unsigned);
    return values;
  }

  /** Checks a position in something that has {@code count} elements. */
  public static int below(int count, int value) {
    if (value < 0 || value >= count) {
      throw new MalformedException("a message has " + value + " where the limit is " + count);
    }
    return value;
  }

  /** Checks a length or an offset in bytes. */
  public static long length(long bytes) {
    if (bytes < 0 || bytes > MAX_LENGTH) {
      throw new MalformedException("a message has a length of " + bytes);
    }
    return bytes;
  }
}
