package carpool.pool;

import carpool.link.Digest;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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

  /** A table whose chunks are these files. It is the same table for as long as they are. */
  Optional<Table> asTable(String name) {
    Digest.Hasher id = Digest.hasher();
    List<StoredFile> parts =
        files.stream().filter(file -> !file.name().equals(ApplicationSpec.PRINTED)).toList();
    parts.forEach(file -> id.putDigest(file.digest()));
    var segment = new Segment(id.finish().hex(), List.of(), parts, 0, List.of(), parts.size());
    return Optional.ofNullable(schemaJson).map(schema -> new Table(name, schema, List.of(segment)));
  }

  public Output withFiles(List<StoredFile> files) {
    return new Output(fingerprint, files, schemaJson, counters);
  }
}
