package carpool.metadata.journal;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.util.List;
import java.util.stream.Stream;

/**
 * What became of a job in one night of the {@link History}.
 *
 * @param all the records of that night, this one among them
 */
public record PastRun(Night night, JobRecord record, List<JobRecord> all) {
  static Stream<PastRun> allOf(Night night, List<JobRecord> records) {
    return records.stream().map(record -> new PastRun(night, record, records));
  }

  public String name() {
    return record.job().name();
  }

  /** As it was submitted. The record's own may be abridged. */
  public Job job() {
    return night.jobs().stream().filter(job -> job.name().equals(name())).findAny().orElseThrow();
  }

  /** False if it is unfinished, or ended before it began, as one does whose output still stood. */
  public boolean ran() {
    return record.state().finished() && record.startedAtMillis() > 0;
  }
}
