package carpool.link;

import java.util.concurrent.CompletableFuture;

/** Reliable requests and answers between nodes. Thread-safe. */
public interface Calls {
  /** The largest request, and the largest answer. */
  int MAX_MESSAGE_BYTES = 16 << 20;

  /**
   * Sends a request, at most once, and in no set order with other calls. Never blocks or throws.
   *
   * <p>The result fails with {@link RefusedException} if the handler failed, and with {@link
   * UnreachableException} if the connection was refused or lost, or the peer has been silent for
   * about four seconds. A live peer may take any time to answer.
   *
   * @param request must not change until the result completes
   * @param meter is given the wire bytes of both directions before the result completes
   */
  CompletableFuture<byte[]> call(int node, byte[] request, Meter meter);

  /** The bytes of all answers so far, counted as they arrive. It is 0 where none cross the link. */
  default long receivedBytes() {
    return 0;
  }

  /**
   * How long ago the last byte of any answer came from the node, even of one that is not yet
   * complete. It is {@link Long#MAX_VALUE} if none is known to have come.
   */
  default long silentMillis(int node) {
    return Long.MAX_VALUE;
  }
}
