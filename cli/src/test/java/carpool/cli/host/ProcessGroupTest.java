package carpool.cli.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessGroupTest {
  @TempDir Path pool;

  @Test
  void endsAPausedOrphanWhoseLeaderHasGone() throws Exception {
    var group = new ProcessGroup(pool, "node");
    String orphan = "sh -c 'echo $$; kill -STOP $$' orphan \"$0\" & sleep 600";
    Process leader = group.start(new ProcessBuilder("sh", "-c", orphan, pool.toString()));
    long pid = Long.parseLong(leader.inputReader().readLine());
    assertThat(group.id()).contains(leader.pid());
    leader.destroyForcibly().waitFor();
    assertThat(group.id()).isEmpty();

    ProcessGroup.kill(ProcessGroup.recorded(pool));

    assertThat(ProcessStat.all())
        .filteredOn(ProcessStat::isAlive)
        .noneMatch(p -> p.pid() == pid || p.group() == leader.pid());
  }

  @Test
  void sparesAStrangerThatHasTheRecordedId() throws Exception {
    var group = new ProcessGroup(pool, "node");
    Process stranger = group.start(new ProcessBuilder("sleep", "600"));
    try {
      backdate(pool.resolve("run/node.pid"));

      assertThat(group.id()).isEmpty();
      ProcessGroup.kill(List.of(group));

      assertThat(stranger.isAlive()).isTrue();
    } finally {
      stranger.destroyForcibly();
    }
  }

  @Test
  void aProcessThatCannotBeRecordedNeverRuns() throws Exception {
    Files.createDirectories(pool.resolve("run"));
    Files.createSymbolicLink(pool.resolve("run/node.pid.new"), Path.of("/dev/full"));
    var command = new ProcessBuilder("sh", "-c", "touch ran");

    Throwable failure = catchThrowable(() -> new ProcessGroup(pool, "node").start(command));

    while (ProcessHandle.current().children().anyMatch(this::worksInThePool)) {
      Thread.sleep(10);
    }
    assertThat(pool.resolve("ran")).doesNotExist();
    assertThat(failure).hasMessageContainingAll("node.pid", "Make room");
  }

  private boolean worksInThePool(ProcessHandle process) {
    return Path.of("/proc/" + process.pid() + "/cwd/run/node.pid.new").toFile().exists();
  }

  private static void backdate(Path pidFile) throws IOException {
    Files.writeString(pidFile, Files.readString(pidFile).replaceFirst(" \\d+ ", " 1 "));
  }
}
