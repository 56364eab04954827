package carpool.node.daemon;

import carpool.metadata.membership.DriverAddress;
import carpool.metadata.membership.HealthReport;
import carpool.node.process.Child;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one executor running for the pod's latest driver. It owns no thread and no clock. */
final class ExecutorSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorSupervisor.class);

  static final long MIN_BACK_OFF_MILLIS = 500;
  static final long MAX_BACK_OFF_MILLIS = 10_000;

  /** An executor that lasts this long did not fail for the reason that the one before it did. */
  private static final long STEADY_MILLIS = 30_000;

  private final Function<String, Child.Launcher> launcherForUrl;
  private DriverAddress driver;
  private Child child;
  private boolean isDropped;
  private long backOffMillis = MIN_BACK_OFF_MILLIS;
  private long waitMillis;

  ExecutorSupervisor(Function<String, Child.Launcher> launcherForUrl) {
    this.launcherForUrl = launcherForUrl;
  }

  /**
   * @param published while there is none, a running executor is left alone and no other is started
   */
  void tick(long elapsedMillis, Optional<DriverAddress> published) throws IOException {
    published.filter(this::isNew).ifPresent(this::follow);
    waitMillis -= elapsedMillis;
    if (child != null) {
      watch(elapsedMillis);
    } else if (published.isPresent() && waitMillis <= 0) {
      LOG.info("starting an executor for the driver of epoch {}", driver.epoch());
      waitMillis = backOffMillis; // In case the launch fails.
      child = launcherForUrl.apply(driver.url()).launch();
    }
  }

  /** Replaces the executor, once each time that its driver begins to report it as dropped. */
  void follow(HealthReport report, int node) {
    boolean wasDropped = isDropped;
    isDropped =
        driver != null
            && report.epoch() == driver.epoch()
            && report.ailments().get(node) == HealthReport.Ailment.EXECUTOR_DROPPED;
    if (isDropped && !wasDropped) {
      LOG.warn("replacing the executor, which has lost touch with its driver");
      follow(driver);
    }
  }

  void stop() {
    if (child != null) {
      child.kill();
      child = null;
    }
  }

  private boolean isNew(DriverAddress address) {
    return driver == null
        || address.epoch() != driver.epoch()
        || !address.url().equals(driver.url());
  }

  private void follow(DriverAddress address) {
    stop();
    driver = address;
    backOffMillis = MIN_BACK_OFF_MILLIS;
    waitMillis = 0;
  }

  private void watch(long elapsedMillis) {
    child.age(elapsedMillis);
    if (child.hasExited() || child.isHung()) {
      LOG.warn("the executor {}", child.hasExited() ? "exited with " + child.exitStatus() : "hung");
      waitMillis = child.ageMillis() >= STEADY_MILLIS ? MIN_BACK_OFF_MILLIS : backOffMillis;
      backOffMillis = Math.min(2 * waitMillis, MAX_BACK_OFF_MILLIS);
      stop();
    }
  }
}
