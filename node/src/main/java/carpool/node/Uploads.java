package carpool.node;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.RefusedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The uploads that a node is receiving, by the ids that their senders chose. Thread-safe. */
final class Uploads implements Closeable {
  static final long IDLE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(60);

  // Together these bound the memory: 256 bitmaps of at most 256 KiB.
  private static final int MAX_UPLOADS = 256;
  private static final long MAX_FRAMES = 1 << 21;

  private static final int BUSY = 503;

  private static final class Entry {
    final IncomingUpload upload;
    volatile long heardNanos;

    Entry(IncomingUpload upload, long heardNanos) {
      this.upload = upload;
      this.heardNanos = heardNanos;
    }
  }

  private final BlobStore store;
  private final LongSupplier clockNanos;
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

  Uploads(BlobStore store, LongSupplier clockNanos) {
    this.store = store;
    this.clockNanos = clockNanos;
  }

  /** True if the blob is here already, so that there is nothing to send. */
  boolean expect(long id, Digest digest, long bytes, int frameBytes) throws IOException {
    if (bytes == 0 || frameBytes == 0 || bytes / frameBytes >= MAX_FRAMES) {
      throw new MalformedException("an upload has from 1 to " + MAX_FRAMES + " frames");
    }
    if (store.confirm(digest, BlobStore.Claimant.LOAD)) {
      return true;
    }
    synchronized (this) {
      if (!entries.containsKey(id)) {
        if (entries.size() >= MAX_UPLOADS) {
          throw new RefusedException(BUSY, "too many uploads are under way");
        }
        IncomingUpload upload = new IncomingUpload(store, digest, bytes, frameBytes);
        entries.put(id, new Entry(upload, clockNanos.getAsLong()));
      }
    }
    return false;
  }

  /** Stores whole frames. Those of an upload that has ended are ignored. */
  void write(long id, int firstFrame, byte[] source, int offset, int length) throws IOException {
    Entry entry = heardOf(id);
    if (entry != null) {
      entry.upload.write(firstFrame, source, offset, length);
    }
  }

  /** See {@link StoreOp#FINISH}. */
  List<Gap> finish(long id) throws IOException {
    Entry entry = heardOf(id);
    if (entry == null) {
      throw new RefusedException(StoreClient.ABSENT, "no such upload");
    }
    List<Gap> gaps = List.of();
    try {
      gaps = entry.upload.finish();
      return gaps;
    } finally {
      if (gaps.isEmpty()) {
        end(id);
      }
    }
  }

  /** Frees what senders that have gone quiet were given. */
  void expire() throws IOException {
    for (Map.Entry<Long, Entry> entry : entries.entrySet()) {
      if (clockNanos.getAsLong() - entry.getValue().heardNanos > IDLE_LIMIT_NANOS) {
        end(entry.getKey());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (long id : entries.keySet()) {
      end(id);
    }
  }

  private Entry heardOf(long id) {
    Entry entry = entries.get(id);
    if (entry != null) {
      entry.heardNanos = clockNanos.getAsLong();
    }
    return entry;
  }

  private void end(long id) throws IOException {
    Entry entry = entries.remove(id);
    if (entry != null) {
      entry.upload.close();
    }
  }
}
