package carpool.link;

/** A call got no answer. The peer may or may not have acted on it. */
public final class UnreachableException extends RuntimeException {
  public UnreachableException(String message) {
    super(message);
  }

  public UnreachableException(String message, Throwable cause) {
    super(message, cause);
  }
}
