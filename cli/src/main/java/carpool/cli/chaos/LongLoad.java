package carpool.cli.chaos;

import carpool.cli.chaos.Event.Excuse;
import carpool.cli.host.Deadline;
import carpool.cli.host.Folders;
import carpool.cli.host.LinkRate;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A load from a machine of its own, whose port is so slow that nodes can lose their disks, and
 * heal, between its first chunk and its commit. Healing restores only what is committed, so the
 * load must make up its own lost copies. It may fail only if it lost as many disks as it has
 * copies.
 */
final class LongLoad {
  private static final String TABLE = "long_load";
  private static final Ledger ROWS = new Ledger(0, 600_000);
  private static final LinkRate SLOW_RATE = new LinkRate(2);

  private static final long HEAD_START_BYTES = 3_000_000;

  private static final long MIN_CHUNK_BYTES = 500_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final long POLL_MILLIS = 250;

  private final Switch network;
  private final Observer observer;
  private final Client client;
  private final int copies;
  private final AtomicInteger lostDisks = new AtomicInteger();
  private Future<?> load;

  LongLoad(Rig rig, int copies) throws IOException {
    this.network = rig.testbed().network();
    this.client = new Client("slow_loader", rig, Testbed.SLOW_CLIENT_PORT);
    this.observer = rig.observer();
    this.copies = copies;
  }

  /** Returns when the load has stored a chunk, or has ended. */
  void begin(Threads threads) throws IOException, InterruptedException {
    long startMillis = System.currentTimeMillis();
    network.throttle(Testbed.SLOW_CLIENT_PORT, SLOW_RATE);
    load =
        threads.begin(
            () -> client.load(TABLE, ROWS, "" + copies, Excuse.COPIES_LOST, this::isExcused));
    var deadline = Deadline.after(START_TIMEOUT);
    while (!load.isDone() && !deadline.hasPassed() && !hasStoredAChunk(startMillis)) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Call this just before a disk is wiped. */
  void noteLostDisk() {
    if (!load.isDone()) {
      lostDisks.incrementAndGet();
    }
  }

  int lostDisks() {
    return lostDisks.get();
  }

  /** Lets it go on at full speed, and returns when it has ended. */
  void finish() throws IOException, InterruptedException {
    network.unthrottle(Testbed.SLOW_CLIENT_PORT);
    Threads.await(List.of(load));
    client.rowsOf(TABLE);
  }

  /** Once its copies have been looked at. */
  void cleanUp() throws IOException, InterruptedException {
    Folders.delete(client.folder().resolve("rows"));
    if (client.rowsOf(TABLE).orElse(0L) > 0) {
      client.drop(TABLE);
    }
  }

  /** Other clients store blobs too, so its own port must have carried enough for one. */
  private boolean hasStoredAChunk(long sinceMillis) throws IOException, InterruptedException {
    return network.bytesSentWhileThrottled(Testbed.SLOW_CLIENT_PORT) >= HEAD_START_BYTES
        && observer.hasUncommittedBlob(MIN_CHUNK_BYTES, sinceMillis);
  }

  private boolean isExcused(String said) {
    return lostDisks() >= copies && said.contains("Its holders were lost before it was committed");
  }
}
