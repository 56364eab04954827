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

  /** This handler, with the bytes of each answer added to the meter. */
  default CallHandler countingAnswers(Meter meter) {
    return request -> {
      CompletableFuture<byte[]> answer = handle(request);
      answer.thenAccept(bytes -> meter.add(bytes.length));
      return answer;
    };
  }
}
