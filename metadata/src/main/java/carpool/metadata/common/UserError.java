package carpool.metadata.common;

/** The user's mistake, not ours. Its message says what to do, and is printed without a trace. */
public class UserError extends RuntimeException {
  public UserError(String message) {
    super(message);
  }

  public UserError(String message, Throwable cause) {
    super(message, cause);
  }
}
