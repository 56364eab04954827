package carpool.metadata.common;

/**
 * The pool is down, or ZooKeeper gave no answer for as long as we were willing to wait. A write
 * that ends this way may or may not have been applied, but never in part.
 */
public final class UnavailableException extends UserError {
  public UnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
