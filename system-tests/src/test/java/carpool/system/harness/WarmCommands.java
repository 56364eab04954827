package carpool.system.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Runs a pool's everyday commands in JVMs that are used again, for a tenth of the CPU time of new
 * ones. Each runs one command at a time. The Spark processes that a command starts are new as ever.
 *
 * <p>{@code -Dcarpool.test.warm=false} gives every command a process of its own, to rule this out
 * as the cause of a failure. See journal/ci.md.
 */
final class WarmCommands {
  private static final boolean IS_ON =
      !"false".equals(System.getProperty("carpool.test.warm"))
          // In any other locale ./carpool may set one itself.
          && "UTF-8".equals(System.getProperty("native.encoding"));

  /** These neither start nor stop any of the pool's processes. */
  private static final Set<String> COMMANDS =
      Set.of(
          "cancel",
          "drop",
          "explain",
          "get",
          "get-plan",
          "history",
          "load",
          "logs",
          "prepare",
          "reference",
          "report",
          "run",
          "show",
          "sql",
          "status",
          "stream",
          "tables");

  /** The launcher or the JVM acts on these variables as it starts. */
  private static final Pattern START_VARIABLE = Pattern.compile("LC_.*|LANG.*|.*JAVA.*|PATH");

  /** These arguments may name another pool. */
  private static final Pattern OTHER_POOL = Pattern.compile("(?s)--dir.*|@.*");

  /**
   * On an idle host a new process takes about this long to reach the pool. A warm one waits as
   * long, so that commands follow each other as a user's would, and polling floods no pool.
   */
  private static final long START_MILLIS = 1200;

  private static final int MAX_IDLE = 2;

  private final Path home;
  private final Deque<WarmJvm> idle = new ArrayDeque<>();

  /**
   * @param home the build's folder
   */
  WarmCommands(Path home) {
    this.home = home;
  }

  static boolean canRun(List<String> arguments, Map<String, String> environment) {
    return IS_ON
        && !arguments.isEmpty()
        && COMMANDS.contains(arguments.get(0))
        && arguments.stream().noneMatch(OTHER_POOL.asMatchPredicate())
        && environment.keySet().stream().noneMatch(START_VARIABLE.asMatchPredicate());
  }

  Outcome run(List<String> arguments, Map<String, String> environment)
      throws IOException, InterruptedException {
    var setting = new WarmJvm.Setting(home, environment, link(environment.get("CARPOOL_DIR")));
    Optional<WarmJvm> used = takeIdle(setting);
    WarmJvm jvm = used.isPresent() ? used.get() : new WarmJvm(setting);
    boolean isReusable = false;
    try {
      Thread.sleep(START_MILLIS);
      Outcome outcome = jvm.run(arguments);
      isReusable = jvm.isAlive();
      return outcome;
    } finally {
      if (isReusable) {
        keep(jvm);
      } else {
        jvm.close();
      }
    }
  }

  /** Ends the JVMs that have no command. Later commands start others. */
  synchronized void closeIdle() {
    idle.forEach(WarmJvm::close);
    idle.clear();
  }

  private synchronized Optional<WarmJvm> takeIdle(WarmJvm.Setting setting) {
    Optional<WarmJvm> found = idle.stream().filter(it -> it.setting().equals(setting)).findFirst();
    found.ifPresent(idle::remove);
    return found;
  }

  private synchronized void keep(WarmJvm jvm) {
    idle.addFirst(jvm);
    if (idle.size() > MAX_IDLE) {
      idle.removeLast().close();
    }
  }

  /** A command that is not on the pool's link goes there by itself, in a child process. */
  private static Optional<ProcessHandle> link(String poolDir) {
    try {
      String pid = Files.readString(Path.of(poolDir, "run/link.pid")).split(" ")[0];
      byte[] variables = Files.readAllBytes(Path.of("/proc", pid, "environ"));
      return new String(variables).contains("ANCHOR_OF=carpool-link")
          ? ProcessHandle.of(Long.parseLong(pid))
          : Optional.empty();
    } catch (IOException noLink) {
      return Optional.empty();
    }
  }
}
