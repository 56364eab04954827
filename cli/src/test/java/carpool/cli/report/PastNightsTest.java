package carpool.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import java.util.List;
import org.junit.jupiter.api.Test;

class PastNightsTest {
  @Test
  void aNightWhoseJobsAreNotFoundIsNotComplete() {
    var night = new Night("n", List.of(new Job("j", Job.SQL, "")), 0, true, false, 0);

    var listing = new PastNights(List.of(new PastNights.Entry(night, List.of())));

    assertThat(listing.toText()).contains("unknown").doesNotContain("complete");
  }
}
