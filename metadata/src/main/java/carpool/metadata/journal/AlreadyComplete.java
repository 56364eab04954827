package carpool.metadata.journal;

/**
 * Ends the submission of a late retry that has nothing to run. It is no failure. Nothing has been
 * stored, so that the later runs under its jobs' names keep their records.
 */
public final class AlreadyComplete extends RuntimeException {
  private static final long serialVersionUID = 1;

  AlreadyComplete(String message) {
    super(message);
  }
}
