package carpool.metadata.jobs;

import static java.util.Objects.requireNonNullElse;

import carpool.metadata.common.Names;
import carpool.metadata.spec.StoredFile;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What an analyst asked for. Two jobs are equal wherever the copies of their files are.
 *
 * @param kind says how to read {@code text} and {@code settings}
 * @param files shipped with it: scripts, jars. Each is named by its path in the job's working
 *     folder, and is kept on two nodes while the job's record is. An empty one has no holders.
 * @param needs the tables that are other jobs' outputs: for each table's name, the job's
 */
public record Job(
    String name,
    String kind,
    String text,
    Map<String, String> settings,
    List<StoredFile> files,
    Map<String, String> needs) {
  public static final String SQL = "sql";

  /** Its text is SQL, of which only the shuffles that are kept run. See {@link Preparation}. */
  public static final String PREPARE = "prepare";

  /** Its text is a {@link StreamSpec}. */
  public static final String STREAM = "stream";

  /** Its text is an {@link ApplicationSpec}. */
  public static final String APPLICATION = "application";

  public Job {
    Names.job(name);
    Objects.requireNonNull(kind);
    Objects.requireNonNull(text);
    settings = Map.copyOf(requireNonNullElse(settings, Map.of()));
    files = List.copyOf(requireNonNullElse(files, List.of()));
    needs = Map.copyOf(requireNonNullElse(needs, Map.of()));
  }

  public Job(
      String name, String kind, String text, Map<String, String> settings, List<StoredFile> files) {
    this(name, kind, text, settings, files, Map.of());
  }

  public Job(String name, String kind, String text) {
    this(name, kind, text, Map.of(), List.of());
  }

  /** Whether it makes its stages as it runs, so that there is no plan of it beforehand. */
  @JsonIgnore
  public boolean isProgram() {
    return kind.equals(APPLICATION);
  }

  /** False for plain SQL, whose rows depend only on its text, its settings and its tables. */
  public boolean mayRunUsersCode() {
    return !kind.equals(SQL) && !kind.equals(PREPARE) || CodeInSql.isAllowed(this);
  }

  public Job withFiles(List<StoredFile> files) {
    return new Job(name, kind, text, settings, files, needs);
  }

  public Job withNeeds(Map<String, String> needs) {
    return new Job(name, kind, text, settings, files, needs);
  }

  /** Its name and kind alone, for a record that is sent often or kept for long. */
  public Job abridged() {
    return new Job(name, kind, "");
  }

  /** The files that are blobs on nodes. */
  public List<StoredFile> blobs() {
    return files.stream().filter(file -> file.bytes() > 0).toList();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Job job && meaning().equals(job.meaning());
  }

  @Override
  public int hashCode() {
    return meaning().hashCode();
  }

  private List<Object> meaning() {
    List<StoredFile> contents = files.stream().map(file -> file.withHolders(List.of())).toList();
    return List.of(name, kind, text, settings, contents, needs);
  }
}
