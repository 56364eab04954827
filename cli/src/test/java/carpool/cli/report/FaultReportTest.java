package carpool.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.metrics.FaultCost;
import carpool.metadata.metrics.FaultCost.Kind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FaultReportTest {
  @Test
  void aFaultThatStruckTwoJobsHasOneLineWithTheLongerTimeAndAllTheWork() {
    JobRecord first = job("first", lostNode("n3", 12, 4), lostDriver(0), lostDriver(30));
    JobRecord second = job("second", lostNode("n3", 7, 5), lostDriver(2));

    assertThat(new FaultReport(List.of(first, second)).toText().strip().lines())
        .hasSize(3)
        .anyMatch(
            line -> line.matches("n3 +first and 1 more +12\\S* s +9 +20\\S* s +it was lost *"))
        .anyMatch(line -> line.matches("lost driver +first and 1 more .* 32 finished parts .*"));
  }

  @Test
  void aLostRackKeepsTheRecordSmallAndLosesNoCount() {
    FaultCost[] rack =
        IntStream.range(0, 150).mapToObj(n -> lostNode("n" + n, 9, 2)).toArray(FaultCost[]::new);

    List<FaultCost> kept = job("wide", rack).faults();

    assertThat(kept).hasSize(20);
    assertThat(kept.stream().mapToLong(FaultCost::repeated).sum()).isEqualTo(300);
  }

  @Test
  void aNightWithoutFaultsHasNoTable() {
    assertThat(new FaultReport(List.of(job("calm"))).toText()).isEmpty();
  }

  private static FaultCost lostNode(String name, double seconds, int repeated) {
    return new FaultCost(Kind.NODE, name, "it was lost", seconds, repeated, 0, 10, 0);
  }

  private static FaultCost lostDriver(int keptParts) {
    return new FaultCost(Kind.DRIVER, null, "driver 2 took over", 14, 0, 0, 0, keptParts);
  }

  private static JobRecord job(String name, FaultCost... faults) {
    return JobRecord.queued(new Job(name, Job.SQL, "SELECT 1"), "night")
        .withMoreFaults(List.of(faults));
  }
}
