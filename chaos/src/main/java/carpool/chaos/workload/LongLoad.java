package carpool.chaos.workload;

import carpool.chaos.history.Event.Excuse;
import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Observer;
import carpool.chaos.testbed.Switch;
import carpool.chaos.testbed.Testbed;
import carpool.chaos.testbed.Threads;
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
 * copies, and must then succeed when it is run again.
 */
public final class LongLoad {
  private static final String TABLE = "long_load";

  /**
   * About 35 MB of chunks. A loader sends 24 MiB of them at a time, and nodes store none before all
   * of those have been sent, so a smaller load would store its chunks only as it ends.
   */
  private static final int PARCELS = 1_400_000;

  private static final long HEAD_START_BYTES = 24_000_000;
  private static final LinkRate HEAD_START_RATE = new LinkRate(10);
  private static final LinkRate SLOW_RATE = new LinkRate(1);

  /** Far more than the other clients have uncommitted at any time. */
  private static final long MIN_STORED_BYTES = 20_000_000;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final long POLL_MILLIS = 250;

  private final Switch network;
  private final Observer observer;
  private final Client client;
  private final Ledger rows;
  private final int copies;
  private final AtomicInteger lostDisks = new AtomicInteger();
  private Future<?> load;

  /**
   * @param number gives it rows of its own, since chunks that the nodes still have are not sent
   */
  public LongLoad(ChaosContext chaosContext, int number, int copies) throws IOException {
    this.network = chaosContext.testbed().network();
    this.client = new Client("slow_loader", chaosContext, Testbed.SLOW_CLIENT_PORT);
    this.observer = chaosContext.observer();
    this.rows = new Ledger(number, PARCELS);
    this.copies = copies;
  }

  /** Returns when the load has stored most of its chunks, or has ended. */
  public void begin(Threads threads) throws IOException, InterruptedException {
    long startMillis = System.currentTimeMillis();
    network.throttle(Testbed.SLOW_CLIENT_PORT, HEAD_START_RATE);
    load =
        threads.begin(
            () -> client.load(TABLE, rows, "" + copies, Excuse.COPIES_LOST, this::isExcused));
    var deadline = Deadline.after(START_TIMEOUT);
    while (!load.isDone() && !deadline.hasPassed() && !hasHadItsHeadStart()) {
      Thread.sleep(POLL_MILLIS);
    }
    network.throttle(Testbed.SLOW_CLIENT_PORT, SLOW_RATE);
    while (!load.isDone()
        && !deadline.hasPassed()
        && observer.uncommittedBytesSince(startMillis) < MIN_STORED_BYTES) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Call this just before a disk is wiped. */
  public void noteLostDisk() {
    if (!load.isDone()) {
      lostDisks.incrementAndGet();
    }
  }

  public int lostDisks() {
    return lostDisks.get();
  }

  /** Lets it go on at full speed, and returns when it has ended. */
  public void finish() throws IOException, InterruptedException {
    network.unthrottle(Testbed.SLOW_CLIENT_PORT);
    Threads.await(List.of(load));
    boolean hasLostCopies = client.terminal().lastExcuse() == Excuse.COPIES_LOST;
    client.rowsOf(TABLE);
    if (hasLostCopies) {
      client.load(TABLE, rows, false, "" + copies);
      client.rowsOf(TABLE);
    }
  }

  /** Once its copies have been looked at. */
  public void cleanUp() throws IOException, InterruptedException {
    Folders.delete(client.folder().resolve("rows"));
    if (client.rowsOf(TABLE).orElse(0L) > 0) {
      client.drop(TABLE);
    }
  }

  private boolean hasHadItsHeadStart() throws IOException, InterruptedException {
    return network.bytesSentWhileThrottled(Testbed.SLOW_CLIENT_PORT) >= HEAD_START_BYTES;
  }

  private boolean isExcused(String said) {
    return lostDisks() >= copies
        && said.contains("Its holders were lost before it was committed")
        && said.contains("Nothing was changed: run it again");
  }
}
