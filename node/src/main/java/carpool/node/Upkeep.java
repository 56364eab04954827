package carpool.node;

import carpool.pool.Inventory;
import carpool.pool.Pool;
import carpool.pool.UnavailableException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node <em>reviews</em> its store: reads an inventory, collects garbage, and mends.
 * Every node's inventories cross the link, so reviews are rare unless something prompts one.
 */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  private static final long TICK_MILLIS = 250;
  private static final long GLANCE_MILLIS = 5_000;
  private static final long FIRST_RETRY_NANOS = 1_000_000_000;

  /** During a night most job records have changed by the next review, and the link is precious. */
  private static final int NIGHT_SLOWDOWN = 5;

  private final BlobStore store;
  private final Mender mender;
  private final StoreClient client;
  private final Patience patience;
  private final Collector collector;
  private final AtomicBoolean prompted = new AtomicBoolean(true);
  private long dueNanos;
  private long retryNanos = FIRST_RETRY_NANOS;
  private long damagesSeen;

  Upkeep(int self, BlobStore store, Mender mender, StoreClient client, Patience patience) {
    this.store = store;
    this.mender = mender;
    this.client = client;
    this.patience = patience;
    this.collector = new Collector(self, store, patience.garbage(), System::nanoTime);
  }

  /**
   * Returns when the store has all that can be had. Holders that do not answer may be starting too,
   * and are given a little time. What is still missing then is left to the background.
   */
  void catchUp(Pool pool) throws InterruptedException {
    Inventory inventory = awaitInventory(pool);
    long progressNanos = System.nanoTime();
    while (true) {
      Mender.Outcome outcome = mender.mend(inventory.files());
      if (outcome.mended() > 0) {
        progressNanos = System.nanoTime();
      }
      if (!outcome.worthWaiting()
          || System.nanoTime() - progressNanos > patience.catchUp().toNanos()) {
        return;
      }
      Thread.sleep(2 * TICK_MILLIS);
    }
  }

  /** Starts the background work, which ends with {@code resources}. */
  void begin(Pool pool, BooleanSupplier leads, Resources resources) {
    Scrubber scrubber = new Scrubber(store);
    resources.add(pool.catalog().watch(() -> prompted.set(true)));
    Replicator replicator = new Replicator(pool, client, patience, resources.threads("repair", 4));
    resources.add(
        pool.membership()
            .watchLive(
                () -> {
                  replicator.noteMembers(pool.membership().live());
                  if (mender.missingCopies() > 0) {
                    prompted.set(true);
                  }
                }));
    resources.add(
        new Chore(
            "replicate",
            TICK_MILLIS,
            () -> {
              if (leads.getAsBoolean()) {
                replicator.repairIfDue();
              }
            }));
    resources.add(new Chore("review", TICK_MILLIS, () -> reviewIfDue(pool)));
    resources.add(new Chore("scrub", patience.scrub().toMillis(), scrubber::scrub));
    resources.add(new Chore("glance", GLANCE_MILLIS, scrubber::glance));
  }

  private static Inventory awaitInventory(Pool pool) throws InterruptedException {
    while (true) {
      try {
        return pool.holdings().inventory();
      } catch (UnavailableException e) {
        LOG.info("waiting for ZooKeeper");
        Thread.sleep(TICK_MILLIS);
      }
    }
  }

  private void reviewIfDue(Pool pool) throws IOException, InterruptedException {
    long damages = store.damagesFound();
    if (prompted.getAndSet(false) || damages != damagesSeen) {
      retryNanos = FIRST_RETRY_NANOS;
    } else if (System.nanoTime() - dueNanos < 0) {
      return;
    }
    damagesSeen = damages;
    long waitNanos = retryNanos;
    try {
      waitNanos = review(pool);
    } finally {
      dueNanos = System.nanoTime() + waitNanos;
      retryNanos = Math.min(2 * retryNanos, patience.review().toNanos());
    }
  }

  /** Returns how long the next review can wait. */
  private long review(Pool pool) throws IOException, InterruptedException {
    Inventory inventory =
        collector.collect(pool.holdings()::inventory, new Peers(client)::holdsIntact);
    if (mender.mend(inventory.files()).missing() > 0) {
      return retryNanos;
    }
    if (collector.hasGarbageInGrace()) {
      return patience.garbage().toNanos();
    }
    return patience.review().toNanos()
        * (inventory.unfinishedJobs().isEmpty() ? 1 : NIGHT_SLOWDOWN);
  }
}
