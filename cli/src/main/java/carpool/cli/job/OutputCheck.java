package carpool.cli.job;

import carpool.cli.host.Deadline;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Recomputation;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Confirms that the outputs of a night's complete jobs can still be fetched, before the night is
 * reported as a success. A lost output is made again where that gives the same bytes. See
 * journal/lost-outputs.md.
 */
final class OutputCheck {
  /** Long enough for a node to restart. */
  private static final Duration WAIT_FOR_HOLDERS = Duration.ofMinutes(1);

  private static final long ANSWER_SECONDS = 10;
  private static final int MAX_RECOMPUTATIONS = 3;

  private final Pool pool;
  private final Night night;
  private final Progress progress;
  private final Map<String, Integer> recomputations = new HashMap<>();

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
    Set<Integer> live = pool.membership().live();
    Answers answers =
        askHolders(complete.stream().flatMap(it -> blobsOf(it).stream()).toList(), live);
    boolean areAllThere = true;
    for (JobRecord record : complete) {
      Optional<StoredFile> missing =
          blobsOf(record).stream().filter(file -> answers.unconfirmed.contains(file)).findFirst();
      areAllThere &= missing.isEmpty();
      if (missing.isEmpty() || record.recomputation().isUnderWay()) {
        deadlines.remove(record.job().name());
      } else {
        recover(record, missing.get(), answers);
      }
    }
    return areAllThere;
  }

  /**
   * @param silent the live nodes that gave no answer. This client may be the one that is cut off.
   */
  private record Answers(Set<StoredFile> unconfirmed, Set<Integer> silent) {}

  /** Returns as soon as every file is confirmed, so that one paused node does not delay a night. */
  private Answers askHolders(List<StoredFile> files, Set<Integer> live)
      throws InterruptedException {
    Map<Integer, List<StoredFile>> byHolder = new HashMap<>();
    Set<StoredFile> unconfirmed = ConcurrentHashMap.newKeySet();
    for (StoredFile file : files) {
      unconfirmed.add(file);
      file.holders().stream()
          .filter(live::contains)
          .forEach(node -> byHolder.computeIfAbsent(node, it -> new ArrayList<>()).add(file));
    }
    Set<Integer> silent = ConcurrentHashMap.newKeySet();
    silent.addAll(byHolder.keySet());
    var ended = new Semaphore(0);
    try (var calls = pool.newCalls(null)) {
      var store = new StoreClient(calls);
      byHolder.forEach(
          (node, held) ->
              store
                  .lacking(node, held.stream().map(StoredFile::digest).toList())
                  .thenAccept(
                      lacking -> {
                        held.stream()
                            .filter(it -> !lacking.contains(it.digest()))
                            .forEach(unconfirmed::remove);
                        silent.remove(node);
                      })
                  .whenComplete((answer, failure) -> ended.release()));
      int pending = byHolder.size();
      while (pending > 0
          && !unconfirmed.isEmpty()
          && ended.tryAcquire(ANSWER_SECONDS, TimeUnit.SECONDS)) {
        pending--;
      }
    }
    return new Answers(unconfirmed, silent);
  }

  private void recover(JobRecord record, StoredFile file, Answers answers) {
    String name = record.job().name();
    Optional<String> obstacle =
        file.holders().stream().anyMatch(answers.silent::contains)
            ? Optional.of("they may still have it, but do not answer this machine")
            : recomputations.getOrDefault(name, 0) >= MAX_RECOMPUTATIONS
                ? Optional.of("making it again has failed: see `carpool logs " + name + "`")
                : Recomputation.obstacle(pool, record);
    String loss = Recomputation.describeLoss(pool.spec(), file);
    if (obstacle.isEmpty()) {
      recomputations.merge(name, 1, Integer::sum);
      progress.print("The output of %s is being made again: %s.".formatted(name, loss));
      pool.journal().recompute(record);
      pool.journal().logs().append(name, "its output is being made again: " + loss);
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

  private static List<StoredFile> blobsOf(JobRecord record) {
    return record.output().files().stream().filter(file -> file.bytes() > 0).toList();
  }
}
