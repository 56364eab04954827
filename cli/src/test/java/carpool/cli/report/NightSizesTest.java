package carpool.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import carpool.metadata.metrics.CostMetrics;
import carpool.metadata.metrics.StageReport;
import carpool.metadata.metrics.StageSize;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NightSizesTest {
  private static final StageSize SIZE = new StageSize(List.of(), List.of(), 100, 1, 1, 1);

  @Test
  void aStageThatAQueryGaveUpIsLeftOut() {
    assertThat(sizesOf(stage("given-up", null), stage("shuffled", SIZE), stage("writer-1", SIZE)))
        .contains("id = \"shuffled\", bytes = 100")
        .doesNotContain("given-up");
  }

  @Test
  void aJobWhoseLastStageDidNotRunIsRefused() {
    assertThatThrownBy(() -> sizesOf(stage("shuffled", SIZE), stage("writer-1", null)))
        .hasMessageContaining("did not run to its end");
  }

  private static StageReport stage(String id, StageSize size) {
    return new StageReport(id, id, 1, null, 1, CostMetrics.NONE, 1, size);
  }

  private static String sizesOf(StageReport... stages) {
    JobRecord job =
        JobRecord.queued(new Job("leaks", Job.SQL, "SELECT 1"), "night")
            .withState(JobRecord.State.RUNNING)
            .withOutput(new Output("fingerprint", List.of(), "{}", Map.of(), null))
            .withState(JobRecord.State.COMPLETE)
            .withStages(List.of(stages));
    return new NightSizes(List.of(), List.of(job)).toToml();
  }
}
