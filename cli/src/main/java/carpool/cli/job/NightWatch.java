package carpool.cli.job;

import carpool.cli.host.Deadline;
import carpool.cli.host.LocalPool;
import carpool.cli.text.Progress;
import carpool.cli.text.Units;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.Night;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Waits for a submitted night and tells of each job as it ends. The night does not depend on it:
 * the pool carries on if the client goes away.
 */
public final class NightWatch {
  /** Far longer than ZooKeeper's or the driver's failover takes. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** Every look crosses the link that the jobs need, so a burst of changes gets a single one. */
  private static final long MIN_PAUSE_MILLIS = 100;

  private static final long MAX_PAUSE_MILLIS = 2000;

  private final LocalPool local;
  private final Pool pool;
  private final Night night;
  private final Progress progress;
  private final Set<Job> jobs;
  private final List<Job> unfinished;
  private final List<Job> complete = new ArrayList<>();
  private final OutputCheck outputs;
  private boolean outputsAreConfirmed;
  private int failed;
  private int cancelled;
  private Deadline driverDue = Deadline.after(PATIENCE);

  public NightWatch(LocalPool local, Pool pool, Night night, Progress progress) {
    this.local = local;
    this.pool = pool;
    this.night = night;
    this.progress = progress;
    this.outputs = new OutputCheck(pool, night, progress);
    this.jobs = Set.copyOf(night.jobs());
    this.unfinished = new ArrayList<>(night.jobs());
  }

  /**
   * Returns once every job is complete and its output can be fetched.
   *
   * @throws UserError when all have ended and some are not complete, if an output is lost, or if
   *     the pool stops, or has had no driver for minutes
   */
  public void await() throws InterruptedException {
    var watchdog = Executors.newSingleThreadScheduledExecutor();
    watchdog.scheduleWithFixedDelay(this::hangUpIfDown, 1, 1, TimeUnit.SECONDS);
    long startNanos = System.nanoTime();
    var changes = new Semaphore(0);
    try (var watch = pool.journal().watch(changes::release)) {
      while (!unfinished.isEmpty() || failed + cancelled == 0 && !outputsAreConfirmed) {
        requireHope();
        // The pause adds at most a tenth to a short night.
        long watchedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        Thread.sleep(Math.min(MIN_PAUSE_MILLIS, watchedMillis / 10));
        changes.tryAcquire(MAX_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        changes.drainPermits();
        try {
          look();
        } catch (UnavailableException noAnswer) {
          progress.update("waiting for ZooKeeper or the nodes");
        }
      }
    } finally {
      watchdog.shutdown();
    }
    requireAllComplete();
  }

  private void requireAllComplete() {
    if (failed > 0) {
      String others = cancelled > 0 ? ", and %d cancelled".formatted(cancelled) : "";
      throw new UserError("%d of %d jobs failed%s.".formatted(failed, jobs.size(), others));
    }
    if (cancelled > 0) {
      throw new UserError("%d of %d jobs cancelled.".formatted(cancelled, jobs.size()));
    }
  }

  /** A look that is under way would otherwise wait a minute for a ZooKeeper that has gone. */
  private void hangUpIfDown() {
    if (local.isDown()) {
      pool.close();
    }
  }

  private void requireHope() {
    if (local.isDown()) {
      throw abandoned("the pool went down");
    }
    if (driverDue.hasPassed()) {
      throw abandoned("the pool has had no driver for " + PATIENCE.toMinutes() + " minutes");
    }
  }

  private void look() throws InterruptedException {
    Map<String, JobRecord> records = stillOurs();
    if (unfinished.stream()
        .map(job -> records.get(job.name()))
        .anyMatch(record -> record != null && record.state() == State.COMPLETE)) {
      pool.witnesses().confirm();
    }
    recheck(records);
    outputs.announceRecomputations(records.values());
    List<String> running = new ArrayList<>();
    for (Job job : List.copyOf(unfinished)) {
      Optional<JobRecord> record = Optional.ofNullable(records.get(job.name()));
      switch (record.map(JobRecord::state).orElse(State.FAILED)) {
        case QUEUED -> {}
        case RUNNING -> running.add((job.name() + " " + record.get().progress()).strip());
        case COMPLETE -> {
          complete.add(job);
          end(job, "complete in " + Units.seconds(record.get().seconds()));
        }
        case CANCELLED -> {
          cancelled++;
          end(job, "cancelled: " + record.get().error());
        }
        case FAILED -> {
          failed++;
          end(
              job,
              "failed: "
                  + record
                      .map(JobRecord::error)
                      .orElse("another run replaced it, or a job that it needs."));
        }
      }
    }
    if (complete.size() == jobs.size() && outputs.confirm(records.values())) {
      outputsAreConfirmed = true;
    } else if (!pool.membership().drivenPods().isEmpty()) {
      driverDue = Deadline.after(PATIENCE);
      String idle = unfinished.isEmpty() ? "confirming the outputs" : "queued";
      progress.update(
          tally() + (running.isEmpty() ? idle : "running " + String.join(", ", running)));
    } else {
      progress.update(tally() + "waiting for a driver");
    }
  }

  /** By name. A job's text may be the same in another night, and yet what it needs be different. */
  private Map<String, JobRecord> stillOurs() {
    Map<String, JobRecord> ours = new HashMap<>();
    pool.journal().jobs().stream()
        .filter(
            record ->
                record.night().equals(night.id())
                    || jobs.contains(record.job())
                        && record.mayServe(night)
                        && hasOurTables(record))
        .forEach(record -> ours.put(record.job().name(), record));
    for (boolean shrank = true; shrank; ) {
      Set<String> names = Set.copyOf(ours.keySet());
      shrank = ours.values().removeIf(record -> !names.containsAll(record.job().needs().values()));
    }
    return ours;
  }

  /** Another night gets past this one with {@code --replace}, or while this client is cut off. */
  private boolean hasOurTables(JobRecord record) {
    return record.job().isProgram()
        || pool.journal()
            .night(record.night())
            .filter(later -> later.repeats(night) || night.repeats(later))
            .isPresent();
  }

  /** A night succeeds only if all its outputs are there together, whatever came in between. */
  private void recheck(Map<String, JobRecord> stillOurs) {
    for (Job job : List.copyOf(complete)) {
      if (!stillOurs.containsKey(job.name())) {
        complete.remove(job);
        failed++;
        progress.print(tally() + job.name() + " was complete, but another run has replaced it.");
      } else if (stillOurs.get(job.name()).state() != State.COMPLETE) {
        // Another night has submitted the same job, and `get` fails until that one completes.
        complete.remove(job);
        unfinished.add(job);
      }
    }
  }

  private void end(Job job, String outcome) {
    unfinished.remove(job);
    progress.print(tally() + job.name() + " " + outcome);
  }

  private String tally() {
    return "[" + (jobs.size() - unfinished.size()) + "/" + jobs.size() + "] ";
  }

  private UserError abandoned(String why) {
    return new UnavailableException(
        "%s, with %d of %d jobs unfinished. After `carpool up`, run this again with --run-id %s to resume them."
            .formatted(why, unfinished.size(), jobs.size(), night.effectiveRunId()),
        null);
  }
}
