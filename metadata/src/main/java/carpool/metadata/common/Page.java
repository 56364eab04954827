package carpool.metadata.common;

import carpool.link.Digest;
import carpool.link.MalformedException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Immutable bytes inside a document, which ZooKeeper keeps in a node of their own. The document's
 * JSON has only their digest. So a change to the document writes only the pages that are new, and a
 * reader fetches only those that it lacks. Outside a document, the JSON has the bytes themselves.
 */
@JsonSerialize(using = Page.ToJson.class)
@JsonDeserialize(using = Page.FromJson.class)
public final class Page {
  /** The pages of one document: filled while its JSON is written, and used while that is read. */
  public static final class Index {
    public final Map<Digest, Page> byDigest = new LinkedHashMap<>();

    public void add(Page page) {
      byDigest.put(page.digest, page);
    }
  }

  private final byte[] bytes;
  private final Digest digest;

  /** The caller must not change the bytes afterwards. */
  public Page(byte[] bytes) {
    this.bytes = bytes;
    digest = Digest.of(bytes);
  }

  public Digest digest() {
    return digest;
  }

  /** A view that must not be written to. */
  public ByteBuffer buffer() {
    return ByteBuffer.wrap(bytes);
  }

  public byte[] deflated() {
    return Envelope.pack(bytes);
  }

  static final class ToJson extends JsonSerializer<Page> {
    @Override
    public void serialize(Page page, JsonGenerator json, SerializerProvider context)
        throws IOException {
      if (context.getAttribute(Index.class) instanceof Index index) {
        index.add(page);
        json.writeString(page.digest.hex());
      } else {
        json.writeBinary(page.bytes);
      }
    }
  }

  static final class FromJson extends JsonDeserializer<Page> {
    @Override
    public Page deserialize(JsonParser json, DeserializationContext context) throws IOException {
      if (!(context.getAttribute(Index.class) instanceof Index index)) {
        return new Page(json.getBinaryValue());
      }
      Page page = index.byDigest.get(Digest.parse(json.getText()));
      if (page == null) {
        throw new MalformedException("a document lacks its page " + json.getText());
      }
      return page;
    }
  }
}
