package carpool.cli.job;

import carpool.cli.host.Deadline;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Recomputation;
import carpool.node.client.OutputAudit;
import carpool.node.store.StoreClient;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Confirms that the outputs of a night's complete jobs can still be fetched, before the night is
 * reported as a success. A lost output is made again where that gives the same bytes. See
 * journal/lost-outputs.md.
 */
final class OutputCheck {
  /** Long enough for a node to restart. */
  private static final Duration WAIT_FOR_HOLDERS = Duration.ofMinutes(1);

  private static final Duration WAIT_FOR_AN_ANSWER = Duration.ofSeconds(10);
  private static final int MAX_RECOMPUTATIONS = 3;

  private final Pool pool;
  private final Night night;
  private final Progress progress;
  private final Map<String, Integer> recomputations = new HashMap<>();

  private final Set<String> announced = new HashSet<>();

  /** When to give up on each output that is missing and is not being made again. */
  private final Map<String, Deadline> deadlines = new HashMap<>();

  OutputCheck(Pool pool, Night night, Progress progress) {
    this.pool = pool;
    this.night = night;
    this.progress = progress;
  }

  /**
   * Returns whether some node has confirmed each file. If not, call it again with newer records.
   *
   * @throws UserError if an output has stayed out of reach and cannot be made again
   */
  boolean confirm(Collection<JobRecord> complete) throws InterruptedException {
    Map<String, OutputAudit.Loss> losses;
    try (var calls = pool.newCalls(null)) {
      losses =
          OutputAudit.findLosses(
              new StoreClient(calls), complete, pool.membership().live(), WAIT_FOR_AN_ANSWER);
    }
    for (JobRecord record : complete) {
      OutputAudit.Loss loss = losses.get(record.job().name());
      if (loss == null && record.missingOutput() != null) {
        pool.journal().noteMissingOutput(record, null);
      }
      if (loss == null || record.recomputation().isUnderWay()) {
        deadlines.remove(record.job().name());
      } else {
        recover(record, loss);
      }
    }
    return losses.isEmpty();
  }

  /** Tells of each output that is being made again, once, whoever has found it lost. */
  void announceRecomputations(Collection<JobRecord> records) {
    for (JobRecord record : records) {
      if (record.recomputation().isUnderWay()) {
        announce(record.job().name(), record.missingOutput());
      }
    }
  }

  private void announce(String job, String lossOrNull) {
    if (announced.add(job)) {
      String why = lossOrNull == null ? "" : ": " + lossOrNull;
      progress.print("The output of %s is being made again%s.".formatted(job, why));
    }
  }

  private void recover(JobRecord record, OutputAudit.Loss found) {
    String name = record.job().name();
    Optional<String> obstacle =
        found.cause() == OutputAudit.Cause.NO_ANSWER
            ? Optional.of("they may still have it, but do not answer this machine")
            : recomputations.getOrDefault(name, 0) >= MAX_RECOMPUTATIONS
                ? Optional.of("making it again has failed: see `carpool logs " + name + "`")
                : Recomputation.obstacle(pool, record);
    String loss = Recomputation.describeLoss(pool.spec(), found.file());
    if (obstacle.isEmpty()) {
      announce(name, loss);
      if (pool.journal().recompute(record)) {
        recomputations.merge(name, 1, Integer::sum);
        pool.journal().logs().append(name, "its output is being made again: " + loss);
      }
    } else if (deadlines
        .computeIfAbsent(name, it -> Deadline.after(WAIT_FOR_HOLDERS))
        .hasPassed()) {
      String reason = "%s, and %s".formatted(loss, obstacle.get());
      pool.journal().noteLostOutput(record, reason);
      throw new UserError(
          "every job has completed, but the output of %s is lost: %s. Bring a node back with `carpool up` if you can, and retry the night with --run-id %s."
              .formatted(name, reason, night.effectiveRunId()));
    }
  }
}
