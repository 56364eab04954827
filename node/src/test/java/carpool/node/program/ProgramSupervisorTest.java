package carpool.node.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.RefusedException;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.FencingToken;
import carpool.node.program.ProgramCall.Assign;
import carpool.node.program.ProgramCall.Close;
import carpool.node.program.ProgramCall.Ending;
import carpool.node.program.ProgramCall.Find;
import carpool.node.program.ProgramCall.Found;
import carpool.node.program.ProgramCall.IsFresh;
import carpool.node.program.ProgramCall.Kill;
import carpool.node.program.ProgramCall.News;
import carpool.node.program.ProgramCall.Order;
import carpool.node.program.ProgramCall.Poll;
import carpool.node.program.ProgramCall.Shape;
import carpool.node.program.ProgramCall.Start;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When a daemon keeps a program's process, and when it ends one. */
@Timeout(120)
class ProgramSupervisorTest {
  private static final FencingToken TOKEN = new FencingToken(0, "job", "try");

  private final AtomicLong nowNanos = new AtomicLong();
  private ProgramSupervisor supervisor;

  @BeforeEach
  void start(@TempDir Path folder) {
    List<String> command = List.of("sleep", "600");
    supervisor = new ProgramSupervisor(folder, (order, temp) -> command, "n", false, nowNanos::get);
    call(1, "program", new Start(new Shape(1, "/", Map.of()), false));
    call(1, "program", new Assign(TOKEN));
  }

  @AfterEach
  void stop() {
    supervisor.close();
  }

  @Test
  void aTryOutlivesItsDriverWhichCanThenNotKillItButASpareEnds() {
    call(1, "spare", new Start(new Shape(1, "/", Map.of()), true));

    supervisor.follow(2);
    pass(ProgramSupervisor.MAX_UNASKED.multipliedBy(2), true, true);

    for (Order order : List.of(new Kill(), new Close())) {
      assertThatThrownBy(() -> call(1, "program", order)).hasMessageContaining("a later driver");
    }
    await(() -> !isKnown("spare"));
    assertThat(found()).containsExactly(Map.entry("try", "program"));
    assertThat(call(2, "program", new IsFresh())).asString().isEqualTo("true");
  }

  @Test
  void aTryThatMayNoLongerWriteIsEndedWithoutAnyDriver() {
    pass(ProgramSupervisor.TIME_TO_RELEASE.plusSeconds(2), false, true);

    await(() -> found().isEmpty());
  }

  @Test
  void aTryIsKilledWhenItsNodeHasBeenOutOfThePoolForALease() {
    pass(ProgramSupervisor.LEASE.minusSeconds(1), true, false);
    assertThat(call(1, "program", new IsFresh())).asString().isEqualTo("true");

    pass(Duration.ofSeconds(2), true, false);

    Ending ending = null;
    while (ending == null) {
      ending = Json.fromBytes(call(2, "program", new Poll(0, 0, 0)), News.class).ending();
    }
    assertThat(ending.killedBecause()).contains("out of touch with ZooKeeper");
  }

  @Test
  void aMessageThatIsDamagedOnTheDiskIsNotPassedOn(@TempDir Path folder) throws IOException {
    SliceStore.Slice slice = new SliceStore(folder, 0).add(new byte[] {1, 2, 3});
    assertThat(slice.read()).containsExactly(1, 2, 3);

    Files.write(Folders.list(folder).get(0), new byte[] {1, 2, 4});

    assertThatThrownBy(slice::read).hasMessageContaining("damaged");
  }

  private void pass(Duration time, boolean mayWrite, boolean isLive) {
    for (long second = 0; second < time.toSeconds(); second++) {
      nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
      supervisor.renewLeases(token -> mayWrite, () -> isLive);
      supervisor.review();
    }
  }

  private Map<String, String> found() {
    return Json.fromBytes(call(0, "", new Find("job")), Found.class).processes();
  }

  private boolean isKnown(String process) {
    try {
      call(2, process, new IsFresh());
      return true;
    } catch (RefusedException e) {
      return false;
    }
  }

  private byte[] call(long epoch, String process, Order order) {
    return supervisor.handle(new ProgramCall(epoch, process, order).encode(new byte[0])).join();
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).isFalse();
      Thread.yield();
    }
  }
}
