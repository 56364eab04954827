package carpool.link;

import java.util.concurrent.CompletableFuture;

/** Answers {@link Calls}. */
public interface CallHandler {
  /**
   * Called from many threads, none of which does network I/O. It may block on a disk, but should
   * wait for other nodes through its result, as the threads are few. To answer with an error, throw
   * {@link RefusedException} or fail the result with it.
   */
  CompletableFuture<byte[]> handle(byte[] request);
}
