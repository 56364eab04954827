package carpool.node.process;

import carpool.link.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Ties a process to the command that it works for. A command that gets SIGKILL cannot end its
 * child, which would go on unseen, and change a table or a folder after the user had repeated the
 * command. In a process that no command has started, these methods do nothing.
 */
public final class ParentCommand {
  /** The ids of the command's processes above this one, the nearest first. */
  private static final String PROPERTY = "carpool.parents";

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private ParentCommand() {}

  /**
   * Marks a {@code java} command line as working for this process. It must be started as a direct
   * child, or through wrappers that become it.
   */
  public static List<String> tiedToThisProcess(List<String> java) {
    String above = System.getProperty(PROPERTY);
    String ids = ProcessHandle.current().pid() + (above == null ? "" : "," + above);
    List<String> tied = new ArrayList<>(java);
    tied.add(1, "-D" + PROPERTY + "=" + ids);
    return tied;
  }

  /** Whether a flag of this JVM is that mark, which is not to be passed on to another. */
  public static boolean isMark(String flag) {
    return flag.startsWith("-D" + PROPERTY + "=");
  }

  /** Like {@link #whenGone}, for a parent that is a shell script and so could not mark us. */
  public static void whenScriptIsGone(long pid, Runnable end) {
    if (System.getProperties().putIfAbsent(PROPERTY, Long.toString(pid)) == null) {
      whenGone(end);
    }
  }

  /** Runs {@code end} in another thread, soon after the command has gone. */
  public static void whenGone(Runnable end) {
    if (System.getProperty(PROPERTY) != null) {
      Threads.start(
          "parent-command",
          () -> {
            while (!isGone()) {
              LockSupport.parkNanos(POLL_NANOS);
            }
            end.run();
          });
    }
  }

  /** Call this just before a step that others will see. It does not wait for shutdown hooks. */
  public static void haltIfGone() {
    if (isGone()) {
      Runtime.getRuntime().halt(1);
    }
  }

  /** An orphan gets a new parent at once, whereas the old one looks alive until it is reaped. */
  private static boolean isGone() {
    String ids = System.getProperty(PROPERTY);
    if (ids == null) {
      return false;
    }
    Optional<ProcessHandle> process = Optional.of(ProcessHandle.current());
    for (String id : ids.split(",")) {
      process = process.flatMap(ProcessHandle::parent).filter(it -> it.pid() == Long.parseLong(id));
    }
    return process.isEmpty();
  }
}
