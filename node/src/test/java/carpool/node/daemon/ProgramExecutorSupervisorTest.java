package carpool.node.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.MalformedException;
import carpool.metadata.common.Json;
import carpool.metadata.membership.DriverAddress;
import carpool.node.Eventually;
import carpool.node.process.Child;
import carpool.node.process.ExecutorOrders;
import carpool.node.process.ExecutorOrders.Order;
import carpool.node.process.ExecutorOrders.State;
import carpool.node.process.ExecutorOrders.Status;
import carpool.node.process.LogFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shell scripts stand for the executors, and the tests turn the clock. */
class ProgramExecutorSupervisorTest {
  /** It leaves a command that has another parent, session and environment. */
  private static final String RUNS =
      "(env -i setsid sleep 600 >/dev/null 2>&1 &); echo started; while :; do echo alive; sleep 0.1; done";

  @TempDir Path dir;
  private final List<Child> children = new ArrayList<>();
  private String script = "trap 'echo hook; exit 143' TERM; " + RUNS;
  private long epoch = 1;
  private long messages;
  private final ProgramExecutorSupervisor supervisor = new ProgramExecutorSupervisor(this::launch);

  @AfterEach
  void killAll() {
    supervisor.killAll();
  }

  @Test
  void aStoppedExecutorRunsItsHooksAndLeavesNeitherProcessesNorFiles() {
    start();

    assertThat(awaitEnd(Order.STOP)).isEqualTo(new Status(State.STOPPED, 1));

    Eventually.holds(() -> assertThat(dir.resolve("log")).content().contains("hook"));
    assertNothingIsLeft();
  }

  @Test
  void aKilledExecutorIsLostAndIsNotStartedAgain() {
    start();

    ProcessHandle.of(children.get(0).pid()).orElseThrow().destroyForcibly();

    assertThat(awaitEnd(Order.START).state()).isEqualTo(State.LOST);
    assertThat(children).hasSize(1);
    assertNothingIsLeft();
  }

  @Test
  void anExecutorWhoseHooksNeverEndIsLost() {
    script = "trap '' TERM; " + RUNS;
    start();

    order(Order.STOP);
    supervisor.tick(ProgramExecutor.HOOKS_LIMIT_MILLIS + 1, driver());

    assertThat(awaitEnd(Order.STOP).state()).isEqualTo(State.LOST);
    assertNothingIsLeft();
  }

  @Test
  void aNewDriverEndsTheExecutorsOfTheOldOneWhoseOrdersNoLongerCount() {
    start();

    epoch = 2;
    supervisor.handle(
        new ExecutorOrders(1, 99, Map.of("10000", Order.START, "30000", Order.START)).encode());
    supervisor.tick(1, driver());

    assertThat(children).hasSize(1);
    assertNothingIsLeft();
  }

  @Test
  void anOrderThatWasOvertakenEndsNothing() {
    start();

    supervisor.handle(new ExecutorOrders(1, 0, Map.of()).encode());
    supervisor.tick(1, driver());

    assertThat(children).noneMatch(Child::hasExited);
  }

  @Test
  void aRestartedDaemonReportsItsPredecessorsExecutorsAsLost() {
    assertThat(awaitEnd(Order.KEEP).state()).isEqualTo(State.LOST);
    assertThat(children).isEmpty();
  }

  @Test
  void anIdCannotNameAnotherFolder() {
    byte[] request = "\17{\"orders\":{\"../blobs\":\"START\"}}".getBytes(StandardCharsets.UTF_8);

    assertThatThrownBy(() -> supervisor.handle(request)).isInstanceOf(MalformedException.class);
  }

  private void start() {
    order(Order.START);
    Eventually.holds(() -> assertThat(dir.resolve("log")).content().contains("started"));
  }

  private Status awaitEnd(Order order) {
    Eventually.holds(
        () ->
            assertThat(order(order)).isNotNull().returns(false, it -> it.state() == State.RUNNING));
    return order(order);
  }

  private Status order(Order order) {
    byte[] request = new ExecutorOrders(epoch, ++messages, Map.of("10000", order)).encode();
    byte[] answer = supervisor.handle(request).join();
    supervisor.tick(0, driver());
    return Json.fromBytes(answer, ExecutorOrders.Report.class).executors().get("10000");
  }

  private void assertNothingIsLeft() {
    Eventually.holds(() -> assertThat(children.get(0).tag().processes()).isEmpty());
    Eventually.holds(() -> assertThat(dir.resolve("10000")).doesNotExist());
  }

  private Optional<DriverAddress> driver() {
    return Optional.of(new DriverAddress(epoch, 0, "spark://driver", true));
  }

  private ProgramExecutor launch(String url, String id) throws IOException {
    Path folder = dir.resolve(id);
    Child child = new Child(List.of("sh", "-c", script), folder, new LogFile(dir.resolve("log")));
    children.add(child);
    return new ProgramExecutor(id, child, List.of(folder), 200);
  }
}
