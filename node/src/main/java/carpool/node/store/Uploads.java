package carpool.node.store;

import carpool.link.RefusedException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The uploads that a node is receiving, by {@link Offer#upload}. Thread-safe. */
public final class Uploads implements Closeable {
  static final long IDLE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Bounds the memory, and the open files. */
  static final int MAX_UPLOADS = 1024;

  private static final int BUSY = 503;

  private static final class Entry {
    final Offer offer;
    final IncomingUpload upload;
    volatile long heardNanos;

    Entry(Offer offer, IncomingUpload upload, long heardNanos) {
      this.offer = offer;
      this.upload = upload;
      this.heardNanos = heardNanos;
    }
  }

  private final BlobStore store;
  private final LongSupplier clockNanos;
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

  public Uploads(BlobStore store, LongSupplier clockNanos) {
    this.store = store;
    this.clockNanos = clockNanos;
  }

  /**
   * Returns the frames that are still wanted. With none, the blob is here, and durable after {@link
   * BlobStore#syncNames}.
   *
   * @throws RefusedException if there is no room for it
   */
  List<Gap> offer(Offer offer) throws IOException {
    Entry entry = heardOf(offer.upload());
    if (entry == null && store.confirm(offer.digest(), BlobStore.Claimant.LOAD)) {
      return List.of();
    }
    entry = entry == null ? begin(offer) : entry;
    if (!entry.offer.equals(offer)) {
      throw new RefusedException(BUSY, "another upload under way has the same id");
    }
    List<Gap> gaps = List.of();
    try {
      gaps = entry.upload.finish();
      return gaps;
    } finally {
      if (gaps.isEmpty()) {
        end(entry);
      }
    }
  }

  /** Stores whole frames. Those of an upload that has ended are ignored. */
  void write(long id, int firstFrame, byte[] source, int offset, int length) throws IOException {
    Entry entry = heardOf(id);
    if (entry != null) {
      entry.upload.write(firstFrame, source, offset, length);
    }
  }

  /** Frees what senders that have gone quiet were given. */
  public void expire() throws IOException {
    for (Entry entry : entries.values()) {
      if (clockNanos.getAsLong() - entry.heardNanos > IDLE_LIMIT_NANOS) {
        end(entry);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Entry entry : entries.values()) {
      end(entry);
    }
  }

  private synchronized Entry begin(Offer offer) throws IOException {
    Entry entry = entries.get(offer.upload());
    if (entry == null) {
      if (entries.size() >= MAX_UPLOADS) {
        throw new RefusedException(BUSY, "too many uploads are under way");
      }
      entry = new Entry(offer, new IncomingUpload(store, offer), clockNanos.getAsLong());
      entries.put(offer.upload(), entry);
    }
    return entry;
  }

  private Entry heardOf(long id) {
    Entry entry = entries.get(id);
    if (entry != null) {
      entry.heardNanos = clockNanos.getAsLong();
    }
    return entry;
  }

  private void end(Entry entry) throws IOException {
    entries.remove(entry.offer.upload(), entry);
    entry.upload.close();
  }
}
