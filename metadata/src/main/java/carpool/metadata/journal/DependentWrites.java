package carpool.metadata.journal;

import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.ProgramState.PendingKeep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A program that overwrites a table removes what a dependent program has appended to it. So a
 * program that has written runs again only if its dependents can then run again too.
 */
final class DependentWrites {
  private DependentWrites() {}

  /**
   * @param records the jobs' new records, which this may change
   * @throws carpool.metadata.common.UserError if nothing may be submitted
   */
  static void protect(List<SubmittedJob> jobs, Map<String, JobRecord> records) {
    // For each job, a program that needs it, however indirectly, and will not run again.
    Map<String, String> dependents = new HashMap<>();
    for (int i = jobs.size() - 1; i >= 0; i--) {
      SubmittedJob job = jobs.get(i);
      JobRecord record = records.get(job.name());
      String dependent = dependents.get(job.name());
      boolean couldUndoWrites =
          dependent != null
              && job.isBatchProgram()
              && !job.joins()
              && !record.state().finished()
              && record.program().pendingKeep() != PendingKeep.ANYWAY
              && job.lastRun()
                  .filter(
                      run -> !run.writes().isEmpty() || records.get(dependent).isRunningProgram())
                  .isPresent();
      if (couldUndoWrites) {
        if (!record.hasCompleted()) {
          throw RetryMessages.couldUndo(job.name(), records.get(dependent));
        }
        record = record.withProgram(record.program().withPendingKeep(PendingKeep.OR_REFUSE));
        records.put(job.name(), record);
      }
      String staying = keepsItsWrites(job, record) ? job.name() : dependent;
      if (staying != null) {
        job.job().needs().values().forEach(needed -> dependents.put(needed, staying));
      }
    }
  }

  private static boolean keepsItsWrites(SubmittedJob job, JobRecord record) {
    if (record.program().refused()) {
      return job.lastRun().filter(EarlierRun::completed).isPresent();
    }
    return record.state() == JobRecord.State.COMPLETE
        || record.program().pendingKeep() == PendingKeep.OR_REFUSE
        || record.program().pendingKeep() == PendingKeep.ANYWAY
        || record.isRunningProgram();
  }
}
