package carpool.metadata.journal;

import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Cancels the {@link Night#attended attended} nights whose client has died without doing so, as
 * when its machine was lost. A job goes on while any night that shares its run is wanted. For one
 * thread at a time.
 */
public final class AbandonedNights {
  /** A client that has only lost its session, as when ZooKeeper fails over, is back by then. */
  static final long GRACE_MILLIS = 30_000;

  /** After a longer gap between two looks, ZooKeeper may have been away from the clients too. */
  private static final long MAX_GAP_MILLIS = 10_000;

  private final Journal journal;
  private final Map<String, Night> nights = new HashMap<>();
  private final Map<String, Long> unclaimedSinceMillis = new HashMap<>();
  private long lastLookMillis;

  public AbandonedNights(Journal journal) {
    this.journal = journal;
  }

  /** Blocks. Call it every few seconds, with the unfinished jobs and a monotonic time. */
  public void look(List<JobRecord> open, long nowMillis) {
    if (nowMillis - lastLookMillis > MAX_GAP_MILLIS) {
      unclaimedSinceMillis.clear();
    }
    lastLookMillis = nowMillis;
    List<String> ids = open.stream().map(JobRecord::night).distinct().toList();
    nights.keySet().retainAll(ids);
    ids.forEach(id -> nights.computeIfAbsent(id, any -> journal.night(id).orElse(null)));
    List<Night> attended = nights.values().stream().filter(Night::attended).toList();
    List<String> claimed = attended.isEmpty() ? List.of() : journal.claimedNames();
    Set<String> wanted =
        open.stream()
            .filter(job -> attended.stream().anyMatch(it -> it.id().equals(job.night())))
            .filter(
                job ->
                    Journal.sharersOf(job).stream().anyMatch(id -> journal.isWanted(id, claimed)))
            .map(JobRecord::night)
            .collect(Collectors.toSet());
    unclaimedSinceMillis.keySet().removeIf(id -> wanted.contains(id) || !ids.contains(id));
    for (Night night : attended) {
      if (!wanted.contains(night.id())
          && nowMillis - unclaimedSinceMillis.computeIfAbsent(night.id(), any -> nowMillis)
              >= GRACE_MILLIS) {
        journal.abandon(night);
      }
    }
  }
}
