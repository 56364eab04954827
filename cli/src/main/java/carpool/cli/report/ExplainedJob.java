package carpool.cli.report;

import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.Job;
import carpool.metadata.journal.Forecast;
import carpool.metadata.journal.PastRun;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One job's part of an {@link Explanation}.
 *
 * @param forecast null for a job that was not run here: a program, or by default a streaming job
 * @param lastRun the latest under its name, or null
 */
record ExplainedJob(Job job, Forecast forecast, PastRun lastRun) {
  private static final ObjectMapper MAPPER =
      Json.MAPPER.copy().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  private static final String PROGRAM =
      "a program makes its stages as it goes, and running it here could have effects";
  private static final String STREAMING =
      "that would run its commands on this machine. If you trust them, give --run-code";
  private static final String NEVER_RAN =
      """
      It has not run yet. A shuffle that starts at a table is coded as a SQL job's is: `explain` its query
      to see how. Once it has run, this shows each of its shuffles.
      """;

  boolean isPredicted() {
    return forecast != null && forecast.error() == null;
  }

  /**
   * An earlier run can stand for a job that was not run, but does not excuse a job that can't be
   * planned.
   */
  boolean isKnown() {
    return isPredicted() || forecast == null && lastRun != null;
  }

  ObjectNode toJson() {
    ObjectNode json =
        MAPPER.valueToTree(
            forecast == null ? new Forecast(job.name(), whyNotRun(), List.of()) : forecast);
    if (lastRun != null) {
      ObjectNode run = json.putObject("last_run");
      NightReport.put(
          run.put("night", lastRun.night().id()).put("changed_since", hasChanged()),
          lastRun.record());
    }
    return json;
  }

  String toText() {
    return job.name()
        + prediction()
        + (lastRun != null ? past() : job.isProgram() ? NEVER_RAN : "");
  }

  private String prediction() {
    if (!isPredicted()) {
      return " cannot be predicted: "
          + (forecast == null ? whyNotRun() + "." : forecast.error())
          + "\n";
    }
    return (forecast.shuffles().isEmpty() ? " shuffles nothing.\n" : ", by itself:\n" + table())
        + Stream.of(
                forecast.hotKeys(),
                forecast.fallbacks(),
                forecast.keptRuns(),
                firedRules(),
                forecast.rules().failures())
            .flatMap(List::stream)
            .map(line -> line + "\n")
            .collect(Collectors.joining());
  }

  private List<String> firedRules() {
    Map<Boolean, String> names =
        forecast.rules().fired().stream()
            .collect(
                Collectors.groupingBy(
                    Forecast.Rule::required,
                    Collectors.mapping(
                        rule -> rule.name() + (rule.changesBytes() ? "*" : ""),
                        Collectors.joining(", "))));
    return names.isEmpty()
        ? List.of()
        : List.of(
            "Rules that fired (* can change the output's bytes):",
            "  optional: " + names.getOrDefault(false, "none"),
            "  required: " + names.getOrDefault(true, "none"));
  }

  private String whyNotRun() {
    return job.isProgram() ? PROGRAM : STREAMING;
  }

  private String past() {
    boolean hasShared = lastRun.record().stages().stream().anyMatch(stage -> stage.sharedBy() > 1);
    return "%nIts last run, submitted %s%s%s:%n%s"
        .formatted(
            PastNights.TIME.format(Instant.ofEpochMilli(lastRun.night().submittedAtMillis())),
            hasChanged() ? " with other code, arguments, settings or working folder" : "",
            hasShared ? ". Of a stage that other jobs used too, this is its share" : "",
            new NightReport(List.of(lastRun.record())).toText(true));
  }

  private boolean hasChanged() {
    return !withoutHolders(lastRun.job()).equals(withoutHolders(job));
  }

  private static Job withoutHolders(Job job) {
    return job.withFiles(job.files().stream().map(file -> file.withHolders(List.of())).toList());
  }

  private String table() {
    var table = new TextTable("STAGE", "CODE", ">UNCODED", ">PREDICTED", ">GAIN", "SHUFFLE");
    for (Forecast.Shuffle shuffle : forecast.shuffles()) {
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
    boolean isRough = forecast.shuffles().stream().anyMatch(Forecast.Shuffle::rough);
    return table
        + (isRough ? "~ rough: it depends on what earlier stages make of all their rows.\n" : "");
  }
}
