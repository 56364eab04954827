package carpool.cli.report;

import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.History;
import carpool.metadata.journal.Recomputation;
import carpool.metadata.metrics.CostMetrics;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;

/** One line for each of the nights in the history. */
public record PastNights(List<Entry> nights) {
  private static final int SHORT_ID_CHARS = 8;
  static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm").withZone(ZoneId.systemDefault());

  /** A night and its jobs. */
  public record Entry(Night night, List<JobRecord> jobs) {
    /** From its submission to the end of its last job that has ended. */
    public double seconds() {
      return jobs.stream().mapToDouble(JobRecord::seconds).max().orElse(0);
    }

    /** By how much its jobs ended after the deadline, or 0. */
    public double secondsLate() {
      double allowed = (night.deadlineMillis() - night.submittedAtMillis()) / 1000.0;
      return night.deadlineMillis() == 0 ? 0 : Math.max(0, seconds() - allowed);
    }

    private long count(State state) {
      return jobs.stream().filter(job -> job.state() == state).count();
    }

    private String state() {
      if (jobs.stream().anyMatch(job -> !job.state().finished())) {
        return jobs.stream().anyMatch(JobRecord::takenOver) ? "taken over" : "running";
      }
      if (count(State.FAILED) > 0) {
        return "failed";
      }
      if (count(State.CANCELLED) > 0) {
        return "cancelled";
      }
      if (jobs.stream().anyMatch(job -> job.recomputation() == Recomputation.LOST)) {
        return "failed";
      }
      if (!jobs.stream().allMatch(JobRecord::hasSucceeded)) {
        return "running"; // An output is missing, and may yet come back or be made again.
      }
      return !hasEveryJob() ? "unknown" : secondsLate() > 0 ? "late" : "complete";
    }

    private boolean hasEveryJob() {
      return jobs.size() == night.jobs().size();
    }

    private CostMetrics total() {
      return new NightReport(jobs).total();
    }
  }

  public static PastNights of(History history, int most) {
    return new PastNights(
        history.nights(most).stream()
            .map(night -> new Entry(night, history.jobsOf(night)))
            .filter(entry -> entry.hasEveryJob() || history.keeps(entry.night()))
            .toList());
  }

  public String toText() {
    var table =
        new TextTable(
            "ID",
            "NAME",
            "SUBMITTED",
            "DEADLINE",
            "STATE",
            ">COMPLETE",
            ">TIME",
            ">SHUFFLED",
            ">GAIN");
    for (Entry entry : nights) {
      Night night = entry.night();
      CostMetrics total = entry.total();
      table.row(
          night.id().substring(0, Math.min(SHORT_ID_CHARS, night.id().length())),
          night.shownName(),
          TIME.format(Instant.ofEpochMilli(night.submittedAtMillis())),
          night.deadlineMillis() == 0
              ? "-"
              : TIME.format(Instant.ofEpochMilli(night.deadlineMillis())),
          entry.state(),
          entry.count(State.COMPLETE) + "/" + night.jobs().size(),
          Units.seconds(entry.seconds()),
          Units.bytes(total.shuffleBytes()),
          Units.gain(total.uncodedShuffleBytes(), total.shuffleBytes()));
    }
    return table.toString();
  }

  public String toJson() {
    ObjectNode root = Json.MAPPER.createObjectNode();
    ArrayNode list = root.putArray("nights");
    for (Entry entry : nights) {
      Night night = entry.night();
      list.addObject()
          .put("id", night.id())
          .put("name", night.name())
          .put("run_id", night.effectiveRunId())
          .put("submitter", night.submitter())
          .put("submitted", instant(night.submittedAtMillis()))
          .put("deadline", night.deadlineMillis() == 0 ? null : instant(night.deadlineMillis()))
          .put("state", entry.state())
          .put("jobs", night.jobs().size())
          .put("complete", entry.count(State.COMPLETE))
          .put("failed", entry.count(State.FAILED))
          .put("cancelled", entry.count(State.CANCELLED))
          .put("seconds", entry.seconds())
          .put("shuffle_bytes", entry.total().shuffleBytes())
          .put("uncoded_shuffle_bytes", entry.total().uncodedShuffleBytes());
    }
    return Json.pretty(root) + "\n";
  }

  private static String instant(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }
}
