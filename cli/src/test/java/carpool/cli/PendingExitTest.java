package carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.pool.jobs.OutsideInputs;
import carpool.pool.jobs.ProgramState.Origin;
import carpool.pool.jobs.RetryState;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingExitTest {
  private static final int KILLED = 137;
  private static final Map<String, RetryState> PROGRAMS =
      Map.of("post", new RetryState("monday", new Origin("", 0, true, OutsideInputs.NONE)));

  @TempDir Path dir;

  /** A client that notes a success, and ends as if it were killed unless `end` ends it. */
  public static void main(String[] args) throws IOException {
    if (Boolean.getBoolean("calls")) {
      startIoAndHaltIfItLastsUntilTheFlush(Path.of(args[0], "secret"));
    }
    var exit = new PendingExit(Path.of(args[0]));
    exit.begin(PROGRAMS);
    if (Boolean.getBoolean("slow")) {
      System.out.write(0);
      System.out.flush();
      System.in.readAllBytes();
    }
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
  void aSubmissionWaitsToSeeHowAClientThatIsStillAliveEnds() throws Exception {
    for (boolean exits : List.of(true, false)) {
      Process client = start(exits, "-Dslow=true");
      var taken = new FutureTask<>(() -> takenBackBy("post"));
      try {
        assertThat(client.getInputStream().read()).isZero();
        assertThat(takenBackBy("unrelated")).isEmpty();
        new Thread(taken).start();
        assertThatThrownBy(() -> taken.get(300, TimeUnit.MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
      } finally {
        client.getOutputStream().close();
      }

      assertThat(taken.get()).isEqualTo(exits ? List.of() : List.of(PROGRAMS));
    }
  }

  @Test
  void noThreadIsLeftInEpollForTheHaltToWaitFor() throws Exception {
    assertThat(client(true, "-Dcalls=true")).isZero();
  }

  @Test
  void aChildLeavesTheLastStepToItsCommand() throws Exception {
    assertThat(client(true, PendingExit.flagForChild())).isEqualTo(KILLED);

    assertThat(takenBackBy("post")).containsExactly(PROGRAMS);
  }

  /** The flush is the last step before the file is deleted. */
  private static void startIoAndHaltIfItLastsUntilTheFlush(Path secret) throws IOException {
    var nobody = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    try (var calls = new TcpCalls(PoolSecret.create(secret), null, node -> nobody)) {
      calls.call(0, new byte[1], new Meter()).exceptionally(refused -> null).join();
    }
    System.setOut(
        new PrintStream(OutputStream.nullOutputStream()) {
          @Override
          public void flush() {
            if (Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getMethodName().startsWith("epollWait"))) {
              Runtime.getRuntime().halt(KILLED);
            }
          }
        });
  }

  private int client(boolean ends, String... flags) throws IOException, InterruptedException {
    return start(ends, flags).waitFor();
  }

  private Process start(boolean ends, String... flags) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(flags));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(List.of(dir.toString(), String.valueOf(ends)));
    return new ProcessBuilder(command).start();
  }

  private List<Map<String, RetryState>> takenBackBy(String job)
      throws IOException, InterruptedException {
    List<Map<String, RetryState>> restored = new ArrayList<>();
    new PendingExit(dir).takeBack(List.of(job), restored::add);
    return restored;
  }
}
