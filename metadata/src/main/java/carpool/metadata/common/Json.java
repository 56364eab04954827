package carpool.metadata.common;

import carpool.link.Digest;
import carpool.link.MalformedException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;

/** The one JSON mapper. Equal values give equal bytes, and a digest is written in hex. */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .addModule(
              new SimpleModule()
                  .addSerializer(Digest.class, ToStringSerializer.instance)
                  .addDeserializer(Digest.class, new DigestFromHex()))
          .build();

  private Json() {}

  public static byte[] toBytes(Object value) {
    return toBytes(value, null);
  }

  static byte[] toBytes(Object value, Page.Index pagesOrNull) {
    try {
      return MAPPER.writer().withAttribute(Page.Index.class, pagesOrNull).writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot be written as JSON: " + value.getClass(), e);
    }
  }

  /** Indented, for people to read. */
  public static String pretty(Object value) {
    try {
      return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot be written as JSON: " + value.getClass(), e);
    }
  }

  /**
   * Never returns null.
   *
   * @throws MalformedException if the bytes are not a value of that type
   */
  public static <T> T fromBytes(byte[] json, Class<T> type) {
    return fromBytes(json, type, null);
  }

  static <T> T fromBytes(byte[] json, Class<T> type, Page.Index pagesOrNull) {
    T value;
    try {
      value = MAPPER.readerFor(type).withAttribute(Page.Index.class, pagesOrNull).readValue(json);
    } catch (IOException e) {
      throw new MalformedException("not a " + type.getSimpleName() + ": " + e.getMessage());
    }
    if (value == null) {
      throw new MalformedException("not a " + type.getSimpleName() + ": null");
    }
    return value;
  }

  private static final class DigestFromHex extends JsonDeserializer<Digest> {
    @Override
    public Digest deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Digest.parse(parser.getText());
    }
  }
}
