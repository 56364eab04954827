package carpool.metadata.client;

/** A later attempt has taken over the pod. The one that gets this can write nothing more. */
public final class FencedException extends RuntimeException {
  public FencedException(int pod, long epoch) {
    super("attempt " + epoch + " of pod " + pod + " was deposed by a later one");
  }
}
