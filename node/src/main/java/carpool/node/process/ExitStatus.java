package carpool.node.process;

/**
 * What a daemon, a driver or a program tells its parent by ending. The numbers are those of
 * sysexits.h.
 */
public final class ExitStatus {
  /** It was deposed, or lost ZooKeeper or its disk. No job is to blame. */
  public static final int BLAMELESS = 69;

  /** Its node will not do, but another may. */
  public static final int TRY_ELSEWHERE = 75;

  /** Its node has found that the catalog is empty, old or another pool's. */
  public static final int WRONG_CATALOG = 78;

  private static final int SIGKILL = 128 + 9;
  private static final int SIGTERM = 128 + 15;

  private ExitStatus() {}

  /** By an operator, say, or by a kernel that is short of memory. */
  public static boolean wasKilled(int status) {
    return status == SIGKILL || status == SIGTERM;
  }
}
