package carpool.metadata.journal;

import carpool.metadata.jobs.Job;
import java.util.List;

/**
 * What a job would shuffle if it ran by itself now.
 *
 * @param error why it can't be told, or null
 * @param fallbacks a sentence for each operator that is left to Spark's slower one, with the reason
 * @param hotKeys a sentence for each join or window that has hot keys, split or not
 * @param keptRuns a sentence for each shuffle of a large table: whether it is kept for later
 *     nights, and which index it reads
 * @param rules the planning rules that changed its plan, and those that failed
 */
public record Forecast(
    String job,
    String error,
    List<Shuffle> shuffles,
    List<String> fallbacks,
    List<String> hotKeys,
    List<String> keptRuns,
    Rules rules) {
  public Forecast(String job, String error, List<Shuffle> shuffles) {
    this(job, error, shuffles, List.of(), List.of(), List.of(), Rules.NONE);
  }

  /**
   * @param fired in the order in which they run
   * @param failures a sentence for each optional rule that threw, and was left out
   */
  public record Rules(List<Rule> fired, List<String> failures) {
    public static final Rules NONE = new Rules(List.of(), List.of());
  }

  /**
   * @param changesBytes whether it can change the bytes of a job's output
   */
  public record Rule(String name, boolean required, boolean changesBytes) {}

  /**
   * What {@code carpool explain} asks. A {@code coding} of 0 is auto, and a deadline of 0 is none.
   */
  public record Request(List<Job> jobs, int coding, long deadlineMillis) {}

  /** In the order of the request's jobs. */
  public record Answer(List<Forecast> jobs) {}

  /**
   * @param stage how later shuffles' descriptions refer to it
   * @param code the family of its code, or null if it is uncoded
   * @param uncodedBytes those that would change node at r=1
   * @param predictedBytes the code's closed-form load
   * @param rough whether it reads other stages' samples, which may be far from their results
   */
  public record Shuffle(
      String stage,
      String description,
      String code,
      int coding,
      String uncodedReason,
      long uncodedBytes,
      long predictedBytes,
      boolean rough) {}
}
