package carpool.node.daemon;

import carpool.metadata.journal.CrashMarkers;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.process.Child;
import carpool.node.process.ExitStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands in the pod's election, and runs the driver while it leads. Two drivers may overlap for a
 * moment: the journal's epoch, not this class, keeps the older from writing. It owns no thread and
 * no clock.
 */
final class DriverSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(DriverSupervisor.class);

  static final int MAX_FAILURES = 3;

  /** After resigning: long enough for another node to take over. */
  static final long REST_MILLIS = 5_000;

  /** A driver that lasts this long clears the count of failures. */
  private static final long STEADY_MILLIS = 60_000;

  private static final long DELAY_A_RANK_MILLIS = 700;

  /** Hears of a driver's death that may be a job's doing. It must not block. */
  interface Coroner {
    /**
     * @param strikes as {@link CrashMarkers} counts them
     */
    void report(long pid, int strikes);
  }

  private final Election candidacy;
  private final BooleanSupplier takesWork;
  private final Coroner coroner;
  private final Child.Launcher launcher;
  private boolean standing;
  private long waitMillis;
  private long term = Election.NONE;
  private int failures;
  private Child child;

  /**
   * @param takesWork false while the node is draining. It then starts no driver. It must not block.
   */
  DriverSupervisor(
      Election candidacy,
      long delayMillis,
      BooleanSupplier takesWork,
      Child.Launcher launcher,
      Coroner coroner) {
    this.takesWork = takesWork;
    this.coroner = coroner;
    this.candidacy = candidacy;
    this.waitMillis = delayMillis;
    this.launcher = launcher;
  }

  /**
   * The first to stand wins, so a node waits a little for each better kind of node in its pod: one
   * with more cores, or as many and no ZooKeeper member to lose along with the driver.
   */
  static long delayMillis(PoolSpec pool, NodeSpec self) {
    ToIntFunction<NodeSpec> merit = n -> 2 * n.cores() + (pool.keepers().contains(n.id()) ? 0 : 1);
    return DELAY_A_RANK_MILLIS
        * pool.nodes().stream()
            .filter(node -> node.pod() == self.pod())
            .mapToInt(merit)
            .filter(other -> other > merit.applyAsInt(self))
            .distinct()
            .count();
  }

  void tick(long elapsedMillis) {
    if (child == null && !takesWork.getAsBoolean()) {
      stop();
      return;
    }
    if (!standing) {
      waitMillis -= elapsedMillis;
      if (waitMillis <= 0) {
        candidacy.stand();
        standing = true;
      }
      return;
    }
    long current = candidacy.term();
    if (current != term) {
      killDriver();
      term = current;
    }
    if (child != null) {
      watch(elapsedMillis);
    } else if (term != Election.NONE) {
      launch();
    }
  }

  void stop() {
    killDriver();
    if (standing) {
      standing = false;
      candidacy.resign();
    }
  }

  private void launch() {
    LOG.info("this node leads its pod: starting the driver");
    try {
      child = launcher.launch();
    } catch (IOException | UncheckedIOException e) {
      resign("cannot be started: " + e);
    }
  }

  private void watch(long elapsedMillis) {
    child.age(elapsedMillis);
    if (child.hasExited()) {
      int status = child.exitStatus();
      LOG.warn("the driver exited with {}", status);
      if (status != ExitStatus.BLAMELESS && status != ExitStatus.TRY_ELSEWHERE) {
        coroner.report(
            child.pid(), ExitStatus.wasKilled(status) ? CrashMarkers.KILL : CrashMarkers.CRASH);
      }
      boolean wasSteady = child.ageMillis() >= STEADY_MILLIS;
      failures = wasSteady ? 1 : failures + 1;
      killDriver();
      if (status == ExitStatus.TRY_ELSEWHERE) {
        resign("finds this one unfit");
      } else if (status == ExitStatus.BLAMELESS && wasSteady) {
        // Each driver waits a minute for ZooKeeper, so these failures would never add up. This
        // daemon's own session may well live on, as it does if only large packets are lost.
        resign("was deposed, or lost ZooKeeper or its disk");
      } else if (failures >= MAX_FAILURES) {
        resign("keeps failing");
      }
    } else if (child.isHung()) {
      coroner.report(child.pid(), CrashMarkers.KILL);
      resign("is hung");
    }
  }

  private void resign(String reason) {
    LOG.warn("leaving the pod to another node, because the driver {}", reason);
    stop();
    failures = 0;
    waitMillis = REST_MILLIS;
  }

  private void killDriver() {
    if (child != null) {
      child.kill();
      child = null;
    }
  }
}
