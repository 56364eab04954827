package carpool.node.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Lets nodes that share a host have its processors in proportion to their cores. {@code up} gives
 * each node a session, and Linux's autogroups give every session an equal share. A large node would
 * then fall behind, and every stage would wait for it. See journal/night-order.md.
 */
public final class CpuWeight {
  private static final Path AUTOGROUP = Path.of("/proc/self/autogroup");

  /** Each step of niceness divides a weight by this. */
  private static final double STEP = 1.25;

  private static final int MAX_NICENESS = 19;

  /** Linux accepts one change in this time from all of a host's unprivileged processes. */
  private static final long RETRY_MILLIS = 100;

  private static final int TRIES = 100;

  private CpuWeight() {}

  /**
   * The largest nodes keep the usual weight, and so do all where the host has room to spare.
   *
   * @param coresOnHost of each node on this host
   */
  public static int niceness(int cores, List<Integer> coresOnHost, int processors) {
    // A node's daemon, compilers and collector can use as much again as its tasks.
    if (2L * coresOnHost.stream().mapToLong(it -> it).sum() <= processors) {
      return 0;
    }
    double steps = Math.log((double) Collections.max(coresOnHost) / cores) / Math.log(STEP);
    return (int) Math.min(MAX_NICENESS, Math.round(steps));
  }

  /** May block for seconds. It leaves alone a session that this process does not lead. */
  public static void setForOwnSession(int niceness) {
    for (int tries = 1; Files.exists(AUTOGROUP); tries++) {
      try {
        if (leadsItsSession()) {
          Files.writeString(AUTOGROUP, Integer.toString(niceness));
        }
        return;
      } catch (IOException e) {
        if (tries == TRIES) {
          LoggerFactory.getLogger(CpuWeight.class)
              .info("This node keeps the usual share of its host's processors: {}", e.toString());
          return;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
      }
    }
  }

  private static boolean leadsItsSession() throws IOException {
    String stat = Files.readString(Path.of("/proc/self/stat"));
    String session = stat.substring(stat.lastIndexOf(')') + 2).split(" ")[3];
    return Long.parseLong(session) == ProcessHandle.current().pid();
  }
}
