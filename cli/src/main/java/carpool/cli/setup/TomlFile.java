package carpool.cli.setup;

import carpool.metadata.common.UserError;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a user's TOML into records, and words whatever is wrong with it. */
public final class TomlFile {
  private static final TomlMapper MAPPER =
      TomlMapper.builder()
          .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
          .addHandler(new TomlLiterals())
          .build();

  /** Makes what the caller wants of a file's contents. */
  public interface Meaning<C, R> {
    R of(C contents) throws IOException;
  }

  private TomlFile() {}

  /**
   * @param what the file should be, as in "a pool file"
   * @throws UserError that names the file
   */
  public static <C, R> R read(Path file, String what, Class<C> type, Meaning<C, R> meaning) {
    try {
      String text = Files.readString(file);
      MAPPER.readTree(text); // A mistake is reported in the text as the user wrote it.
      return meaning.of(convert(MAPPER.readTree(TomlLiterals.quoted(text)), type));
    } catch (JsonProcessingException e) {
      throw new UserError(
          "%s is not %s: line %d: %s"
              .formatted(file, what, e.getLocation().getLineNr(), e.getOriginalMessage()));
    } catch (IOException e) {
      throw new UserError("cannot read " + file + ". Check the path.", e);
    } catch (UserError e) {
      throw new UserError(file + ": " + e.getMessage());
    }
  }

  /**
   * @throws UserError if the settings are not those of the type
   */
  public static <C> C convert(JsonNode settings, Class<C> type) {
    try {
      return MAPPER.treeToValue(settings, type);
    } catch (UnrecognizedPropertyException e) {
      throw new UserError(
          "there is no setting '%s'. Use one of %s."
              .formatted(e.getPropertyName(), e.getKnownPropertyIds()));
    } catch (JsonProcessingException e) {
      throw e.getCause() instanceof UserError mistake
          ? mistake
          : new UserError("a setting has the wrong type: " + e.getOriginalMessage());
    }
  }
}
