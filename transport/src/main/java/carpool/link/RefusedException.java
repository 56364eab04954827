package carpool.link;

/** A call was answered with an error. A handler throws this, and the caller gets a copy. */
public final class RefusedException extends RuntimeException {
  /** The code of a handler that failed with any other exception. */
  public static final int UNEXPECTED = 0;

  private final int code;

  public RefusedException(int code, String message) {
    super(message);
    this.code = code;
  }

  /** What kind of error this is. Each service defines its own codes. */
  public int code() {
    return code;
  }
}
