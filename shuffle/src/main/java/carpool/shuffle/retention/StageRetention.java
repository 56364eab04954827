package carpool.shuffle.retention;

import carpool.link.Digest;
import carpool.shuffle.protocol.Eviction;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which stages' data is kept once no job uses it, and for how long. It only decides: the
 * driver and the nodes do the deleting. See journal/stage-cache.md.
 *
 * <p>A stage is deleted when its last job completes, unless a job that may be started again has
 * used it too. Any other unused stage stays until its time is up or its node needs the room. No
 * answer depends on these rules, because a stage's name rules out stale rows.
 *
 * <p>A pod's driver has one instance, and uses it on its loop. The static methods are the rules
 * that each node applies by itself, since it may need room while the pod has no driver.
 */
public final class StageRetention {
  /** Each stage has an open file on its nodes, and a record in ZooKeeper. */
  public static final int MAX_UNUSED_STAGES = 1000;

  private static final long NO_TIME_LIMIT = 0;

  private final long keepMillis;
  private final Set<Digest> wantedByALaterTry = new HashSet<>();
  private Set<String> ofFailedJobs = Set.of();
  private boolean mayExpire;

  /**
   * @param keepMillis for how long after its last use a stage is kept
   */
  public StageRetention(long keepMillis) {
    this.keepMillis = keepMillis;
  }

  /**
   * Records what the journal says of the pod's jobs.
   *
   * @param ofFailedJobs the names, in hex, of the data of the jobs that failed or were cancelled
   * @param isResuming whether a job of an earlier driver's may have stages left to find
   */
  public void recordJobs(Set<String> ofFailedJobs, boolean isResuming) {
    this.ofFailedJobs = ofFailedJobs;
    this.mayExpire = !isResuming;
  }

  /** What becomes of a stage's data when a job stops using the stage. */
  public enum Verdict {
    STILL_IN_USE,
    KEEP,
    /** Once the job's outcome is in the journal, and if it is then {@link #deletable}. */
    DELETE
  }

  /**
   * Records that one job has stopped using a stage.
   *
   * @param mayTryAgain whether a later try of that job could use the data
   * @param usersLeft how many jobs still use the stage
   */
  public Verdict release(Digest stage, boolean mayTryAgain, int usersLeft) {
    if (mayTryAgain) {
      wantedByALaterTry.add(stage);
    }
    if (usersLeft > 0) {
      return Verdict.STILL_IN_USE;
    }
    return wantedByALaterTry.remove(stage) ? Verdict.KEEP : Verdict.DELETE;
  }

  /** Those of the released stages that no running job uses, and that no failed job has used. */
  public List<Digest> deletable(List<Digest> released, Collection<Digest> inUse) {
    return released.stream()
        .filter(stage -> !inUse.contains(stage) && !ofFailedJobs.contains(stage.hex()))
        .toList();
  }

  /**
   * The time limit to give the nodes. There is none until all resumed jobs have found their stages.
   */
  public long keepMillis() {
    return mayExpire ? keepMillis : NO_TIME_LIMIT;
  }

  /** The order in which a node gives up its unused stages when it needs room: the oldest first. */
  public static List<Digest> evictionOrder(Map<Digest, Long> unusedSinceMillis) {
    return unusedSinceMillis.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * The unused stages that a node gives up even if it has room, in order, each with the reason.
   *
   * @param keepMillis what the driver's {@link #keepMillis()} said
   */
  public static Map<Digest, Eviction.Reason> dueForEviction(
      Map<Digest, Long> unusedSinceMillis, long keepMillis, long nowMillis) {
    Map<Digest, Eviction.Reason> due = new LinkedHashMap<>();
    for (Digest stage : evictionOrder(unusedSinceMillis)) {
      if (keepMillis > NO_TIME_LIMIT && nowMillis - unusedSinceMillis.get(stage) > keepMillis) {
        due.put(stage, Eviction.Reason.EXPIRED);
      } else if (unusedSinceMillis.size() - due.size() > MAX_UNUSED_STAGES) {
        due.put(stage, Eviction.Reason.MEMORY);
      }
    }
    return due;
  }
}
