package carpool.shuffle.worker;

import carpool.link.Calls;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.shuffle.protocol.Request;
import carpool.shuffle.protocol.Speed;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Carries out one {@link Request.SpeedTest}. Thread-safe. */
final class SpeedTester {
  private static final int MAX_BYTES = 4 << 20;
  private static final int MAX_LIMIT_MILLIS = 10_000;
  private static final int MAX_ECHO_BYTES = 32 << 10;
  private static final int ECHOES_AT_ONCE = 4;

  private static final class Transfer {
    int sentBytes;
    int returnedBytes;
    long millis;
  }

  private final Request.SpeedTest test;
  private final Calls calls;
  private final Executor shortlyAfter;
  private final LongSupplier clockMillis;
  private final long startMillis;
  private final List<Transfer> transfers;
  private final CompletableFuture<List<Speed>> result = new CompletableFuture<>();

  SpeedTester(
      Request.SpeedTest test, Calls calls, Executor shortlyAfter, LongSupplier clockMillis) {
    if (test.bytes() > MAX_BYTES || test.limitMillis() > MAX_LIMIT_MILLIS) {
      throw new MalformedException("a speed test asks for too much");
    }
    this.test = test;
    this.calls = calls;
    this.shortlyAfter = shortlyAfter;
    this.clockMillis = clockMillis;
    startMillis = clockMillis.getAsLong();
    transfers = test.peers().stream().map(peer -> new Transfer()).toList();
  }

  CompletableFuture<List<Speed>> run() {
    for (int echo = 0; echo < ECHOES_AT_ONCE; echo++) {
      for (int index = 0; index < transfers.size(); index++) {
        sendMore(index);
      }
    }
    stopAfter(test.limitMillis());
    return result;
  }

  private void stopAfter(long millis) {
    if (millis <= 0 || isComplete()) {
      finish();
    } else if (!result.isDone()) {
      shortlyAfter.execute(() -> stopAfter(millis - ShuffleWorker.LAST_FRAMES_MILLIS));
    }
  }

  /** An echo that fails is not repeated, so its peer does not finish. */
  private synchronized void sendMore(int index) {
    Transfer transfer = transfers.get(index);
    int bytes = Math.min(MAX_ECHO_BYTES, test.bytes() - transfer.sentBytes);
    if (bytes > 0 && !result.isDone()) {
      transfer.sentBytes += bytes;
      calls
          .call(test.peers().get(index), new Request.Echo(bytes).encode(), new Meter())
          .thenRun(() -> returned(index, bytes));
    }
  }

  private synchronized void returned(int index, int bytes) {
    transfers.get(index).returnedBytes += bytes;
    transfers.get(index).millis = clockMillis.getAsLong() - startMillis;
    if (isComplete()) {
      finish();
    } else {
      sendMore(index);
    }
  }

  private synchronized boolean isComplete() {
    return transfers.stream().allMatch(transfer -> transfer.returnedBytes == test.bytes());
  }

  private synchronized void finish() {
    long elapsedMillis = clockMillis.getAsLong() - startMillis;
    List<Speed> speeds = new ArrayList<>();
    for (int index = 0; index < transfers.size(); index++) {
      Transfer transfer = transfers.get(index);
      long millis = transfer.returnedBytes == test.bytes() ? transfer.millis : elapsedMillis;
      speeds.add(new Speed(test.peers().get(index), transfer.returnedBytes, millis));
    }
    result.complete(speeds);
  }
}
