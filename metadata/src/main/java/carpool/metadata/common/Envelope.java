package carpool.metadata.common;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * What a document's node holds: its deflated content, or the names of the parts that hold it, or
 * neither if the document was removed.
 *
 * @param pages the name of the part that holds each {@link Page} of the content
 */
public record Envelope(byte[] inline, List<String> parts, Map<Digest, String> pages) {
  public static final Envelope REMOVED = new Envelope(new byte[0], List.of());

  private static final int MAX_CONTENT_BYTES = 1 << 30;

  public Envelope(byte[] inline, List<String> parts) {
    this(inline, parts, Map.of());
  }

  /**
   * @throws MalformedException if the bytes are no envelope
   */
  public static Envelope parse(byte[] data) {
    WireReader reader = new WireReader(data);
    Envelope envelope = new Envelope(reader.bytes(), reader.list(WireReader::string));
    if (reader.remaining() > 0) {
      Map<Digest, String> pages = new LinkedHashMap<>();
      reader.list(page -> pages.put(page.digest(), page.string()));
      envelope = envelope.withPages(pages);
    }
    reader.end();
    if (envelope.parts.contains("") || envelope.pages.containsValue("")) {
      throw new MalformedException("a document's part has no name");
    }
    return envelope;
  }

  public byte[] toBytes() {
    WireWriter writer = new WireWriter().bytes(inline).list(parts, WireWriter::string);
    if (!pages.isEmpty()) {
      writer.list(
          List.copyOf(pages.keySet()), (out, page) -> out.digest(page).string(pages.get(page)));
    }
    return writer.toBytes();
  }

  public Envelope withPages(Map<Digest, String> newPages) {
    return new Envelope(inline, parts, newPages);
  }

  public boolean isRemoved() {
    return inline.length == 0 && parts.isEmpty();
  }

  public List<String> partPaths() {
    return parts.stream().map(name -> ZnodePaths.of(ZnodePaths.PARTS, name)).toList();
  }

  /** A byte array is kept as it is, and anything else as JSON. */
  public static byte[] pack(Object value) {
    return pack(value, null);
  }

  /**
   * @param pagesOrNull collects the value's pages, which are then left out of the result
   */
  public static byte[] pack(Object value, Page.Index pagesOrNull) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      out.write(value instanceof byte[] bytes ? bytes : Json.toBytes(value, pagesOrNull));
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
  public static <T> T unpack(byte[] packed, Class<T> type) {
    return unpack(packed, type, null);
  }

  public static <T> T unpack(byte[] packed, Class<T> type, Page.Index pagesOrNull) {
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      byte[] content = in.readNBytes(MAX_CONTENT_BYTES);
      if (in.read() >= 0 || in.available() > 0) {
        throw new MalformedException("a document is too large");
      }
      return type == byte[].class ? type.cast(content) : Json.fromBytes(content, type, pagesOrNull);
    } catch (IOException e) {
      throw new MalformedException("a document does not inflate", e);
    }
  }
}
