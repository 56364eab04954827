package carpool.pool.jobs;

import carpool.pool.JobRecord;
import carpool.pool.jobs.ProgramState.Origin;

/**
 * What a note of success changes in a program's record, so that the note can be taken back.
 *
 * @param night the record's night at the time
 */
public record RetryState(String night, Origin origin) {
  /** The record as it was before the note. One that has been submitted again is left alone. */
  public JobRecord restore(JobRecord record) {
    if (!record.night().equals(night)) {
      return record;
    }
    // The program of a detached night has gone on reading since.
    Origin now = record.program().origin();
    OutsideInputs inputs = now == null ? origin.inputs() : now.inputs();
    return record.withProgram(record.program().withOrigin(origin).withInputs(inputs));
  }
}
