package carpool.pool;

import java.util.List;
import java.util.Map;

/**
 * The manifest of a job's files. Equal fingerprints mean equal bytes.
 *
 * @param schemaJson its columns, for jobs that read it as a table, or null if none can
 * @param counters what its scripts counted, by {@code group.counter}
 */
public record Output(
    String fingerprint, List<StoredFile> files, String schemaJson, Map<String, Long> counters) {
  public Output {
    files = List.copyOf(files);
    counters = counters == null ? Map.of() : Map.copyOf(counters);
  }

  public Output(String fingerprint, List<StoredFile> files) {
    this(fingerprint, files, null, Map.of());
  }

  public Output withFiles(List<StoredFile> files) {
    return new Output(fingerprint, files, schemaJson, counters);
  }
}
