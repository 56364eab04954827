package carpool.node;

import carpool.planner.Limits;
import java.util.concurrent.TimeUnit;

/** Finds the blobs that have rotted or vanished. The store reports them, and they are mended. */
final class Scrubber {
  /** What a seek costs, in bytes. */
  private static final long MIN_CHARGE_BYTES = 64 << 10;

  private final BlobStore store;

  Scrubber(BlobStore store) {
    this.store = store;
  }

  /** Reads every blob through, slowly. */
  void scrub() throws InterruptedException {
    for (BlobStore.Blob blob : store.list()) {
      store.verify(blob.digest());
      long chargedBytes = Math.max(blob.bytes(), MIN_CHARGE_BYTES);
      TimeUnit.MILLISECONDS.sleep(chargedBytes * 1000 / Limits.SCRUB_BYTES_PER_SECOND);
    }
  }

  /** Reads only the blobs whose files are gone or have changed length. */
  void glance() {
    for (BlobStore.Blob blob : store.list()) {
      if (!blob.damaged() && !store.looksIntact(blob)) {
        store.verify(blob.digest());
      }
    }
  }
}
