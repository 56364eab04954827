package carpool.node.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProcessTreeGuardTest {
  @Test
  void theWatchdogSaysThatItWasTheKiller() throws Exception {
    try (var guard = new ProcessTreeGuard()) {
      Process program = startUnder(guard);
      guard.killAfterSilence(Duration.ofSeconds(1), Duration.ofHours(1));
      assertThat(program.waitFor()).isEqualTo(137);
      assertThat(guard.killedForAStall()).isTrue();
    }
  }

  @Test
  void anotherKillIsNotPutDownToAStall() throws Exception {
    var guard = new ProcessTreeGuard();
    Process program = startUnder(guard);
    guard.killIfWeStallFor(Duration.ofHours(1));
    guard.close();
    assertThat(program.waitFor()).isEqualTo(137);
    assertThat(guard.killedForAStall()).isFalse();
  }

  /** Returns once the process has its tag. */
  private static Process startUnder(ProcessTreeGuard guard) throws IOException {
    Process program =
        new ProcessBuilder(guard.guarded(List.of("sh", "-c", "echo; sleep 600"))).start();
    program.getInputStream().read();
    return program;
  }
}
