package carpool.node;

import java.util.concurrent.TimeUnit;

/** Finds the blobs that have rotted or vanished. The store reports them, and they are mended. */
final class Scrubber {
  /** A tenth of what a spinning disk can read. */
  private static final long BYTES_A_SECOND = 16 << 20;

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
      TimeUnit.MILLISECONDS.sleep(chargedBytes * 1000 / BYTES_A_SECOND);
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
