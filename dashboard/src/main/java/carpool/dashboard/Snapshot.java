package carpool.dashboard;

import carpool.metadata.common.Json;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.util.List;

/**
 * The pool and one night, at one moment. Times are milliseconds since 1970.
 *
 * @param quorum whether ZooKeeper answered. If not, the night and its jobs are as last seen.
 * @param night null if none was ever submitted
 */
public record Snapshot(
    String pool,
    long takenMillis,
    boolean quorum,
    DeadlineForecast night,
    List<Job> jobs,
    Link link,
    List<Pod> pods,
    List<Node> nodes,
    List<Index> indexes) {
  private static final ObjectMapper MAPPER =
      Json.MAPPER.copy().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /**
   * @param pod null until it is given to one
   * @param startedMillis null until it runs
   * @param endedMillis null until it is finished
   * @param progress from 0 to 1, or null for an unfinished program that has no earlier run to go by
   * @param remark why it failed, how far it is, or what it waits for
   * @param stages those whose tasks have been timed, with the longest task first
   * @param hotKeys a sentence for each join or window that had hot keys, once the job is complete
   */
  public record Job(
      String name,
      String state,
      Integer pod,
      Long startedMillis,
      Long endedMillis,
      Double progress,
      String remark,
      long measuredBytes,
      long computedBytes,
      long uncodedBytes,
      long copyBytes,
      List<Stage> stages,
      List<String> hotKeys) {}

  /** The processor time of a stage's tasks. */
  public record Stage(String description, double longestTaskSeconds, double medianTaskSeconds) {}

  /**
   * @param bytes 0 until it is built
   * @param readers the night's finished jobs that have read it
   * @param savedBytes what they did not have to shuffle
   */
  public record Index(String name, long bytes, List<String> readers, long savedBytes) {}

  /** The bytes of all nodes in each of some consecutive steps of time. */
  public record Link(long firstMillis, long stepMillis, List<LinkUse> steps) {}

  /**
   * @param driver who runs it, or null while the pod has none
   */
  public record Pod(int id, String driver) {}

  /**
   * @param rack null in a pool that names no racks
   * @param trouble null unless it is lagging
   * @param vitals null unless it answered
   */
  public record Node(
      String name,
      @JsonProperty("class") String nodeClass,
      int pod,
      String rack,
      Health health,
      String trouble,
      long diskBytes,
      long memoryBytes,
      Vitals vitals) {}

  public enum Health {
    UP,
    /** A member of the pool that does not answer, or that its driver finds slow or failing. */
    LAGGING,
    DOWN
  }

  /** Safe to put inside an HTML script element. */
  String toJson() {
    return MAPPER.valueToTree(this).toString().replace("<", "\\u003c");
  }
}
