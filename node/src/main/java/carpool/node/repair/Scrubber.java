package carpool.node.repair;

import carpool.node.store.BlobStore;
import carpool.planner.Limits;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Finds the blobs that have rotted or vanished. The store reports them, and they are mended. */
final class Scrubber {
  /** What a seek costs, in bytes. */
  private static final long MIN_CHARGE_BYTES = 64 << 10;

  /** So much of each pass is too little to get in any job's way. */
  private static final long UNHINDERED_BYTES = 1L << 30;

  private final BlobStore store;
  private final BooleanSupplier areJobsRunning;

  Scrubber(BlobStore store, BooleanSupplier areJobsRunning) {
    this.store = store;
    this.areJobsRunning = areJobsRunning;
  }

  /** Reads every blob through, slowly, and more slowly still while jobs need the disks. */
  void scrub() throws InterruptedException {
    long doneBytes = 0;
    for (BlobStore.Blob blob : store.list()) {
      store.verify(blob.digest());
      long chargedBytes = Math.max(blob.bytes(), MIN_CHARGE_BYTES);
      doneBytes += blob.bytes();
      long bytesPerSecond =
          doneBytes > UNHINDERED_BYTES && areJobsRunning.getAsBoolean()
              ? Limits.SCRUB_BYTES_PER_SECOND_DURING_JOBS
              : Limits.SCRUB_BYTES_PER_SECOND;
      TimeUnit.MILLISECONDS.sleep(chargedBytes * 1000 / bytesPerSecond);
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
