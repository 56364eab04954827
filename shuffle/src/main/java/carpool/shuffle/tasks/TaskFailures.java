package carpool.shuffle.tasks;

import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Counts each failed task against its node and its inputs, and fails the stage when {@link
 * RetryPolicy} or the stage's {@link Reruns} allow no other try.
 */
final class TaskFailures<R> {
  private static final String CRASH_ADVICE =
      ". If the nodes are sound, the job's code ends their executors: look in the executor's log"
          + " for a crash of native code, or for memory that it takes outside the heap";

  private final NodeTracker pod;
  private final Work<R> work;
  private final TaskSet<R> tasks;
  private final MemoryRetries memory;
  private final CrashIsolation crashes;
  private final Consumer<StageFailure> failStage;
  private final BiConsumer<Integer, StageFailure> failForMemory;
  private final RetryPolicy retries;

  TaskFailures(
      NodeTracker pod,
      Work<R> work,
      TaskSet<R> tasks,
      MemoryRetries memory,
      CrashIsolation crashes,
      Consumer<StageFailure> failStage,
      BiConsumer<Integer, StageFailure> failForMemory) {
    this.pod = pod;
    this.work = work;
    retries = new RetryPolicy(work.maxTries());
    this.tasks = tasks;
    this.memory = memory;
    this.crashes = crashes;
    this.failStage = failStage;
    this.failForMemory = failForMemory;
  }

  /** See {@link RetryPolicy#recordProgress}. */
  void recordProgress() {
    retries.recordProgress();
  }

  /** The task was ended for another job's sake. That counts against neither it nor its node. */
  void recordPreemption(Task<R> task) {
    crashes.recordLoss(task);
    requireRepeatable(task, "another task ended its executor");
    recordYield(task);
  }

  /** The task has given up its core. Its inputs keep all their tries. */
  void recordYield(Task<R> task) {
    for (int index : task.inputs()) {
      tasks.input(index).preemptions++;
      tasks.input(index).failedTasks++;
    }
  }

  /** Call it once the task has been withdrawn. */
  void record(Task<R> task, StageFailure failure) {
    boolean isCrash = failure.blame() == FailureKind.EXECUTOR;
    boolean isOwnersCrash = isCrash && crashes.belongsToAnother(task.node());
    if (isCrash) {
      crashes.recordLoss(task);
    }
    boolean isShortage = !isOwnersCrash && memory.isShortage(task, failure.blame());
    boolean isExcused = isCrash && !isShortage && memory.excusesExecutorLoss(task);
    if (RetryPolicy.isFatal(failure.blame())) {
      failStage.accept(failure);
    } else if (failure.blame() == FailureKind.DISK) {
      pod.executors().exclude(task.node(), failure.getMessage());
    } else if (isShortage) {
      memory.recordShortage(task);
    } else if (failure.blame() == FailureKind.NODE || isCrash && !isExcused) {
      pod.executors().recordFailure(task.node(), failure.getMessage());
    }
    // Any fault of the pool may strike after the task has written some of its rows.
    if (failure.blame() != FailureKind.JOB) {
      requireRepeatable(task, failure.getMessage());
    }
    for (int index : task.inputs()) {
      InputState<R> input = tasks.input(index);
      input.failedTasks += task.hasStarted() ? 1 : 0;
      boolean costsATry = !isExcused && !(isCrash && crashes.excusesLoss(index, input));
      input.failures += costsATry ? 1 : 0;
      if (isCrash && costsATry && !input.hasResult && RetryPolicy.hasUsedHalfItsTries(input)) {
        crashes.requestTurn(index);
      }
      input.runsAlone |= isShortage;
      recordCause(index, task, failure);
      if (!input.hasResult) {
        tasks.retryAtNextTick(index);
        giveUpIfHopeless(index, task.node(), failure, isShortage);
      }
    }
  }

  /** Notes what decides where the input is tried next. */
  private void recordCause(int index, Task<R> task, StageFailure failure) {
    InputState<R> input = tasks.input(index);
    if (failure.blame() == FailureKind.DISK) {
      input.recordFullNode(task.node());
    } else if (failure.blame() == FailureKind.JOB) {
      input.recordJobFailure(task);
      input.jobError = failure.getMessage();
      if (RetryPolicy.hasOneTryLeft(input) && !failure.isAboutAValue()) {
        memory.recordLastTry(index);
      }
    }
    if (!failure.isAboutAValue() && RetryPolicy.avoidsNodeAfter(input, failure.blame())) {
      input.disappointedBy(task.node(), pod.clock().nowMillis());
    }
  }

  private void giveUpIfHopeless(int index, int node, StageFailure failure, boolean isShortage) {
    boolean isInDoubt = failure.blame() == FailureKind.EXECUTOR && crashes.hasSharedACrash();
    Optional<StageFailure> tooLarge =
        isShortage
            ? memory.verdict(index, node, failure.getMessage(), isInDoubt)
            : Optional.empty();
    tooLarge.ifPresentOrElse(
        verdict -> failForMemory.accept(index, verdict),
        () ->
            outOfTries(index, node, failure)
                .map(last -> failure.missingFile().map(last::withMissingFile).orElse(last))
                .ifPresent(failStage));
  }

  private Optional<StageFailure> outOfTries(int index, int node, StageFailure failure) {
    InputState<R> input = tasks.input(index);
    String reason = failure.getMessage();
    return switch (retries.afterFailure(input, failure.blame(), node, pod.clock().nowMillis())) {
      case RETRY -> Optional.empty();
      case JOB_ERROR -> Optional.of(new StageFailure(FailureKind.FINAL, reason, failure.thrown()));
      case INPUT_GONE ->
          podFailure("the work on %s cannot go on: %s", work.describe(index), reason);
      case TOO_MANY_FAILURES ->
          podFailure(
              "%s failed %d times, last on %s: %s",
              work.describe(index),
              input.failures,
              pod.name(node),
              input.withJobError(
                  reason + (failure.blame() == FailureKind.EXECUTOR ? CRASH_ADVICE : "")));
    };
  }

  private static Optional<StageFailure> podFailure(String format, Object... values) {
    return Optional.of(new StageFailure(FailureKind.POD, format.formatted(values)));
  }

  /** Call once the task is withdrawn, for until then it may start at any moment. */
  void requireRepeatable(Task<R> task, String reason) {
    int maxTries = work.reruns() == Reruns.NEVER ? 1 : work.maxTries().orElse(Integer.MAX_VALUE);
    if (task.hasStarted()
        && task.inputs().stream().anyMatch(it -> tasks.input(it).failedTasks + 1 >= maxTries)) {
      failRatherThanRepeat(
          task.inputs().get(0), "on %s, %s".formatted(pod.name(task.node()), reason));
    }
  }

  void failRatherThanRepeat(int input, String reason) {
    String message = "the task for %s may have written its rows, so it was not run again: %s";
    failStage.accept(
        new StageFailure(FailureKind.FINAL, message.formatted(work.describe(input), reason)));
  }
}
