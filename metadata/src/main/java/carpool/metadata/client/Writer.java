package carpool.metadata.client;

import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.ZnodePaths;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Applies a list of operations atomically and at most once, and knows which, even if the reply is
 * lost.
 *
 * <p>Every write begins by raising the version of a <i>receipt</i>, a node that nobody else writes
 * and that serves one write at a time. If the same write is sent again and fails at its receipt,
 * the first sending was applied.
 */
public final class Writer {
  private static final List<Code> CONFLICTS =
      List.of(Code.BADVERSION, Code.NODEEXISTS, Code.NONODE);
  private static final long CONNECTION_CHECK_MILLIS = 50;

  /** The version is -1 until the node exists. */
  private record Receipt(String path, int version) {}

  private final Session session;
  private final Deque<Receipt> idle = new ConcurrentLinkedDeque<>();
  private int writesUnderWay;
  private boolean released;

  public Writer(Session session) {
    this.session = session;
  }

  /**
   * Returns false if nothing was applied because a node was not as an operation expected. Either
   * way this was a {@link Session#barrier}.
   *
   * @param fence null for a client's write
   * @throws FencedException if the fence stopped it
   */
  public boolean write(Fence fence, List<Op> ops) {
    beginWrite();
    try {
      Receipt receipt = idle.poll();
      if (receipt == null) {
        String name = Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36);
        receipt = new Receipt(ZnodePaths.of(ZnodePaths.RECEIPTS, name), -1);
      }
      return session.retrying(new Write(receipt, fence, ops));
    } finally {
      endWrite();
    }
  }

  /** Deletes the receipts of clients that died. A live client that loses one makes another. */
  void sweep(long unusedSinceMillis) {
    for (Map.Entry<String, Stat> receipt :
        session.stats(session.children(ZnodePaths.RECEIPTS)).entrySet()) {
      Stat stat = receipt.getValue();
      if (stat != null && stat.getMtime() < unusedSinceMillis) {
        write(null, List.of(session.delete(receipt.getKey(), stat.getVersion())));
      }
    }
  }

  /**
   * Refuses further writes, and deletes our receipts. A write that is under way has one too, so
   * this waits for it while ZooKeeper is in reach. Closing the session next flushes the deletions.
   */
  public void release() {
    stopWriting();
    for (Receipt receipt = idle.poll(); receipt != null; receipt = idle.poll()) {
      session.tryWrite(List.of(session.delete(receipt.path(), -1)));
    }
  }

  private synchronized void beginWrite() {
    if (released) {
      throw new UnavailableException("the pool was closed", null);
    }
    writesUnderWay++;
  }

  private synchronized void endWrite() {
    writesUnderWay--;
    notifyAll();
  }

  private synchronized void stopWriting() {
    released = true;
    try {
      while (writesUnderWay > 0 && session.isConnected()) {
        wait(CONNECTION_CHECK_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private final class Write implements Session.Request<Boolean> {
    private final Receipt receipt;
    private final Fence fence;
    private final List<Op> ops = new ArrayList<>();
    private boolean sentBefore;

    Write(Receipt receipt, Fence fence, List<Op> payload) {
      this.receipt = receipt;
      this.fence = fence;
      ops.add(
          receipt.version() < 0
              ? session.create(receipt.path(), Session.EMPTY)
              : session.set(receipt.path(), Session.EMPTY, receipt.version()));
      if (fence != null) {
        ops.add(session.check(fence.path(), fence.version()));
      }
      ops.addAll(payload);
    }

    @Override
    public Boolean send(ZooKeeper zooKeeper) throws KeeperException, InterruptedException {
      try {
        zooKeeper.multi(ops);
        return applied();
      } catch (KeeperException e) {
        if (CONFLICTS.contains(e.code())) {
          return conflicted(e);
        }
        sentBefore = true;
        throw e;
      }
    }

    private boolean applied() {
      idle.push(new Receipt(receipt.path(), receipt.version() + 1));
      return true;
    }

    private boolean conflicted(KeeperException e) {
      int failed = firstFailure(e.getResults());
      if (failed == 0) {
        if (sentBefore && e.code() == Code.NONODE) {
          throw new UnavailableException("cannot tell whether a write was applied: try again", e);
        }
        return sentBefore && applied();
      }
      // A copy of this write could still be on its way, so then the receipt is not used again.
      if (!sentBefore) {
        idle.push(receipt);
      }
      if (fence != null && failed == 1) {
        throw new FencedException(fence.pod(), fence.epoch());
      }
      return false;
    }

    private static int firstFailure(List<OpResult> results) {
      int index = 0;
      while (((OpResult.ErrorResult) results.get(index)).getErr() == Code.OK.intValue()) {
        index++;
      }
      return index;
    }
  }
}
