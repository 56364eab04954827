package carpool.shuffle.tasks;

import carpool.shuffle.health.StageFailure.FailureKind;
import java.util.OptionalInt;

/**
 * Decides whether and when one stage's inputs are tried again. It reads no clock and starts no
 * task. Where a retry runs is up to {@link TaskPlacement}.
 */
final class RetryPolicy {
  private static final int MAX_JOB_FAILURES = 3;
  private static final int MAX_FAILURES = 16;
  private static final long FIRST_BACKOFF_MILLIS = 125;
  private static final long MAX_BACKOFF_MILLIS = 8_000;

  /** How long an input may wait while no node can run it, unless they have all gone down. */
  private static final long MAX_STRANDED_MILLIS = 90_000;

  /**
   * After this many, an input's task keeps its core and its executor, or a long one might never
   * finish.
   */
  private static final int MAX_PREEMPTIONS = 2;

  /** Whether an input is tried again, or else why its stage fails. */
  enum Verdict {
    RETRY,
    /** The job's own code keeps throwing. */
    JOB_ERROR,
    /** No holder has given a file that the stage reads, for a long time. */
    INPUT_GONE,
    TOO_MANY_FAILURES
  }

  private final MissingInputTimeout missingInput = new MissingInputTimeout();
  private final int maxJobFailures;

  /**
   * @param maxTries see {@link Work#maxTries}
   */
  RetryPolicy(OptionalInt maxTries) {
    maxJobFailures = Math.min(maxTries.orElse(MAX_JOB_FAILURES), MAX_FAILURES);
  }

  /** Judges an input that has no result, once its failure on the node has been counted. */
  Verdict afterFailure(InputState<?> input, FailureKind blame, int node, long nowMillis) {
    if (blame == FailureKind.JOB && input.jobFailures >= maxJobFailures) {
      return Verdict.JOB_ERROR;
    } else if (blame == FailureKind.GONE && missingInput.recordFailure(node, nowMillis)) {
      return Verdict.INPUT_GONE;
    }
    return input.failures >= MAX_FAILURES ? Verdict.TOO_MANY_FAILURES : Verdict.RETRY;
  }

  /**
   * A task has finished, or the stage starts afresh, so the wait for missing files starts again.
   */
  void recordProgress() {
    missingInput.reset();
  }

  /** Does such a failure of one task fail its stage at once? */
  static boolean isFatal(FailureKind blame) {
    return blame == FailureKind.FINAL
        || blame == FailureKind.POD
        || blame == FailureKind.IRREPRODUCIBLE;
  }

  static boolean hasUsedHalfItsTries(InputState<?> input) {
    return input.failures >= MAX_FAILURES / 2;
  }

  static boolean hasOneTryLeft(InputState<?> input) {
    return input.jobFailures == MAX_JOB_FAILURES - 1;
  }

  /** Should other nodes be preferred? A damaged input is first fetched again to the same node. */
  static boolean avoidsNodeAfter(InputState<?> input, FailureKind blame) {
    return blame != FailureKind.INPUT || input.failures > MAX_FAILURES / 4;
  }

  /**
   * A node that has failed the input gets time to recover, or a brief fault would use up every try.
   */
  static boolean mayTry(InputState<?> input, int node, long nowMillis) {
    long backoffMillis =
        Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(input.failures, 16));
    return input.trusts(node)
        || input.failures == 0
        || nowMillis >= input.disappointedAtMillis + backoffMillis;
  }

  static boolean hasWaitedTooLongForANode(InputState<?> input, long nowMillis) {
    return input.strandedSinceMillis != null
        && (nowMillis - input.strandedSinceMillis > MAX_STRANDED_MILLIS
            || input.holdersDownSinceMillis != null
                && nowMillis - input.holdersDownSinceMillis > MissingInputTimeout.MAX_MILLIS);
  }

  static boolean mayBePreempted(InputState<?> input) {
    return input.preemptions < MAX_PREEMPTIONS;
  }

  /**
   * A node that is only suspected may come back, and finish a running task that has side effects.
   */
  static boolean waitsForSilentNode(Reruns reruns, long nodeSeenAtMillis, long nowMillis) {
    return reruns != Reruns.FREELY && nowMillis - nodeSeenAtMillis < Reruns.LOST_AFTER_MILLIS;
  }
}
