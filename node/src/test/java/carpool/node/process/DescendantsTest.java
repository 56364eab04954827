package carpool.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DescendantsTest {

  @Test
  void aRunningProcessIsKilledWithItsChild() throws Exception {
    Process shell = shellWithAChild();
    ProcessHandle child = shell.children().findAny().orElseThrow();

    Descendants.killWith(shell);

    assertThat(shell.waitFor()).isEqualTo(128 + 9);
    assertThat(child.onExit()).succeedsWithin(60, TimeUnit.SECONDS);
  }

  /** In a PID namespace the test can choose the next pid, and can strike nothing but its own. */
  @Test
  void anEndedProcessSparesTheChildOfItsPidsNextOwner() throws Exception {
    String unshare = "unshare --user --map-root-user --pid --fork --kill-child --mount-proc";
    List<String> command = new ArrayList<>(List.of(unshare.split(" ")));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Reuse.class.getName()));
    Process inside = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(inside.getInputStream().readAllBytes())).endsWith("spared");
  }

  static final class Reuse {
    public static void main(String[] arguments) throws Exception {
      Process ended = new ProcessBuilder("true").start();
      ended.waitFor();
      Process bystander;
      do {
        Thread.sleep(20); // Start times count in hundredths of a second.
        Files.writeString(Path.of("/proc/sys/kernel/ns_last_pid"), "" + (ended.pid() - 1));
        bystander = shellWithAChild();
      } while (bystander.pid() != ended.pid());

      Descendants.killWith(ended);

      System.out.print(bystander.waitFor(1, TimeUnit.SECONDS) ? "killed" : "spared");
    }
  }

  private static Process shellWithAChild() throws IOException {
    Process shell = new ProcessBuilder("sh", "-c", "sleep 600 & echo; wait").start();
    shell.getInputStream().read();
    return shell;
  }
}
