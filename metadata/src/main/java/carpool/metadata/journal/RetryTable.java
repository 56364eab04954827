package carpool.metadata.journal;

import static carpool.metadata.journal.RetryTable.Action.JOINS;
import static carpool.metadata.journal.RetryTable.Action.KEEPS;
import static carpool.metadata.journal.RetryTable.Action.REFUSES;
import static carpool.metadata.journal.RetryTable.Action.RESUMES;
import static carpool.metadata.journal.RetryTable.Action.RUNS;

/**
 * What a submission does with a job, by what became of the job's earlier run. docs/retries.md has
 * the same table, and {@code RetryTableTest} compares the two.
 */
enum RetryTable {
  // spotless:off
  //                No option  Restartable  --redo   --done
  UNFINISHED(JOINS, JOINS, JOINS, JOINS, "Is still queued or running"),
  NOTHING_WRITTEN(RUNS, RUNS, RUNS, REFUSES, "Has neither written nor completed"),
  STOPPED_SCRIPT(RESUMES, RESUMES, RUNS, REFUSES, "Is an SQL script that stopped halfway"),
  STOPPED(REFUSES, RUNS, RUNS, REFUSES, "Wrote, and did not complete"),
  UNRECORDED(REFUSES, REFUSES, RUNS, KEEPS, "Was not complete in a backup that has been accepted"),
  COMPLETE(KEEPS, KEEPS, RUNS, KEEPS, "Is complete"),
  CHANGED(REFUSES, RUNS, RUNS, KEEPS, "Is complete, but has changed since"),
  ROWS_REPLACED(
      REFUSES,
      REFUSES,
      RUNS,
      KEEPS,
      "Is complete, but a job needs its rows, which may have been replaced"),
  WITHOUT_ID(REFUSES, RUNS, RUNS, KEEPS, "Is complete in a night that failed, and you give no id"),
  SUPERSEDED(
      REFUSES,
      RUNS,
      RUNS,
      KEEPS,
      "Is complete, but a later run has had its name, and it is in doubt"),
  FORGOTTEN(REFUSES, REFUSES, RUNS, REFUSES, "Is more than 1,000 runs old");

  // spotless:on

  enum Action {
    JOINS,
    RUNS,
    RESUMES,
    KEEPS,
    REFUSES
  }

  final Action unasked;

  /** For a program that {@link RetryRules} find safe to repeat. */
  final Action ifSafe;

  final Action ifRedo;
  final Action ifDone;
  final String description;

  RetryTable(Action unasked, Action ifSafe, Action ifRedo, Action ifDone, String description) {
    this.unasked = unasked;
    this.ifSafe = ifSafe;
    this.ifRedo = ifRedo;
    this.ifDone = ifDone;
    this.description = description;
  }

  /** Finds the job's row. */
  static RetryTable rowOf(SubmittedJob job, Submitted all) {
    var night = all.night();
    var earlier = job.earlier();
    var run = job.repeatedRun(night).orElse(null);
    if (job.joins()) {
      return UNFINISHED;
    }
    if (job.hasCompleted() && job.isRetry() && earlier.job().equals(job.job()) && !night.again()) {
      boolean isMissed = !job.replacedTables().isEmpty() && all.isNeededByAJobThatStarts(job);
      return isMissed ? ROWS_REPLACED : COMPLETE;
    }
    if (run == null) {
      boolean mayBeForgotten = !job.isRetry() || earlier.program().refused();
      if (mayBeForgotten && job.isBatchProgram() && all.ranLongAgo().contains(job.name())) {
        return FORGOTTEN;
      }
      return night.runId() == null && job.hasCompleted() ? WITHOUT_ID : NOTHING_WRITTEN;
    }
    if (!run.completed() && run.writes().mayBeIncomplete()) {
      return UNRECORDED;
    }
    if (!run.completed()) {
      // Without a run id, the next night's command could not be told from a retry.
      boolean mayResume = night.runId() != null && !night.again() && earlier.state().finished();
      return mayResume && job.progressOf(run) != null ? STOPPED_SCRIPT : STOPPED;
    }
    if (night.runId() == null) {
      return WITHOUT_ID;
    }
    return job.isRetry() && job.hasCompleted() ? CHANGED : SUPERSEDED;
  }
}
