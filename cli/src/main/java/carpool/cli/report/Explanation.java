package carpool.cli.report;

import carpool.cli.text.Units;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.Job;
import carpool.metadata.journal.Forecast;
import carpool.metadata.journal.PastRun;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What jobs would shuffle, and what they did when they last ran. */
public record Explanation(List<ExplainedJob> jobs) {
  /**
   * @param forecasts of the jobs that were run on a sample
   * @param lastRuns by name, of those that have run
   */
  public static Explanation of(
      List<Job> jobs, List<Forecast> forecasts, Map<String, PastRun> lastRuns) {
    Map<String, Forecast> byName =
        forecasts.stream().collect(Collectors.toMap(Forecast::job, each -> each, (a, b) -> a));
    return new Explanation(
        jobs.stream()
            .map(job -> new ExplainedJob(job, byName.get(job.name()), lastRuns.get(job.name())))
            .toList());
  }

  /** Whether every job's shuffles could be told. */
  public boolean isWhole() {
    return jobs.stream().allMatch(ExplainedJob::isKnown);
  }

  public String toJson() {
    ObjectNode root = Json.MAPPER.createObjectNode();
    root.putArray("jobs").addAll(jobs.stream().map(ExplainedJob::toJson).toList());
    return Json.pretty(root) + "\n";
  }

  public String toText() {
    return jobs.stream().map(ExplainedJob::toText).collect(Collectors.joining("\n")) + total();
  }

  private String total() {
    List<ExplainedJob> predicted = jobs.stream().filter(ExplainedJob::isPredicted).toList();
    if (predicted.size() < 2) {
      return "";
    }
    List<Forecast.Shuffle> all =
        predicted.stream().flatMap(job -> job.forecast().shuffles().stream()).toList();
    return """

        One by one, the %d jobs that were predicted would shuffle %s, for %s uncoded.
        In one night, those that shuffle a table by the same key share that work and send less.
        """
        .formatted(
            predicted.size(),
            Units.bytes(all.stream().mapToLong(Forecast.Shuffle::predictedBytes).sum()),
            Units.bytes(all.stream().mapToLong(Forecast.Shuffle::uncodedBytes).sum()));
  }
}
