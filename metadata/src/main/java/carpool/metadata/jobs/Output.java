package carpool.metadata.jobs;

import carpool.link.Digest;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.spec.StoredFile;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The manifest of a job's files. Equal fingerprints mean equal bytes.
 *
 * @param schemaJson its columns, for jobs that read it as a table, or null if none can
 * @param counters what its scripts counted, by {@code group.counter}
 * @param choices null for a program's output, and for one that an earlier release wrote
 * @param varies whether its job is known to give other bytes each time it runs
 * @param programRevision of the planning rules by which a program wrote it. Null for other jobs,
 *     whose choices have it, and before release 0.5.0.
 * @param saves the rest of a program's output, of which the pool has no copy
 */
public record Output(
    String fingerprint,
    List<StoredFile> files,
    String schemaJson,
    Map<String, Long> counters,
    PlanChoices choices,
    boolean varies,
    @JsonInclude(JsonInclude.Include.NON_NULL) Integer programRevision,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Save> saves) {
  public Output {
    saves = saves == null ? List.of() : List.copyOf(saves);
    files = List.copyOf(files);
    counters = counters == null ? Map.of() : Map.copyOf(counters);
  }

  public Output(
      String fingerprint,
      List<StoredFile> files,
      String schemaJson,
      Map<String, Long> counters,
      PlanChoices choices) {
    this(fingerprint, files, schemaJson, counters, choices, false, null, List.of());
  }

  public Output(
      String fingerprint, List<StoredFile> files, String schemaJson, Map<String, Long> counters) {
    this(fingerprint, files, schemaJson, counters, null);
  }

  public Output(String fingerprint, List<StoredFile> files) {
    this(fingerprint, files, null, Map.of());
  }

  /** A table whose chunks are these files. It is the same table for as long as they are. */
  public Optional<Table> asTable(String name) {
    List<StoredFile> parts = parts();
    var segment = new Segment(idOfParts(), List.of(), parts, 0, List.of(), parts.size());
    return Optional.ofNullable(schemaJson).map(schema -> new Table(name, schema, List.of(segment)));
  }

  /** Equal for outputs that give the same table. */
  public String idOfParts() {
    Digest.Hasher id = Digest.hasher();
    parts().forEach(file -> id.putDigest(file.digest()));
    return id.finish().hex();
  }

  /** Whether it would have been a table, had the pool kept its rows. */
  @JsonIgnore
  public boolean isOneSave() {
    return saves.size() == 1 && parts().isEmpty();
  }

  public long bytes() {
    return files.stream().mapToLong(StoredFile::bytes).sum()
        + saves.stream().mapToLong(Save::bytes).sum();
  }

  public long rows() {
    return files.stream().mapToLong(StoredFile::rows).sum()
        + saves.stream().mapToLong(Save::rows).sum();
  }

  /** Those of all its files, by the names that `get` gives them. */
  public Map<String, Digest> digests() {
    Map<String, Digest> digests = new HashMap<>();
    files.forEach(file -> digests.put(file.name(), file.digest()));
    saves.forEach(save -> save.files().forEach(file -> digests.put(file.name(), file.digest())));
    return digests;
  }

  private List<StoredFile> parts() {
    return files.stream()
        .filter(file -> !file.name().equals(ApplicationSpec.PRINTED))
        .filter(file -> !file.name().startsWith(ApplicationSpec.TASK_FILES))
        .toList();
  }

  public Output withProgramRevision(int revision) {
    return new Output(fingerprint, files, schemaJson, counters, choices, varies, revision, saves);
  }

  public Output withFiles(List<StoredFile> files) {
    return new Output(
        fingerprint, files, schemaJson, counters, choices, varies, programRevision, saves);
  }

  public Output withSaves(List<Save> saves) {
    return new Output(
        fingerprint, files, schemaJson, counters, choices, varies, programRevision, saves);
  }

  public Output withVaries(boolean varies) {
    return new Output(
        fingerprint, files, schemaJson, counters, choices, varies, programRevision, saves);
  }
}
