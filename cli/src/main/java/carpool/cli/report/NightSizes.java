package carpool.cli.report;

import carpool.metadata.catalog.Table;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.metrics.StageReport;
import carpool.metadata.metrics.StageSize;
import carpool.metadata.spec.StoredFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** {@code report --sizes}: a night's tables and jobs, in the form that {@code plan} reads. */
public record NightSizes(List<Table> tables, List<JobRecord> jobs) {
  private static final int ID_DIGITS = 8;

  public String toToml() {
    var toml =
        new StringBuilder("# From `carpool report --sizes`. Sizes are in bytes.\n\n[tables]\n");
    for (Table table : tables) {
      toml.append("\"%s\" = %s\n".formatted(table.name(), bytes(table.chunks())));
    }
    jobs.forEach(job -> toml.append(toToml(job)));
    return toml.toString();
  }

  private static String toToml(JobRecord job) {
    // A job that was tried twice reports a stage twice, and its last stage comes last.
    Map<String, StageSize> stages = new LinkedHashMap<>();
    StageReport last = null;
    for (StageReport stage : job.stages()) {
      stages.put(stage.id(), stage.size());
      last = stage;
    }
    // A query that is planned again may leave a shared stage before that has finished.
    if (!job.job().isProgram() && last != null && last.size() != null) {
      stages.values().removeIf(Objects::isNull);
    }
    if (job.state() != JobRecord.State.COMPLETE || last == null || stages.containsValue(null)) {
      throw new UserError(
          "job "
              + job.job().name()
              + " did not run to its end in that night. Run it with --again.");
    }
    StageSize writer = stages.remove(last.id());
    var toml = new StringBuilder("\n[jobs.\"%s\"]\n".formatted(job.job().name()));
    toml.append("output = ").append(bytes(job.output().files())).append('\n');
    toml.append(work(writer, "\n")).append("\nstages = [\n");
    stages.forEach(
        (id, size) ->
            toml.append(
                "  { id = \"%s\", bytes = %s, %s%s },\n"
                    .formatted(
                        id.substring(0, ID_DIGITS),
                        size.bytes(),
                        work(size, ", "),
                        writer.alignedInputs().contains(id) ? ", feeds_output = true" : "")));
    return toml.append("]\n").toString();
  }

  private static String work(StageSize size, String separator) {
    String cpu = String.format(Locale.ROOT, "cpu_seconds = %.3f", size.cpuSeconds());
    return size.tables().isEmpty()
        ? cpu
        : size.tables().stream()
            .collect(Collectors.joining("\", \"", cpu + separator + "tables = [\"", "\"]"));
  }

  private static long bytes(List<StoredFile> files) {
    return files.stream().mapToLong(StoredFile::bytes).sum();
  }
}
