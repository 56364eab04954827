package carpool.shuffle.tasks;

/**
 * Decides when a running task is so late that its inputs should run elsewhere too, and when such a
 * speculative copy must give its core back. It reads no clock and starts no task.
 */
final class SpeculationPolicy {
  /** How much longer than {@link StragglerDetector#allowedMillis} a task is waited for. */
  private static final long LATE_AFTER_MILLIS = 3_000;

  /** A replica that is so many times too slow is given up, even if no other task shows it late. */
  private static final int LONG_WAIT_FACTOR = 10;

  /** If none of more tasks than this has finished, they are all long, and none is copied. */
  private static final int MAX_TASKS_OF_A_SMALL_STAGE = 64;

  /**
   * A copy that must fetch its rows sends them a second time, which P6 does not allow for. So it
   * waits until even a task this slow would have finished.
   */
  private static final long SLOW_BYTES_PER_MILLI = 500;

  /** How long a speculative copy keeps a core that is wanted. It doubles each time. */
  private static final long FIRST_COPY_TURN_MILLIS = 30_000;

  enum Action {
    WAIT,
    /** The task runs on, but its inputs settle without it or are placed on other nodes. */
    STOP_WAITING,
    /** The task is still awaited, and is copied only where a core is free. */
    COPY_ON_FREE_CORES
  }

  /**
   * @param lagMillis how much longer than allowed it has run, if enough tasks have finished to tell
   * @param isReplica whether all its inputs already have a result from another node
   */
  record RunningTask(
      long bytes, long runningMillis, long lagMillis, boolean isAwaited, boolean isReplica) {}

  private SpeculationPolicy() {}

  /**
   * @param stageTasks how many of the stage's tasks are queued or running
   */
  static Action decide(RunningTask task, StragglerDetector stragglers, int stageTasks) {
    long roughlyAllowedMillis = stragglers.roughlyAllowedMillis(task.bytes);
    if (task.lagMillis > LATE_AFTER_MILLIS) {
      return Action.STOP_WAITING;
    } else if (stragglers.hasMedian() || task.runningMillis <= roughlyAllowedMillis) {
      return Action.WAIT;
    } else if (stragglers.hasMeasure()
        || task.isReplica && task.runningMillis > LONG_WAIT_FACTOR * roughlyAllowedMillis) {
      return Action.STOP_WAITING;
    }
    // No task has finished, so this one may be stuck, or all may be long.
    return task.isAwaited && stageTasks <= MAX_TASKS_OF_A_SMALL_STAGE
        ? Action.COPY_ON_FREE_CORES
        : Action.WAIT;
  }

  /** How many bytes of shuffled rows a copy may fetch, once the task has run this long. */
  static long maxFetchedBytes(long runningMillis) {
    return SLOW_BYTES_PER_MILLI * runningMillis;
  }

  static boolean mayCopy(InputState<?> input, long nowMillis) {
    return nowMillis >= input.nextCopyAtMillis;
  }

  /** The next copy waits until the task has run twice as long. */
  static void recordCopy(InputState<?> input, long runningMillis, long nowMillis) {
    input.nextCopyAtMillis = nowMillis + runningMillis;
  }

  /** Has a copy run so long that it must give its core to another stage that waits for it? */
  static boolean hasHadItsTurn(InputState<?> input, long runningMillis) {
    return runningMillis > turnMillis(input);
  }

  static void recordYield(InputState<?> input, long nowMillis) {
    input.nextCopyAtMillis = nowMillis + 2 * turnMillis(input);
    input.copiesYielded++;
  }

  private static long turnMillis(InputState<?> input) {
    return FIRST_COPY_TURN_MILLIS << Math.min(input.copiesYielded, 16);
  }
}
