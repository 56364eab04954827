package carpool.system.harness;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import jdk.jfr.consumer.RecordingFile;

/** Records which files and folders the executors that a pool has now sync from now on. */
public final class ExecutorSyncs {
  private final TestPool pool;
  private final List<String> pids = new ArrayList<>();

  public ExecutorSyncs(TestPool pool) {
    this.pool = pool;
    for (TestNode node : pool.nodes()) {
      String search = "pgrep -g %d -f 'Executor[M]ain'".formatted(node.pgid());
      Meanwhile.await("an executor", () -> !Outcome.ofShell(search).out().isBlank());
      pids.addAll(Outcome.ofShell(search).out().lines().toList());
    }
    String event = "+jdk.FileForce#";
    for (String pid : pids) {
      jcmd(
          pid,
          "JFR.start",
          "name=syncs",
          "settings=none",
          event + "enabled=true",
          event + "threshold=0ms");
    }
  }

  public Set<Path> stop() throws IOException {
    Set<Path> synced = new HashSet<>();
    for (String pid : pids) {
      Path file = pool.folder().root().resolve(pid + ".jfr");
      jcmd(pid, "JFR.stop", "name=syncs", "filename=" + file);
      for (var event : RecordingFile.readAllEvents(file)) {
        if (event.hasField("path") && event.getString("path") != null) {
          synced.add(Path.of(event.getString("path")));
        }
      }
    }
    return synced;
  }

  private static void jcmd(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "jcmd").toString());
    Outcome.of(command, Map.of()).succeeds();
  }
}
