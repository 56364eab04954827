package carpool.dashboard;

import java.util.Collection;

/**
 * How far a job that runs, will run or has completed has come.
 *
 * @param needs the jobs that it must wait for
 * @param startedMillis null until it runs
 * @param effort how much work it is beside the others, or 0 if no driver says
 * @param progress from 0 to 1, which only a complete job reaches
 * @param precedent null if it has none
 */
record JobProgress(
    String name,
    Collection<String> needs,
    boolean isProgram,
    Long startedMillis,
    double effort,
    double progress,
    LastRun precedent) {
  /** Nothing but its end says that a job has no more to do. */
  static final double MAX_PROGRESS = 0.99;

  /**
   * What a program has yet to do is known only to itself. It is measured against its precedent, by
   * its stages and the clock alike. Without one, it is never taken to be past the middle.
   */
  static double ofProgram(double stagesDone, long ranMillis, LastRun precedent) {
    if (precedent == null) {
      return stagesDone / (2 * stagesDone + 2);
    }
    double byClock = Math.min(1, (double) ranMillis / Math.max(1, precedent.runMillis()));
    return precedent.stages() == 0
        ? byClock
        : (byClock + Math.min(1, stagesDone / precedent.stages())) / 2;
  }

  /**
   * The least time that it will still run for, however idle the pool, or 0 if that is not known. A
   * program that has outlasted its precedent is expected to do so by half as much again.
   */
  double leastMillisLeft(long nowMillis) {
    if (progress == 1) {
      return 0;
    }
    long usualMillis = precedent == null ? 0 : precedent.runMillis();
    long overrunMillis =
        isProgram && startedMillis != null ? nowMillis - startedMillis - usualMillis : 0;
    return Math.max(
        overrunMillis / 2.0, isProgram || !needs.isEmpty() ? (1 - progress) * usualMillis : 0);
  }
}
