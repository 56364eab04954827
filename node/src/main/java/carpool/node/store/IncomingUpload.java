package carpool.node.store;

import carpool.link.Digest;
import carpool.link.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A blob that arrives in frames, in any order. They go straight to disk, and leave a bit each. */
final class IncomingUpload implements Closeable {
  private static final int MAX_GAPS_AN_ANSWER = 4096;

  private final BlobStore store;
  private final BlobStore.Draft draft;
  private final Digest digest;
  private final long bytes;
  private final int frameBytes;
  private final int frameCount;
  private final RandomAccessFile file;
  private final BitSet received = new BitSet();
  private boolean closed;

  /** Set while the bytes are hashed and synced, so that a late frame need not wait for that. */
  private volatile boolean sealed;

  IncomingUpload(BlobStore store, Offer offer) throws IOException {
    this.store = store;
    this.digest = offer.digest();
    this.bytes = offer.bytes();
    this.frameBytes = offer.frameBytes();
    this.frameCount = offer.frameCount();
    this.draft = store.draft(digest, bytes);
    try {
      this.file = new RandomAccessFile(draft.path().toFile(), "rw");
    } catch (IOException e) {
      draft.close();
      throw e;
    }
  }

  /** Stores one or more whole frames. */
  void write(int firstFrame, byte[] source, int offset, int length) throws IOException {
    long start = (long) firstFrame * frameBytes;
    long end = start + length;
    if (length == 0 || end > bytes || (length % frameBytes != 0 && end != bytes)) {
      throw new MalformedException("these are not whole frames of the upload");
    }
    if (sealed) {
      return;
    }
    synchronized (this) {
      if (!closed) {
        file.seek(start);
        file.write(source, offset, length);
        received.set(firstFrame, (int) ((end + frameBytes - 1) / frameBytes));
      }
    }
  }

  /** Returns what is still wanted; or nothing, having named the blob and closed this. */
  synchronized List<Gap> finish() throws IOException {
    if (closed) {
      // It expired, or another client finished it.
      return store.confirm(digest, BlobStore.Claimant.LOAD)
          ? List.of()
          : List.of(new Gap(0, frameCount));
    }
    if (received.cardinality() < frameCount) {
      return gaps();
    }
    sealed = true;
    try {
      if (!Digest.of(draft.path()).equals(digest)) {
        received.clear();
        return gaps();
      }
      draft.name(BlobStore.Claimant.LOAD);
      close();
      return List.of();
    } finally {
      sealed = false;
    }
  }

  private List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>();
    int first = received.nextClearBit(0);
    while (first < frameCount && gaps.size() < MAX_GAPS_AN_ANSWER) {
      int next = received.nextSetBit(first);
      int end = next < 0 ? frameCount : next;
      gaps.add(new Gap(first, end - first));
      first = received.nextClearBit(end);
    }
    if (first < frameCount) {
      gaps.add(new Gap(first, frameCount - first));
    }
    return gaps;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    try (draft) {
      file.close();
    }
  }
}
