package carpool.dashboard;

import static carpool.dashboard.Samples.MINUTE;
import static carpool.dashboard.Samples.START;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.journal.PastRun;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NightRecordsTest {
  private static final long NOW = START + 60 * MINUTE;
  private static final JobRecord RUNNING = started(sql("running"), 0);

  @Test
  void jobsThatEndedShortOrNeededNoRunDoNotFlatterThePace() {
    var drivers =
        new DriverView(Map.of(), Map.of(), Map.of("running", 0.5), Map.of(), List.of(), List.of());
    JobRecord unchanged = JobRecord.queued(sql("unchanged"), "id").withState(State.COMPLETE);
    NightRecords night =
        night(
            0,
            RUNNING,
            unchanged,
            ran("failed", 0, 1).withState(State.FAILED),
            ran("cancelled", 0, 1).withState(State.CANCELLED));

    assertThat(night.outlook(drivers, NOW).progress()).isEqualTo(0.5);
  }

  @Test
  void aProgramShowsAPercentageOnlyIfThereIsARunToCompareWith() {
    var drivers =
        new DriverView(Map.of(), Map.of(), Map.of(), Map.of("program", 1.0), List.of(), List.of());
    NightRecords first = night(0, started(program(ApplicationSpec.Form.PYTHON), 0));
    var again =
        new NightRecords(
            first.night(), first.jobs(), Map.of("program", new LastRun(60 * MINUTE, 1, 4)));

    assertThat(first.views(drivers, NOW).get(0).progress()).isNull();
    assertThat(again.views(drivers, NOW).get(0).progress()).isEqualTo((1 + 0.25) / 2);
  }

  @Test
  void aWaitingJobSaysWhatItStillNeeds() {
    Job needy = sql("needy").withNeeds(Map.of("a", "running", "b", "done"));
    NightRecords night = night(0, JobRecord.queued(needy, "id"), RUNNING, ran("done", 0, 1));

    assertThat(night.views(DriverView.UNKNOWN, NOW).get(0).remark()).isEqualTo("needs running");
  }

  @Test
  void jobsThatRanSideBySideDivideTheirTime() {
    List<JobRecord> all = List.of(ran("long", 10, 50), ran("short", 20, 30));

    assertThat(all)
        .map(job -> LastRun.of(new PastRun(Samples.night(0), job, all)))
        .containsExactly(
            new LastRun(40 * MINUTE, 35 * MINUTE, 0), new LastRun(10 * MINUTE, 5 * MINUTE, 0));
  }

  @Test
  void aQueryOrANotebookDoesNotHideTheNight() {
    NightRecords query = night(0, RUNNING);
    NightRecords notebook = night(0, started(program(ApplicationSpec.Form.CONNECT), 0));
    NightRecords due = night(NOW, RUNNING);
    NightRecords large = night(0, RUNNING, ran("other", 0, 1));
    NightRecords endedLast = night(0, ran("night", 0, 50));

    assertThat(NightSelector.choose(List.of(query, large, due))).contains(due);
    assertThat(NightSelector.choose(List.of(query, large, endedLast))).contains(large);
    assertThat(NightSelector.choose(List.of(notebook, endedLast, night(0, ran("query", 20, 21)))))
        .contains(endedLast);
  }

  private static NightRecords night(long deadlineMillis, JobRecord... jobs) {
    return new NightRecords(Samples.night(deadlineMillis), List.of(jobs), Map.of());
  }

  private static Job sql(String name) {
    return new Job(name, Job.SQL, "");
  }

  private static Job program(ApplicationSpec.Form form) {
    return new ApplicationSpec(form, "main", List.of(), "python3", "/").toJob("program", Map.of());
  }

  private static JobRecord started(Job job, long minute) {
    return JobRecord.queued(job, "id")
        .withState(State.RUNNING)
        .withStartedAtMillis(START + minute * MINUTE);
  }

  private static JobRecord ran(String name, long fromMinute, long toMinute) {
    return started(sql(name), fromMinute).withState(State.COMPLETE).withSeconds(toMinute * 60);
  }
}
