package carpool.cli.report;

import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.metrics.FaultCost;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** What each fault cost a night. One that struck several jobs has one line. */
record FaultReport(List<JobRecord> jobs) {
  private static final int MAX_REASON_CHARS = 80;

  private record Line(FaultCost cost, String firstJob, int jobs) {
    Line plus(Line other) {
      return new Line(cost.plus(other.cost), firstJob, jobs + other.jobs);
    }
  }

  /** Empty if there was no fault. */
  String toText() {
    var table = new TextTable("FAULT", "JOBS", ">TIME", ">REPEATED", ">WORK LOST", "");
    Map<List<?>, Line> lines = lines();
    for (Line line : lines.values()) {
      FaultCost cost = line.cost;
      boolean isOfDriver = cost.kind() == FaultCost.Kind.DRIVER;
      table.row(
          nameOf(cost),
          line.firstJob + (line.jobs > 1 ? " and " + (line.jobs - 1) + " more" : ""),
          Units.seconds(cost.seconds()),
          isOfDriver ? "-" : Units.count(cost.repeated()),
          cost.kind() == FaultCost.Kind.NODE ? Units.seconds(cost.lostTaskSeconds()) : "-",
          isOfDriver ? cost.keptParts() + " finished parts were kept" : brief(cost.reason()));
    }
    return lines.isEmpty() ? "" : "\n" + table;
  }

  private Map<List<?>, Line> lines() {
    Map<List<?>, Line> lines = new LinkedHashMap<>();
    for (JobRecord job : jobs) {
      String name = job.job().name();
      for (FaultCost cost : job.faults()) {
        // The reason for a lost driver names its epoch, and so tells one loss from another.
        Object identity =
            switch (cost.kind()) {
              case NODE -> cost.node();
              case DRIVER -> cost.reason();
              case RESTART, OUTPUT -> lines.size();
            };
        lines.merge(Arrays.asList(cost.kind(), identity), new Line(cost, name, 1), Line::plus);
      }
    }
    return lines;
  }

  private static String nameOf(FaultCost cost) {
    return switch (cost.kind()) {
      case NODE -> cost.node();
      case DRIVER -> "lost driver";
      case RESTART -> "restart";
      case OUTPUT -> "lost output";
    };
  }

  private static String brief(String reason) {
    String line = Objects.toString(reason, "").lines().findFirst().orElse("");
    return line.length() > MAX_REASON_CHARS ? line.substring(0, MAX_REASON_CHARS) + "..." : line;
  }

  static void put(ArrayNode json, JobRecord job) {
    for (FaultCost cost : job.faults()) {
      json.addObject()
          .put("kind", cost.kind().name().toLowerCase(Locale.ROOT))
          .put("node", cost.node())
          .put("reason", cost.reason())
          .put("seconds", cost.seconds())
          .put("repeated", cost.repeated())
          .put("repeated_maps", cost.repeatedMaps())
          .put("lost_task_seconds", cost.lostTaskSeconds())
          .put("kept_parts", cost.keptParts());
    }
  }
}
