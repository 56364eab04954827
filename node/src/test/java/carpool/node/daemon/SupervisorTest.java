package carpool.node.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.journal.CrashMarkers;
import carpool.metadata.membership.DriverAddress;
import carpool.node.Eventually;
import carpool.node.process.Child;
import carpool.node.process.ExitStatus;
import carpool.node.process.LogFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real child processes, and a clock that the tests turn. */
class SupervisorTest {
  private static final String RUNS = "echo alive; echo started; exec cat";
  private static final String FAILS = "exit 3";

  @TempDir Path dir;
  private final List<Child> children = new ArrayList<>();
  private final List<Integer> strikes = new ArrayList<>();
  private final Seat seat = new Seat();
  private boolean takesWork = true;

  private static final class Seat implements Election {
    boolean standing;
    long term = NONE;

    @Override
    public void stand() {
      standing = true;
    }

    @Override
    public long term() {
      return term;
    }

    @Override
    public void resign() {
      standing = false;
      term = NONE;
    }
  }

  @AfterEach
  void killChildren() {
    children.forEach(Child::kill);
  }

  @Test
  void theDriverRunsForOneTermOnly() {
    DriverSupervisor supervisor = supervisor(500, RUNS);
    supervisor.tick(499);
    assertThat(seat.standing).isFalse();
    supervisor.tick(1);
    supervisor.tick(1);
    assertThat(seat.standing).isTrue();
    assertThat(children).isEmpty();

    for (long term : new long[] {1, 1, 2}) {
      seat.term = term;
      supervisor.tick(1);
    }
    assertThat(children).extracting(Child::hasExited).containsExactly(true, false);
    seat.term = Election.NONE;
    supervisor.tick(1);
    assertThat(children).hasSize(2).allMatch(Child::hasExited);
  }

  @Test
  void aNodeWhoseDriverKeepsFailingResignsAndLaterStandsAgain() {
    DriverSupervisor supervisor = leading(FAILS);
    Eventually.holds(
        () -> {
          supervisor.tick(1);
          assertThat(seat.standing).isFalse();
        });
    assertThat(children).hasSize(DriverSupervisor.MAX_FAILURES);

    supervisor.tick(DriverSupervisor.REST_MILLIS);
    assertThat(seat.standing).isTrue();
  }

  @Test
  void aCrashCountsAgainstJobsAKillHardlyAndADeposedDriverNotAtAll() {
    for (String script : List.of(FAILS, "kill -9 $$", "exit " + ExitStatus.BLAMELESS)) {
      untilItsDriverHasEnded(leading(script));
    }
    assertThat(strikes).containsExactly(CrashMarkers.CRASH, CrashMarkers.KILL);
  }

  @Test
  void aDriverCanGiveUpItsSeat() {
    untilItsDriverHasEnded(leading("exit " + ExitStatus.TRY_ELSEWHERE));
    assertThat(seat.standing).isFalse();
    assertThat(strikes).isEmpty();
  }

  @Test
  void aNodeResignsIfItsDriverHasWaitedForZooKeeperInVain() {
    DriverSupervisor supervisor = leading("exit " + ExitStatus.BLAMELESS);
    supervisor.tick(0);
    Eventually.holds(() -> assertThat(children).allMatch(Child::hasExited));

    supervisor.tick(61_000);

    assertThat(seat.standing).isFalse();
  }

  @Test
  void aDrainingNodeKeepsItsDriverButStartsNoOther() {
    DriverSupervisor supervisor = leading(RUNS);
    supervisor.tick(0);
    takesWork = false;
    supervisor.tick(0);
    assertThat(seat.standing).isTrue();
    assertThat(children).noneMatch(Child::hasExited);

    children.forEach(Child::kill);
    untilItsDriverHasEnded(supervisor);
    supervisor.tick(DriverSupervisor.REST_MILLIS);
    assertThat(seat.standing).isFalse();
    assertThat(children).hasSize(1);

    takesWork = true;
    supervisor.tick(0);
    assertThat(seat.standing).isTrue();
  }

  private void untilItsDriverHasEnded(DriverSupervisor supervisor) {
    supervisor.tick(0);
    Eventually.holds(() -> assertThat(children).allMatch(Child::hasExited));
    supervisor.tick(0);
  }

  @Test
  void aDriverThatFallsSilentIsKilledAndTheNodeResigns() {
    DriverSupervisor supervisor = leading(RUNS);
    supervisor.tick(0);
    Eventually.holds(() -> assertThat(dir.resolve("log")).hasContent("started"));

    supervisor.tick(Child.SILENCE_LIMIT_MILLIS);
    assertThat(seat.standing).isTrue();
    supervisor.tick(1);
    assertThat(seat.standing).isFalse();
    assertThat(children).singleElement().matches(Child::hasExited);
  }

  @Test
  void theExecutorIsReplacedOnlyForANewEpoch() throws IOException {
    ExecutorSupervisor supervisor = new ExecutorSupervisor(url -> () -> launch(RUNS));
    supervisor.tick(1, Optional.empty());
    assertThat(children).isEmpty();
    supervisor.tick(1, driver(1, false));
    supervisor.tick(1, driver(1, true));
    supervisor.tick(1, Optional.empty());
    assertThat(children).extracting(Child::hasExited).containsExactly(false);

    supervisor.tick(1, driver(2, false));
    assertThat(children).extracting(Child::hasExited).containsExactly(true, false);
  }

  @Test
  void aFailingExecutorIsRestartedAfterABoundedBackOff() throws IOException {
    ExecutorSupervisor supervisor = new ExecutorSupervisor(url -> () -> launch(FAILS));
    supervisor.tick(0, driver(1, true));
    for (long waitMillis : new long[] {500, 1_000, 2_000, 4_000, 8_000, 10_000, 10_000}) {
      int launched = children.size();
      Eventually.holds(() -> assertThat(children).allMatch(Child::hasExited));
      supervisor.tick(0, driver(1, true));
      supervisor.tick(waitMillis - 1, driver(1, true));
      assertThat(children).hasSize(launched);
      supervisor.tick(1, driver(1, true));
      assertThat(children).hasSize(launched + 1);
    }
  }

  @Test
  void aChattyChildCannotFillTheDisk() throws IOException {
    launch("head -c " + 3 * LogFile.LIMIT_BYTES + " /dev/zero; echo end");
    Eventually.holds(() -> assertThat(Files.readString(dir.resolve("log"))).endsWith("end\n"));

    assertThat(Files.size(dir.resolve("log")) + Files.size(dir.resolve("log.1")))
        .isLessThan(2 * LogFile.LIMIT_BYTES + 20_000);
  }

  private DriverSupervisor supervisor(long delayMillis, String script) {
    return new DriverSupervisor(
        seat,
        delayMillis,
        () -> takesWork,
        () -> launch(script),
        (pid, count) -> strikes.add(count));
  }

  private DriverSupervisor leading(String script) {
    DriverSupervisor supervisor = supervisor(0, script);
    supervisor.tick(0);
    seat.term = 1;
    return supervisor;
  }

  private Child launch(String script) throws IOException {
    LogFile log = new LogFile(dir.resolve("log"));
    children.add(new Child(List.of("sh", "-c", script), dir.resolve("temp"), log));
    return children.get(children.size() - 1);
  }

  private static Optional<DriverAddress> driver(long epoch, boolean ready) {
    return Optional.of(new DriverAddress(epoch, 0, "spark://driver", ready));
  }
}
