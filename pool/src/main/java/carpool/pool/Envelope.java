package carpool.pool;

import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * What a document's node holds: its deflated content, or the names of the parts that hold it, or
 * neither if the document was removed.
 */
record Envelope(byte[] inline, List<String> parts) {
  static final Envelope REMOVED = new Envelope(new byte[0], List.of());

  private static final int MAX_CONTENT_BYTES = 1 << 30;

  /**
   * @throws MalformedException if the bytes are no envelope
   */
  static Envelope parse(byte[] data) {
    WireReader reader = new WireReader(data);
    Envelope envelope = new Envelope(reader.bytes(), reader.list(WireReader::string));
    reader.end();
    if (envelope.parts.contains("")) {
      throw new MalformedException("a document's part has no name");
    }
    return envelope;
  }

  byte[] toBytes() {
    return new WireWriter().bytes(inline).list(parts, WireWriter::string).toBytes();
  }

  boolean isRemoved() {
    return inline.length == 0 && parts.isEmpty();
  }

  List<String> partPaths() {
    return parts.stream().map(name -> Paths.of(Paths.PARTS, name)).toList();
  }

  /** A byte array is kept as it is, and anything else as JSON. */
  static byte[] pack(Object value) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      out.write(value instanceof byte[] bytes ? bytes : Json.toBytes(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /**
   * Allocates only as the content inflates, which is about a thousandfold at most.
   *
   * @throws MalformedException if the bytes are not a packed value of that type
   */
  static <T> T unpack(byte[] packed, Class<T> type) {
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      byte[] content = in.readNBytes(MAX_CONTENT_BYTES);
      if (in.read() >= 0 || in.available() > 0) {
        throw new MalformedException("a document is too large");
      }
      return type == byte[].class ? type.cast(content) : Json.fromBytes(content, type);
    } catch (IOException e) {
      throw new MalformedException("a document does not inflate", e);
    }
  }
}
