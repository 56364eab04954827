package carpool.metadata.journal;

import carpool.link.Digest;
import carpool.metadata.catalog.ColumnBytes;
import carpool.metadata.catalog.SourceFiles;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.PlanChoices;
import carpool.metadata.spec.StoredFile;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * All that is needed, besides the source files, to make a job's output again without a pool. Users
 * keep it as a JSON file, which docs/recorded-plans.md describes, so raise {@link #VERSION} with
 * any change that an earlier reader would misread.
 *
 * @param jobs each after those whose outputs it reads. The last is the one that was asked for.
 */
public record RecordedPlan(String format, int version, List<RecordedJob> jobs) {
  public static final String FORMAT = "carpool recorded plan";
  public static final int VERSION = 1;

  /**
   * @param kind sql or stream
   * @param output the files that the pool committed
   */
  public record RecordedJob(
      String name,
      String kind,
      String text,
      Map<String, String> settings,
      List<ShippedFile> files,
      List<Input> tables,
      PlanChoices choices,
      List<Blob> output) {
    public RecordedJob {
      Stream.of(name, kind, text, choices).forEach(Objects::requireNonNull);
      settings = Map.copyOf(settings);
      files = List.copyOf(files);
      tables = List.copyOf(tables);
      output = List.copyOf(output);
    }

    /** The names of the files that are not in both the folder and its output, with equal bytes. */
    public SortedSet<String> filesThatDifferIn(Path folder) throws IOException {
      SortedSet<String> differing = new TreeSet<>();
      try (Stream<Path> files = Files.list(folder)) {
        files.forEach(file -> differing.add(file.getFileName().toString()));
      }
      for (Blob part : output) {
        if (differing.contains(part.name())
            && Digest.of(folder.resolve(part.name())).equals(part.digest())) {
          differing.remove(part.name());
        } else {
          differing.add(part.name());
        }
      }
      return differing;
    }
  }

  /** A script or another file that came with a streaming job. */
  public record ShippedFile(String name, byte[] content) {}

  /**
   * A table as the job read it.
   *
   * @param outputOf the job whose output it is, or null if it was loaded
   * @param loads the first load and each append, in order
   */
  public record Input(String name, String schemaJson, String outputOf, List<Load> loads) {
    public Input {
      Objects.requireNonNull(schemaJson);
      loads = List.copyOf(loads);
    }
  }

  /**
   * @param estimatedBytes see {@link carpool.metadata.catalog.LoadRecord}
   * @param chunks consecutive runs of the source's rows
   * @param cores see {@link carpool.metadata.catalog.Segment}. It is 0 in the plans of earlier
   *     releases.
   * @param columnBytes null if the columns were not measured
   */
  public record Load(
      String id,
      SourceFiles source,
      long estimatedBytes,
      List<Blob> chunks,
      int cores,
      ColumnBytes columnBytes) {
    public Load {
      Objects.requireNonNull(source);
      chunks = List.copyOf(chunks);
    }
  }

  /** A chunk or a part file, wherever it is stored. */
  public record Blob(String name, long rows, long bytes, Digest digest) {
    public Blob {
      Objects.requireNonNull(digest);
    }

    public static Blob of(StoredFile file) {
      return new Blob(file.name(), file.rows(), file.bytes(), file.digest());
    }

    public StoredFile toStoredFile() {
      return new StoredFile(name, digest, bytes, rows, List.of());
    }
  }

  public RecordedPlan {
    jobs = List.copyOf(jobs);
  }

  /**
   * @throws UserError if the file is not a recorded plan of this version
   */
  public static RecordedPlan read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new UserError(file + " is not a file. `carpool get-plan` fetches a job's plan.");
    }
    try {
      JsonNode json = Json.MAPPER.readTree(file.toFile());
      if (!json.path("format").asText().equals(FORMAT)) {
        throw new UserError(file + " is not a recorded plan. `carpool get-plan` fetches one.");
      }
      if (json.path("version").asInt() != VERSION) {
        throw new UserError(
            "%s is a recorded plan of version %s, and this Carpool reads version %d. Use the release that wrote it."
                .formatted(file, json.path("version"), VERSION));
      }
      return Json.MAPPER.treeToValue(json, RecordedPlan.class);
    } catch (JsonProcessingException e) {
      throw new UserError(file + " is damaged, or not a recorded plan: " + e.getOriginalMessage());
    }
  }

  /**
   * @throws UserError if it has no job of that name
   */
  public RecordedJob job(String name) {
    return jobs.stream()
        .filter(job -> job.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new UserError(
                    "the recorded plan has no job named %s, only %s."
                        .formatted(name, jobs.stream().map(RecordedJob::name).toList())));
  }
}
