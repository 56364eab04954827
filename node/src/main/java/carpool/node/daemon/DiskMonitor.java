package carpool.node.daemon;

import carpool.metadata.common.UserError;
import carpool.metadata.spec.DataFolder;
import carpool.node.checkup.DiskStatus;
import carpool.node.checkup.DiskStatus.State;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a node's data folders it uses. A folder is dropped when it fails or hangs, and
 * is taken back once it has worked for a while. The last one is never dropped, but is reported if
 * it is stuck. Time is counted in ticks, so that a pause of the whole process is held against no
 * disk. Thread-safe.
 */
final class DiskMonitor {
  static final long TICK_MILLIS = 2_000;
  static final int MAX_FAILURES_IN_A_ROW = 2;
  static final int MAX_SILENT_TICKS = 15;
  static final int FIRST_PROBATION_TICKS = 15;

  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
  private static final int PROBATION_FACTOR = 4;
  private static final long MAX_PROBATION_TICKS = TimeUnit.DAYS.toMillis(1) / TICK_MILLIS;
  private static final long STATUS_TIMEOUT_MILLIS = 5_000;

  interface Probe {
    /**
     * Returns the status of each file system of the folder, or throws if it cannot be used.
     *
     * @param isFirst whether this daemon has not tested it before
     */
    List<DiskStatus> test(DataFolder folder, boolean isFirst, boolean inUse) throws IOException;
  }

  /** The problem is null if the probe passed. */
  private record Result(List<DiskStatus> fileSystems, String problem) {}

  private static final class Health {
    final DataFolder folder;
    final Executor thread;
    CompletableFuture<Result> probe;
    boolean inUse;
    int silentTicks;

    /** Unlike the silent ticks, these also count while no other folder answers. */
    int unansweredTicks;

    int failuresInARow;
    long passesInARow;
    long probationTicks;

    Health(DataFolder folder, Executor thread) {
      this.thread = thread;
      this.folder = folder;
    }
  }

  private final Supplier<List<DataFolder>> listed;
  private final Probe probe;
  private final Function<DataFolder, Executor> threads;
  private final Map<DataFolder, Health> folders = new LinkedHashMap<>();

  /** The node's own folder, which the {@link DiskWatchdog} probes while there is no other. */
  private List<DataFolder> untested = List.of();

  /**
   * @param threads gives each folder a thread for its probes
   */
  DiskMonitor(
      Supplier<List<DataFolder>> listed, Probe probe, Function<DataFolder, Executor> threads) {
    this.threads = threads;
    this.listed = listed;
    this.probe = probe;
  }

  /** For a node whose only folder is its own, which it uses even if that is full or read-only. */
  synchronized List<DataFolder> useUntested() {
    followList();
    folders.values().forEach(health -> health.inUse = true);
    untested = inUse();
    return untested;
  }

  /**
   * Tests every folder once, and returns those that work.
   *
   * @throws UserError if none does
   */
  synchronized List<DataFolder> useThoseThatWork() {
    probeAll(MAX_SILENT_TICKS * TICK_MILLIS).join();
    for (Health health : folders.values()) {
      health.inUse = hasPassed(health);
      if (!health.inUse) {
        LOG.error("Starting without a data folder: {}", describe(health));
      }
    }
    if (inUse().isEmpty()) {
      throw new UserError(
          folders.values().stream()
              .map(this::describe)
              .collect(
                  Collectors.joining("; ", "none of the node's data folders can be used: ", "")));
    }
    return inUse();
  }

  /** Call it every {@link #TICK_MILLIS}. Returns the folders to use, and never waits for a disk. */
  synchronized List<DataFolder> tick() {
    followList();
    if (folders.size() > 1 || inUse().isEmpty() || !inUse().equals(untested)) {
      folders.values().forEach(health -> health.unansweredTicks++);
      // If all disks are slow at once, the machine is only overloaded.
      if (folders.values().stream().anyMatch(DiskMonitor::hasPassed)) {
        folders.values().forEach(this::count);
      }
      folders.values().forEach(this::judge);
      folders.values().forEach(this::startProbe);
    }
    return inUse();
  }

  /** A folder that has hung for two minutes, and is still in use because no other works. */
  synchronized Optional<DataFolder> stuckFolder() {
    return folders.values().stream()
        .filter(it -> it.inUse && it.unansweredTicks >= DiskWatchdog.MAX_SILENT_TICKS)
        .map(it -> it.folder)
        .findFirst();
  }

  /** Tests every folder afresh. */
  synchronized CompletableFuture<List<DiskStatus>> status() {
    CompletableFuture<Void> tested = probeAll(STATUS_TIMEOUT_MILLIS);
    // A tick may start further probes before the slowest of these has ended.
    Map<Health, CompletableFuture<Result>> probes = new LinkedHashMap<>();
    folders.values().forEach(health -> probes.put(health, health.probe));
    return tested.thenApply(
        done ->
            probes.keySet().stream().flatMap(it -> statusOf(it, probes.get(it)).stream()).toList());
  }

  private void followList() {
    List<DataFolder> current = listed.get();
    folders.keySet().retainAll(current);
    current.forEach(
        folder -> folders.computeIfAbsent(folder, it -> new Health(it, threads.apply(it))));
  }

  private CompletableFuture<Void> probeAll(long timeoutMillis) {
    followList();
    folders.values().forEach(this::startProbe);
    return CompletableFuture.allOf(
            folders.values().stream()
                .filter(health -> health.silentTicks * TICK_MILLIS < timeoutMillis)
                .map(health -> health.probe)
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS);
  }

  private void startProbe(Health health) {
    boolean isFirst = health.probe == null;
    boolean inUse = health.inUse;
    if (isFirst || health.probe.isDone()) {
      health.silentTicks = 0;
      health.unansweredTicks = 0;
      health.probe =
          CompletableFuture.supplyAsync(() -> test(health.folder, isFirst, inUse), health.thread);
    }
  }

  private Result test(DataFolder folder, boolean isFirst, boolean inUse) {
    try {
      return new Result(probe.test(folder, isFirst, inUse), null);
    } catch (IOException | RuntimeException e) {
      return new Result(List.of(), e instanceof UserError ? e.getMessage() : e.toString());
    }
  }

  private static boolean hasPassed(Health health) {
    return health.probe != null && health.probe.isDone() && health.probe.join().problem() == null;
  }

  private void count(Health health) {
    if (health.probe == null) {
      return;
    }
    if (!health.probe.isDone()) {
      health.passesInARow = ++health.silentTicks < MAX_SILENT_TICKS ? health.passesInARow : 0;
    } else if (health.probe.join().problem() != null) {
      health.failuresInARow++;
      health.passesInARow = 0;
    } else {
      health.failuresInARow = 0;
      health.passesInARow++;
    }
  }

  private void judge(Health health) {
    if (!health.inUse && health.passesInARow > health.probationTicks) {
      LOG.info("The data folder {} works, and will be used", health.folder.root());
      health.inUse = true;
    }
    boolean hasFailed =
        health.failuresInARow >= MAX_FAILURES_IN_A_ROW
            || health.silentTicks >= MAX_SILENT_TICKS && !health.probe.isDone();
    boolean hasAnother =
        folders.values().stream().anyMatch(it -> it.inUse && it != health && hasPassed(it));
    if (health.inUse && hasFailed && hasAnother) {
      LOG.error("Going on without a data folder: {}", describe(health));
      health.inUse = false;
      health.probationTicks =
          Math.max(
              FIRST_PROBATION_TICKS,
              Math.min(PROBATION_FACTOR * health.probationTicks, MAX_PROBATION_TICKS));
    }
  }

  synchronized List<DataFolder> inUse() {
    return folders.values().stream().filter(it -> it.inUse).map(it -> it.folder).toList();
  }

  private String describe(Health health) {
    return statusOf(health, health.probe).get(0).describe();
  }

  private synchronized List<DiskStatus> statusOf(Health health, CompletableFuture<Result> test) {
    String path = health.folder.root().toString();
    Result result = test.getNow(null);
    if (result == null) {
      return List.of(new DiskStatus(path, State.HUNG, health.inUse, 0, 0, "does not answer"));
    }
    if (result.problem() != null) {
      return List.of(new DiskStatus(path, State.FAILED, health.inUse, 0, 0, result.problem()));
    }
    if (health.inUse) {
      return result.fileSystems();
    }
    DiskStatus space = result.fileSystems().get(0);
    long seconds = (health.probationTicks + 1 - health.passesInARow) * TICK_MILLIS / 1000;
    String wait = "works, and will be used in about %,d s".formatted(seconds);
    return List.of(
        new DiskStatus(path, State.WAITING, false, space.freeBytes(), space.totalBytes(), wait));
  }
}
