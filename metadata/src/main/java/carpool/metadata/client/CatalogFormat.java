package carpool.metadata.client;

import carpool.metadata.common.Json;
import carpool.metadata.common.OtherReleaseException;
import carpool.metadata.common.ZnodePaths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Keeps apart the releases that cannot work together. One that rewrites a later release's record
 * drops the fields that it does not know, and one that misreads the catalog deletes files.
 *
 * <p>The catalog holds the number of its format, which the first node of a later release raises.
 * Releases up to 0.4.0 do not look at that number. They are stopped by a notice that takes the
 * place of a record which they must read first, and cannot parse. A session that is open already is
 * stopped by the loss of its receipts, without which it can write nothing (see {@link Writer}).
 */
public final class CatalogFormat {
  /**
   * Raise it in each release whose records or messages the one before would misread, and move
   * {@link ZnodePaths#RECEIPTS} with it.
   */
  public static final int CURRENT = 7;

  public static final String NOTICE =
      "This pool has been upgraded. Install the release that its nodes run on this machine too.";

  private static final byte[] NOTICE_RECORD = Json.toBytes(NOTICE);

  private final Session session;

  public CatalogFormat(Session session) {
    this.session = session;
  }

  /**
   * Whether a node of this release has taken the catalog over.
   *
   * @throws OtherReleaseException if one of a later release has
   */
  public boolean isCurrent() {
    if (session.retrying(this::read) == CURRENT) {
      return true;
    }
    session.barrier(); // This server may only be lagging.
    return session.retrying(this::read) == CURRENT;
  }

  /**
   * A catalog that no node has ever joined belongs to no release, and passes.
   *
   * @throws OtherReleaseException if the pool's nodes last ran another release
   */
  public void requireCurrent() {
    // A node upgrades the catalog before it joins, so the number is read again last.
    if (!isCurrent() && session.stat(ZnodePaths.LIVE).getCversion() > 0 && !isCurrent()) {
      throw new OtherReleaseException(
          "the pool's nodes run an earlier release than this machine has, or have yet to start"
              + " under this one");
    }
  }

  /** In one step, locks out every earlier release. Their nodes should have stopped. */
  public void upgrade() {
    session.retrying(
        zooKeeper -> {
          var stat = new Stat();
          for (int found = read(zooKeeper, stat); found != CURRENT; found = read(zooKeeper, stat)) {
            try {
              zooKeeper.multi(stepsOfUpgrade(zooKeeper, found, stat.getVersion()));
            } catch (KeeperException.NodeExistsException
                | KeeperException.NotEmptyException
                | KeeperException.BadVersionException changed) {
              // Another node was first, which the next reading shows, or an old command has
              // written.
            }
          }
          return null;
        });
  }

  /** What each session checks before it reads or writes anything. */
  void refuseLaterFormat(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
    read(zooKeeper);
  }

  static boolean isNotice(byte[] record) {
    return Arrays.equals(record, NOTICE_RECORD);
  }

  private List<Op> stepsOfUpgrade(ZooKeeper zooKeeper, int found, int version)
      throws KeeperException, InterruptedException {
    List<Op> ops = new ArrayList<>();
    if (found == 0) {
      ops.add(session.create(ZnodePaths.FORMAT, Json.toBytes(CURRENT)));
      ops.addAll(lockingOutUnnumberedReleases(zooKeeper));
    } else {
      ops.add(session.set(ZnodePaths.FORMAT, Json.toBytes(CURRENT), version));
    }
    if (found <= 5) {
      ops.addAll(closingReceipts(zooKeeper, ZnodePaths.RECEIPTS_OF_FORMAT_5));
    }
    ops.addAll(closingReceipts(zooKeeper, ZnodePaths.RECEIPTS_OF_FORMAT_6));
    return ops;
  }

  private List<Op> lockingOutUnnumberedReleases(ZooKeeper zooKeeper)
      throws KeeperException, InterruptedException {
    List<Op> ops = new ArrayList<>();
    ops.add(session.create(ZnodePaths.NOTICE_TAG, Session.EMPTY));
    try {
      Stat stat = new Stat();
      byte[] id = zooKeeper.getData(session.absolute(ZnodePaths.EARLIER_IDENTITY), false, stat);
      ops.add(session.create(ZnodePaths.IDENTITY, id));
      ops.add(session.set(ZnodePaths.EARLIER_IDENTITY, NOTICE_RECORD, stat.getVersion()));
    } catch (KeeperException.NoNodeException none) {
      ops.add(session.create(ZnodePaths.EARLIER_IDENTITY, NOTICE_RECORD));
    }
    ops.addAll(closingReceipts(zooKeeper, ZnodePaths.EARLIER_RECEIPTS));
    return ops;
  }

  /** Empties the folder at once, since its receipts may be too many for one transaction. */
  private List<Op> closingReceipts(ZooKeeper zooKeeper, String path)
      throws KeeperException, InterruptedException {
    String folder = session.absolute(path);
    if (zooKeeper.exists(folder, false) == null) {
      return List.of(session.createWithoutChildren(path));
    }
    for (String receipt : zooKeeper.getChildren(folder, false)) {
      try {
        zooKeeper.delete(folder + "/" + receipt, -1);
      } catch (KeeperException.NoNodeException gone) {
        // Its owner or another node was first.
      }
    }
    return List.of(session.delete(path, -1), session.createWithoutChildren(path));
  }

  /** It is 0 in the catalogs of releases up to 0.4.0. */
  private int read(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
    return read(zooKeeper, null);
  }

  private int read(ZooKeeper zooKeeper, Stat stat) throws KeeperException, InterruptedException {
    try {
      byte[] json = zooKeeper.getData(session.absolute(ZnodePaths.FORMAT), false, stat);
      int format = Json.fromBytes(json, Integer.class);
      if (format > CURRENT) {
        throw new OtherReleaseException(
            "the pool has been upgraded to a later release than this machine has");
      }
      return format;
    } catch (KeeperException.NoNodeException none) {
      return 0;
    }
  }
}
