package carpool.node.daemon;

import carpool.link.CallHandler;
import carpool.metadata.common.Json;
import carpool.metadata.membership.DriverAddress;
import carpool.node.process.ExecutorOrders;
import carpool.node.process.ExecutorOrders.Order;
import carpool.node.process.ExecutorOrders.State;
import carpool.node.process.ExecutorOrders.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the {@link ExecutorOrders} of the pod's latest driver. It restarts no executor, since
 * the driver must know of each that was lost. It owns no thread and no clock, and only {@link
 * #handle} is thread-safe. See journal/program-executors.md.
 */
final class ProgramExecutorSupervisor implements CallHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ProgramExecutorSupervisor.class);
  private static final BinaryOperator<ExecutorOrders> NEWER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(ExecutorOrders::epoch)
              .thenComparingLong(ExecutorOrders::number));

  interface Launcher {
    ProgramExecutor launch(String driverUrl, String id) throws IOException;
  }

  private final Launcher launcher;
  private final long incarnation = ThreadLocalRandom.current().nextLong();
  private final AtomicReference<ExecutorOrders> latest =
      new AtomicReference<>(new ExecutorOrders(-1, 0, Map.of()));

  /** By id. Empty for one that could not be started, or that an earlier daemon started. */
  private final Map<String, Optional<ProgramExecutor>> executors = new ConcurrentHashMap<>();

  private DriverAddress driver;

  ProgramExecutorSupervisor(Launcher launcher) {
    this.launcher = launcher;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    latest.accumulateAndGet(ExecutorOrders.decode(request), NEWER);
    Map<String, Status> report = new HashMap<>();
    executors.forEach(
        (id, its) ->
            report.put(id, its.map(ProgramExecutor::status).orElse(new Status(State.LOST, 0))));
    return CompletableFuture.completedFuture(
        Json.toBytes(new ExecutorOrders.Report(report, incarnation)));
  }

  /**
   * @param published while there is none, running executors are still stopped, but none is started
   */
  void tick(long elapsedMillis, Optional<DriverAddress> published) {
    driver = published.orElse(driver);
    ExecutorOrders newest = latest.get();
    Map<String, Order> orders =
        driver != null && driver.epoch() == newest.epoch() ? newest.orders() : Map.of();
    for (String id : executors.keySet()) {
      if (!orders.containsKey(id)) {
        executors.remove(id).ifPresent(ProgramExecutor::kill);
      }
    }
    orders.forEach((id, order) -> obey(id, order, published));
    executors.values().forEach(its -> its.ifPresent(executor -> executor.tick(elapsedMillis)));
  }

  /** The driver then finds them lost. */
  void killAll() {
    executors.values().forEach(its -> its.ifPresent(ProgramExecutor::kill));
  }

  private void obey(String id, Order order, Optional<DriverAddress> published) {
    if (executors.containsKey(id)) {
      if (order == Order.STOP) {
        executors.get(id).ifPresent(ProgramExecutor::stop);
      }
    } else if (order != Order.START) {
      executors.put(id, Optional.empty());
    } else if (published.isPresent()) {
      executors.put(id, launch(published.get().url(), id));
    }
  }

  private Optional<ProgramExecutor> launch(String driverUrl, String id) {
    try {
      LOG.info("starting executor {} for a program", id);
      return Optional.of(launcher.launch(driverUrl, id));
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("executor {} cannot be started: {}", id, e.toString());
      return Optional.empty();
    }
  }
}
