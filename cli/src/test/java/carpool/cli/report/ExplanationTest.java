package carpool.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.journal.Forecast;
import carpool.metadata.journal.PastRun;
import carpool.metadata.metrics.CostMetrics;
import carpool.metadata.metrics.StageReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExplanationTest {
  private static final Job PROGRAM = programFor("today");
  private static final Job QUERY = new Job("job", Job.SQL, "SELECT 1");

  @Test
  void aProgramThatNeverRanSaysWhatToDo() {
    var explanation = Explanation.of(List.of(PROGRAM), List.of(), Map.of());

    assertThat(explanation.isWhole()).isFalse();
    assertThat(explanation.toText()).contains("It has not run yet");
  }

  @Test
  void aProgramIsShownByItsLastRunEvenIfThatHadOtherArguments() {
    Job yesterday = programFor("yesterday");
    var explanation = Explanation.of(List.of(PROGRAM), List.of(), ranAs(yesterday));

    assertThat(explanation.isWhole()).isTrue();
    assertThat(explanation.toText()).contains("with other code", "scans by parcel", "r=3");
    assertThat(explanation.toJson()).contains("\"changed_since\" : true", "scans by parcel");
    assertThat(Explanation.of(List.of(PROGRAM), List.of(), ranAs(PROGRAM)).toText())
        .doesNotContain("with other code");
  }

  @Test
  void anEarlierRunDoesNotHideThatAQueryCannotBePlanned() {
    var broken = new Forecast("job", "its table is gone", List.of());
    var explanation = Explanation.of(List.of(QUERY), List.of(broken), ranAs(QUERY));

    assertThat(explanation.isWhole()).isFalse();
    assertThat(explanation.toText()).contains("its table is gone", "Its last run");
  }

  @Test
  void anOperatorThatIsLeftToSparkIsShownWithItsReason() {
    var forecast =
        new Forecast(
            "job",
            null,
            List.of(),
            List.of("k has a collation."),
            List.of(),
            List.of(),
            Forecast.Rules.NONE);
    var explanation = Explanation.of(List.of(QUERY), List.of(forecast), Map.of());

    assertThat(explanation.toText()).contains("k has a collation.\n");
    assertThat(explanation.toJson()).contains("\"fallbacks\"", "k has a collation.");
  }

  @Test
  void theRulesThatFiredOrFailedAreNamed() {
    var fired =
        List.of(
            new Forecast.Rule("Replies", false, true),
            new Forecast.Rule("Repeatable", true, true),
            new Forecast.Rule("SortInputs", false, false));
    var rules = new Forecast.Rules(fired, List.of("Warning: SplitJoins failed."));
    var forecast = new Forecast("job", null, List.of(), List.of(), List.of(), List.of(), rules);
    var explanation = Explanation.of(List.of(QUERY), List.of(forecast), Map.of());

    assertThat(explanation.toText())
        .contains(
            "optional: Replies*, SortInputs\n", "required: Repeatable*\n", "SplitJoins failed");
    assertThat(explanation.toJson()).contains("\"changes_bytes\" : true", "SplitJoins failed");
  }

  @Test
  void severalJobsAreAddedUp() {
    var shuffles = List.of(new Forecast.Shuffle("s", "scans", "grid", 3, null, 300, 100, false));
    List<Job> jobs = List.of(QUERY, new Job("other", Job.STREAM, ""));
    var forecasts = jobs.stream().map(job -> new Forecast(job.name(), null, shuffles)).toList();

    assertThat(Explanation.of(jobs, forecasts, Map.of()).toText())
        .contains("would shuffle 200 B, for 600 B uncoded");
  }

  private static Map<String, PastRun> ranAs(Job job) {
    var stage = new StageReport("id", "scans by parcel", 3, null, 1, CostMetrics.NONE, 1, null);
    JobRecord record =
        JobRecord.queued(job, "night")
            .withState(JobRecord.State.COMPLETE)
            .withOutput(new Output("", List.of()))
            .withStages(List.of(stage));
    var night = new Night("night", List.of(job), 0, true, false, 0);
    return Map.of(job.name(), new PastRun(night, record, List.of(record)));
  }

  private static Job programFor(String day) {
    return new ApplicationSpec(ApplicationSpec.Form.PYTHON, "job.py", List.of(day), "python3", "/")
        .toJob("job", Map.of());
  }
}
