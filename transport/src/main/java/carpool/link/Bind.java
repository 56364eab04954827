package carpool.link;

import java.net.BindException;
import java.net.SocketAddress;

/** Reports a failure to listen in one way for every kind of socket. */
public final class Bind {
  private Bind() {}

  /** The system's own message does not say which address it means. */
  public static BindException failure(SocketAddress address, Throwable cause) {
    BindException failure =
        new BindException("cannot listen on " + address + ": " + cause.getMessage());
    failure.initCause(cause);
    return failure;
  }
}
