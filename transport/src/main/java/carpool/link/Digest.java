package carpool.link;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;

/**
 * An XXH3-128 hash. Unlike a CRC it is not linear over XOR, so it catches a wrongly decoded unit.
 * It guards against accidents, not attackers: the pool secret keeps those out.
 */
public record Digest(long high, long low) implements Serializable {
  public static final int BYTES = 16;

  private static final Hasher128 XXH3 = Hashing.xxh3_128();
  private static final HexFormat HEX = HexFormat.of();

  public static Digest of(byte[] bytes) {
    return of(bytes, 0, bytes.length);
  }

  public static Digest of(byte[] bytes, int offset, int length) {
    return from(XXH3.hashBytesTo128Bits(bytes, offset, length));
  }

  public static Digest of(Path file) throws IOException {
    Hasher hasher = hasher();
    byte[] buffer = new byte[64 << 10];
    try (InputStream in = Files.newInputStream(file)) {
      for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
        hasher.put(buffer, 0, read);
      }
    }
    return hasher.finish();
  }

  /**
   * The inverse of {@link #hex}.
   *
   * @throws MalformedException unless given exactly 32 hex digits
   */
  public static Digest parse(String hex) {
    if (!isHex(hex)) {
      throw new MalformedException("a digest is 32 hex digits");
    }
    return new Digest(
        HexFormat.fromHexDigitsToLong(hex, 0, BYTES),
        HexFormat.fromHexDigitsToLong(hex, BYTES, 2 * BYTES));
  }

  /** Whether {@link #parse} accepts the text. */
  public static boolean isHex(String text) {
    return text.length() == 2 * BYTES && text.chars().allMatch(HexFormat::isHexDigit);
  }

  public static Hasher hasher() {
    return new Hasher();
  }

  /**
   * The digest of the bytes that gave this {@link Hasher#state}, followed by {@code rest}. Empty if
   * no hasher can have that state.
   */
  public static Optional<Digest> resumed(byte[] state, byte[] rest) {
    try {
      return Optional.of(from(XXH3.hashStreamFromState(state).putBytes(rest).get()));
    } catch (RuntimeException impossible) {
      // The library does not say what it throws for a state that it did not write.
      return Optional.empty();
    }
  }

  public String hex() {
    return HEX.toHexDigits(high) + HEX.toHexDigits(low);
  }

  @Override
  public String toString() {
    return hex();
  }

  private static Digest from(HashValue128 value) {
    return new Digest(value.getMostSignificantBits(), value.getLeastSignificantBits());
  }

  /** Hashes a stream. How the bytes are split between calls does not matter. Not thread-safe. */
  public static final class Hasher {
    private final HashStream128 stream = XXH3.hashStream();

    private Hasher() {}

    public Hasher put(byte[] bytes, int offset, int length) {
      stream.putBytes(bytes, offset, length);
      return this;
    }

    public Hasher putLong(long value) {
      stream.putLong(value);
      return this;
    }

    public Hasher putDigest(Digest digest) {
      return putLong(digest.high).putLong(digest.low);
    }

    /** Hashes the length too, so that ("ab", "c") and ("a", "bc") differ. */
    public Hasher putString(String value) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      return putLong(bytes.length).put(bytes, 0, bytes.length);
    }

    /** A few hundred bytes from which {@link Digest#resumed} goes on. */
    public byte[] state() {
      return stream.getState();
    }

    public Digest finish() {
      return from(stream.get());
    }
  }
}
