package carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.pool.jobs.OutsideInputs;
import carpool.pool.jobs.ProgramState.Origin;
import carpool.pool.jobs.RetryState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingExitTest {
  private static final int KILLED = 137;
  private static final Map<String, RetryState> PROGRAMS =
      Map.of("post", new RetryState("monday", new Origin("", 0, true, OutsideInputs.NONE)));

  @TempDir Path dir;

  /** A client that notes a success, and ends as if it were killed unless `end` ends it. */
  public static void main(String[] args) {
    var exit = new PendingExit(Path.of(args[0]));
    exit.begin(PROGRAMS);
    if (Boolean.parseBoolean(args[1])) {
      exit.end();
    }
    Runtime.getRuntime().halt(KILLED);
  }

  @Test
  void aKilledClientsNoteIsTakenBackOnceByASubmissionOfItsProgram() throws Exception {
    assertThat(client(false)).isEqualTo(KILLED);
    Files.createFile(dir.resolve("pending-exits/cut-short"));

    assertThat(takenBackBy("unrelated")).isEmpty();
    assertThat(takenBackBy("post")).containsExactly(PROGRAMS);
    assertThat(takenBackBy("post")).isEmpty();
  }

  @Test
  void theNoteOfAClientThatExitedWithZeroStands() throws Exception {
    assertThat(client(true)).isZero();

    assertThat(takenBackBy("post")).isEmpty();
  }

  @Test
  void aChildLeavesTheLastStepToItsCommand() throws Exception {
    assertThat(client(true, PendingExit.flagForChild())).isEqualTo(KILLED);

    assertThat(takenBackBy("post")).containsExactly(PROGRAMS);
  }

  private int client(boolean ends, String... flags) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(flags));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(List.of(dir.toString(), String.valueOf(ends)));
    return new ProcessBuilder(command).start().waitFor();
  }

  private List<Map<String, RetryState>> takenBackBy(String job) throws IOException {
    List<Map<String, RetryState>> restored = new ArrayList<>();
    new PendingExit(dir).takeBack(List.of(job), restored::add);
    return restored;
  }
}
