package carpool.metadata.common;

/** This process and the pool belong to releases that cannot work together. */
public final class OtherReleaseException extends UserError {
  /**
   * @param problem who runs which release, as a sentence without its full stop
   */
  public OtherReleaseException(String problem) {
    super(
        problem
            + ". Nothing was changed. Releases cannot be mixed: stop every node, install one"
            + " release on all nodes and clients, and start the nodes again.");
  }
}
