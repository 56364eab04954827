package carpool.shuffle.worker;

import carpool.link.Calls;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Speed;
import carpool.shuffle.protocol.SpeedTest;
import carpool.shuffle.protocol.Speeds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Carries out one {@link SpeedTest}. Thread-safe. */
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

  private final SpeedTest test;
  private final Calls calls;
  private final Executor shortlyAfter;
  private final LongSupplier clockMillis;
  private final long startMillis;
  private final List<Transfer> transfers;
  private final CompletableFuture<Speeds> result = new CompletableFuture<>();

  SpeedTester(SpeedTest test, Calls calls, Executor shortlyAfter, LongSupplier clockMillis) {
    if (Messages.unsigned(test.getBytes()) > MAX_BYTES
        || test.getLimitMillis() > MAX_LIMIT_MILLIS) {
      throw new MalformedException("a speed test asks for too much");
    }
    this.test = test;
    this.calls = calls;
    this.shortlyAfter = shortlyAfter;
    this.clockMillis = clockMillis;
    startMillis = clockMillis.getAsLong();
    transfers =
        Messages.unsigned(test.getPeersList()).stream().map(peer -> new Transfer()).toList();
  }

  CompletableFuture<Speeds> run() {
    for (int echo = 0; echo < ECHOES_AT_ONCE; echo++) {
      for (int index = 0; index < transfers.size(); index++) {
        sendMore(index);
      }
    }
    stopAfter(test.getLimitMillis());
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
    int bytes = Math.min(MAX_ECHO_BYTES, test.getBytes() - transfer.sentBytes);
    if (bytes > 0 && !result.isDone()) {
      transfer.sentBytes += bytes;
      calls
          .call(test.getPeersList().get(index), Messages.encode(Messages.echo(bytes)), new Meter())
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
    return transfers.stream().allMatch(transfer -> transfer.returnedBytes == test.getBytes());
  }

  private synchronized void finish() {
    long elapsedMillis = clockMillis.getAsLong() - startMillis;
    Speeds.Builder speeds = Speeds.newBuilder();
    for (int index = 0; index < transfers.size(); index++) {
      Transfer transfer = transfers.get(index);
      long millis = transfer.returnedBytes == test.getBytes() ? transfer.millis : elapsedMillis;
      speeds.addSpeeds(
          Speed.newBuilder()
              .setPeer(test.getPeers(index))
              .setBytes(transfer.returnedBytes)
              .setMillis(millis));
    }
    result.complete(speeds.build());
  }
}
