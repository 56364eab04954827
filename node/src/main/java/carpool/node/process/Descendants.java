package carpool.node.process;

import java.util.List;

/**
 * Kills a process with its descendants. Use it in place of {@link Process#descendants}, which looks
 * only at the pid: for a process that has ended, it lists the children of the pid's next owner.
 */
public final class Descendants {
  private Descendants() {}

  /** Sends SIGKILL to each. Orphans are missed, and only a {@link ProcessTag} finds those. */
  public static void killWith(Process process) {
    ProcessHandle root = process.toHandle();
    List<ProcessHandle> found = root.descendants().toList();
    // Asked after the listing, so the pid was its own throughout. A handle compares start times.
    boolean areItsOwn = process.isAlive() && root.isAlive();
    root.destroyForcibly();
    if (areItsOwn) {
      found.forEach(ProcessHandle::destroyForcibly);
    }
  }
}
