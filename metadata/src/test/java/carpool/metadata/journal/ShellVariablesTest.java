package carpool.metadata.journal;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.login.ShellVariables;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ShellVariablesTest extends OneKeeper {
  private static final Map<String, String> VALUES = Map.of("SSHPASS", "hunter2");

  @Test
  void onlyItsOwnRunsCommandAnswersATry() throws Exception {
    var shell = new ShellVariables(pool.documents());
    var looks = new Semaphore(0);
    var asking = new FutureTask<>(() -> shell.ask("job", "monday", looks::release));
    new Thread(asking).start();
    looks.acquire(2);

    assertThat(shell.answer("job", "tuesday", Map.of("SSHPASS", "other"))).isFalse();
    while (!asking.isDone()) {
      shell.answer("job", "monday", VALUES);
    }

    assertThat(asking.get()).isEqualTo(VALUES);
    assertThat(shell.answer("job", "monday", VALUES)).isFalse();
  }
}
