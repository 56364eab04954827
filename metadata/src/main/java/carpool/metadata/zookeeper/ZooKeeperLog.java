package carpool.metadata.zookeeper;

import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * ZooKeeper's log and snapshots, made to survive a power loss. It also tells how far the log goes
 * and whether a write to it failed, and refuses to replay a log with records missing.
 */
final class ZooKeeperLog extends FileTxnSnapLog {
  private final ZooKeeperFolder folder;
  private final boolean isAlone;
  private volatile long appendedZxid;
  private final AtomicLong durableZxid = new AtomicLong();
  private volatile long truncatedAtZxid;
  private volatile long rolledAtZxid;
  private volatile boolean failed;
  private volatile boolean newFile = true;

  ZooKeeperLog(ZooKeeperFolder folder, boolean isAlone) throws IOException {
    super(folder.data().toFile(), folder.data().toFile());
    this.folder = folder;
    this.isAlone = isAlone;
  }

  /** The last write appended since this log was opened, committed or not. */
  long appendedZxid() {
    return appendedZxid;
  }

  /** The last write that is known to be in the files. */
  long durableZxid() {
    return durableZxid.get();
  }

  /**
   * Within an epoch zxids are consecutive, so a gap shows. An epoch's last one could be any, so the
   * folder has a milestone for each: see {@link Peer#setCurrentEpoch}. The digests in the log
   * cannot serve here, since they also differ after many a sound catch-up by snapshot.
   */
  @Override
  public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    boolean isWhole = false;
    try {
      folder.repairLogs();
      NavigableSet<Long> unreached = folder.milestones();
      long[] last = {0};
      long restored =
          super.restore(
              tree,
              sessions,
              (header, txn, digest) -> {
                requireNext(Math.max(last[0], snapshotZxid()), header.getZxid());
                last[0] = Math.max(last[0], header.getZxid());
                unreached.remove(header.getZxid());
                listener.onTxnLoaded(header, txn, digest);
              });
      Long missing = unreached.higher(snapshotZxid());
      if (missing != null || restored < truncatedAtZxid) {
        throw new IOException(
            "the log has lost transaction 0x%x"
                .formatted(missing == null ? truncatedAtZxid : missing));
      }
      // One of several servers gets the lost end back from the others: see Admission.
      if (isAlone) {
        folder.logEnd().requireReachedBy(restored);
      }
      durableZxid.set(restored);
      isWhole = true;
      return restored;
    } finally {
      failed |= !isWhole;
    }
  }

  /**
   * Records how far the files go, so that a lone server notices at its next start if they have lost
   * their end.
   */
  void noteEnd() throws IOException {
    if (isAlone) {
      synchronized (folder) {
        folder.logEnd().write(durableZxid.get());
      }
    }
  }

  private long snapshotZxid() {
    return getLastSnapshotInfo() == null ? 0 : getLastSnapshotInfo().zxid;
  }

  private static void requireNext(long previous, long zxid) {
    if (zxid > previous + 1 && ZxidUtils.getCounterFromZxid(zxid) != 1) {
      throw new IllegalStateException(
          "the log has lost the transactions between 0x%x and 0x%x".formatted(previous, zxid));
    }
  }

  /** Memory may then be ahead of the disk, and catching up from there would leave a gap in it. */
  boolean failed() {
    return failed;
  }

  @Override
  public boolean append(Request request) throws IOException {
    try {
      boolean appended = super.append(request);
      if (appended) {
        appendedZxid = request.getHdr().getZxid();
      }
      return appended;
    } catch (IOException e) {
      failed = true;
      throw e;
    }
  }

  @Override
  public void commit() throws IOException {
    try {
      super.commit();
      if (newFile && appendedZxid > rolledAtZxid) {
        folder.sync();
        newFile = false;
      }
      durableZxid.accumulateAndGet(appendedZxid, Math::max);
      noteEnd();
    } catch (IOException e) {
      failed = true;
      throw e;
    }
  }

  /** A log cannot be read without a snapshot to start from, even the empty one of a new pool. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean atomic)
      throws IOException {
    long zxid = tree.lastProcessedZxid;
    File snapshot = super.save(tree, sessions, true);
    folder.sync();
    durableZxid.accumulateAndGet(zxid, Math::max);
    return snapshot;
  }

  @Override
  public boolean truncateLog(long zxid) {
    try {
      folder.removeMilestonesAfter(zxid);
      truncatedAtZxid = durableZxid.accumulateAndGet(zxid, Math::min);
      noteEnd();
      boolean truncated = super.truncateLog(zxid);
      appendedZxid = Math.min(appendedZxid, zxid);
      rolledAtZxid = appendedZxid;
      newFile = true;
      folder.sync();
      return truncated;
    } catch (IOException e) {
      failed = true;
      return false;
    }
  }

  @Override
  public void rollLog() throws IOException {
    super.rollLog();
    rolledAtZxid = appendedZxid;
    newFile = true;
  }
}
