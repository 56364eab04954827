package carpool.node.client;

import carpool.link.Digest;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Finds the outputs that cannot be fetched. It makes one call to each live holder, which answers
 * from its list of blobs and reads none. See journal/lost-outputs.md.
 */
public final class OutputAudit {
  /** Why no holder has confirmed a file, from the most certain loss to the least. */
  public enum Cause {
    /** Every holder has said that it has no intact copy. */
    DENIED,
    /** Some holder is down. */
    HOLDER_DOWN,
    /** A live holder gave no answer. Whoever asked may be the one that is cut off. */
    NO_ANSWER
  }

  /**
   * @param file the one whose loss is most certain
   * @param files how many of the output's files were not confirmed
   */
  public record Loss(StoredFile file, Cause cause, int files) {}

  private OutputAudit() {}

  /**
   * Blocks, but only until every file has one confirmation, so that a paused node delays nothing.
   *
   * @param patience for each answer
   * @return by the job's name
   */
  public static Map<String, Loss> findLosses(
      StoreClient store, Collection<JobRecord> complete, Set<Integer> live, Duration patience)
      throws InterruptedException {
    Set<StoredFile> unconfirmed = ConcurrentHashMap.newKeySet();
    Map<Integer, List<StoredFile>> byHolder = new HashMap<>();
    for (StoredFile file : complete.stream().flatMap(it -> blobsOf(it).stream()).toList()) {
      unconfirmed.add(file);
      file.holders().stream()
          .filter(live::contains)
          .forEach(node -> byHolder.computeIfAbsent(node, it -> new ArrayList<>()).add(file));
    }
    Set<Integer> answered = ConcurrentHashMap.newKeySet();
    var ended = new Semaphore(0);
    byHolder.forEach(
        (node, held) ->
            store
                .lacking(node, held.stream().map(StoredFile::digest).toList())
                .<Set<Digest>>thenApply(HashSet::new)
                .thenAccept(
                    lacking -> {
                      held.stream()
                          .filter(it -> !lacking.contains(it.digest()))
                          .forEach(unconfirmed::remove);
                      answered.add(node);
                    })
                .whenComplete((answer, failure) -> ended.release()));
    int pending = byHolder.size();
    while (pending > 0
        && !unconfirmed.isEmpty()
        && ended.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS)) {
      pending--;
    }
    // Copied first, so that a late answer cannot pass for a denial.
    return losses(complete, Set.copyOf(answered), unconfirmed, live);
  }

  /** Whether the output has a file whose holders are all down. It asks nobody. */
  public static boolean hasFileWithoutHolder(JobRecord complete, Set<Integer> live) {
    return blobsOf(complete).stream()
        .anyMatch(it -> it.holders().stream().noneMatch(live::contains));
  }

  private static Map<String, Loss> losses(
      Collection<JobRecord> complete,
      Set<Integer> answered,
      Set<StoredFile> unconfirmed,
      Set<Integer> live) {
    Map<String, Loss> losses = new TreeMap<>();
    for (JobRecord record : complete) {
      List<StoredFile> missing = blobsOf(record).stream().filter(unconfirmed::contains).toList();
      missing.stream()
          .map(file -> new Loss(file, causeOf(file, answered, live), missing.size()))
          .min(Comparator.comparing(Loss::cause))
          .ifPresent(loss -> losses.put(record.job().name(), loss));
    }
    return losses;
  }

  private static Cause causeOf(StoredFile file, Set<Integer> answered, Set<Integer> live) {
    if (answered.containsAll(file.holders())) {
      return Cause.DENIED;
    }
    return file.holders().stream().filter(live::contains).allMatch(answered::contains)
        ? Cause.HOLDER_DOWN
        : Cause.NO_ANSWER;
  }

  private static List<StoredFile> blobsOf(JobRecord record) {
    return record.output().files().stream().filter(file -> file.bytes() > 0).toList();
  }
}
