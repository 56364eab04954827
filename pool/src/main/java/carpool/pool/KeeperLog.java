package carpool.pool;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's log and snapshots, made to survive a power loss. It also tells how far the log goes
 * and whether a write to it failed.
 */
final class KeeperLog extends FileTxnSnapLog {
  private final KeeperFolder folder;
  private volatile long appendedZxid;
  private volatile long rolledAtZxid;
  private volatile boolean failed;
  private volatile boolean newFile = true;

  KeeperLog(KeeperFolder folder) throws IOException {
    super(folder.data().toFile(), folder.data().toFile());
    this.folder = folder;
  }

  /** The last write appended since this log was opened, committed or not. */
  long appendedZxid() {
    return appendedZxid;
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
    } catch (IOException e) {
      failed = true;
      throw e;
    }
  }

  /** A log cannot be read without a snapshot to start from, even the empty one of a new pool. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean atomic)
      throws IOException {
    File snapshot = super.save(tree, sessions, true);
    folder.sync();
    return snapshot;
  }

  @Override
  public boolean truncateLog(long zxid) {
    boolean truncated = super.truncateLog(zxid);
    appendedZxid = Math.min(appendedZxid, zxid);
    rolledAtZxid = appendedZxid;
    newFile = true;
    try {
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
