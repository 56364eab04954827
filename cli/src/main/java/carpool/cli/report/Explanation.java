package carpool.cli.report;

import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.pool.Forecast;
import carpool.pool.JobRecord;
import carpool.pool.Json;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What jobs would shuffle, and what they did when they last ran.
 *
 * @param runs the records of those that were submitted just as they are
 */
public record Explanation(List<Forecast> forecasts, List<JobRecord> runs) {
  /** Whether there is something to show for every job. */
  public boolean isWhole() {
    return forecasts.stream().allMatch(job -> job.error() == null || lastRun(job).isPresent());
  }

  public String toJson() {
    var mapper = Json.MAPPER.copy().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    return Json.pretty(mapper.valueToTree(new Forecast.Answer(forecasts))) + "\n";
  }

  public String toText() {
    return forecasts.stream().map(this::toText).collect(Collectors.joining("\n"));
  }

  private String toText(Forecast job) {
    String forecast =
        job.error() != null
            ? " cannot be predicted: " + job.error() + "\n"
            : job.shuffles().isEmpty() ? " shuffles nothing.\n" : ", by itself:\n" + table(job);
    return job.job()
        + forecast
        + lastRun(job)
            .map(run -> "\nIts last run:\n" + new NightReport(List.of(run)).toText(true))
            .orElse("");
  }

  private Optional<JobRecord> lastRun(Forecast job) {
    return runs.stream()
        .filter(run -> run.job().name().equals(job.job()) && !run.stages().isEmpty())
        .findAny();
  }

  private static String table(Forecast job) {
    var table = new TextTable("STAGE", "CODE", ">UNCODED", ">PREDICTED", ">GAIN", "SHUFFLE");
    for (Forecast.Shuffle shuffle : job.shuffles()) {
      String mark = shuffle.rough() ? "~" : "";
      table.row(
          shuffle.stage(),
          shuffle.code() == null ? "none" : shuffle.code() + " r=" + shuffle.coding(),
          mark + Units.bytes(shuffle.uncodedBytes()),
          mark + Units.bytes(shuffle.predictedBytes()),
          Units.gain(shuffle.uncodedBytes(), shuffle.predictedBytes()),
          shuffle.description()
              + (shuffle.uncodedReason() == null
                  ? ""
                  : " (uncoded: " + shuffle.uncodedReason() + ")"));
    }
    boolean isRough = job.shuffles().stream().anyMatch(Forecast.Shuffle::rough);
    return table
        + (isRough ? "~ rough: it depends on what earlier stages make of all their rows.\n" : "");
  }
}
