package carpool.cli.host;

import carpool.metadata.Pool;
import carpool.metadata.common.OtherReleaseException;
import carpool.metadata.common.UserError;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.membership.HealthReport;
import carpool.node.store.Answers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Who is present, according to ZooKeeper.
 *
 * @param ailments by node, as the current drivers report them
 */
public record Roll(
    Set<Integer> members,
    Map<Integer, DriverAddress> driversByPod,
    Map<Integer, HealthReport.Ailment> ailments) {
  /** Empty if ZooKeeper does not answer in time, as when it has no quorum. */
  public static Optional<Roll> call(Path poolDir, Duration patience) {
    return Answers.await(
        CompletableFuture.supplyAsync(
                () -> call(poolDir), task -> new Thread(task, "roll-call").start())
            .completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static Optional<Roll> call(Path poolDir) {
    try (Pool pool = Pool.connect(poolDir)) {
      return Optional.of(of(pool));
    } catch (OtherReleaseException | WrongCatalogException e) {
      throw e;
    } catch (UserError noAnswer) {
      return Optional.empty();
    }
  }

  static Roll of(Pool pool) {
    Map<Integer, DriverAddress> drivers = pool.membership().drivers();
    Map<Integer, HealthReport.Ailment> ailments = new HashMap<>();
    pool.membership()
        .healthByPod()
        .forEach(
            (pod, report) -> {
              if (drivers.containsKey(pod) && drivers.get(pod).epoch() == report.epoch()) {
                ailments.putAll(report.ailments());
              }
            });
    return new Roll(pool.membership().live(), drivers, ailments);
  }
}
