package carpool.cli.command;

/** The exit statuses that a scheduler can act on, besides picocli's 0, 1 and 2. */
public final class Exit {
  /** The pool is down or silent. Trying again later may do, and is safe. */
  public static final int UNAVAILABLE = 3;

  /** Every job is complete, but the night ended after its deadline. */
  public static final int LATE = 4;

  private Exit() {}
}
