package carpool.metadata.client;

import carpool.link.PoolSecret;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;

/** The ACLs that keep a pool's subtree of an external ZooKeeper to the holders of its secret. */
public final class ZooKeeperAcls {
  private static final int CONNECT_SECONDS = 30;

  private interface Work {
    void with(ZooKeeper zooKeeper) throws KeeperException, InterruptedException;
  }

  private ZooKeeperAcls() {}

  /**
   * @throws UserError if ZooKeeper does not answer, or that secret does not open the pool's subtree
   */
  public static void requireAccess(PoolSpec spec, PoolSecret secret) {
    Ensemble ensemble = Ensemble.of(() -> spec, secret);
    connected(ensemble, zooKeeper -> childrenOf(ensemble.root(), zooKeeper));
  }

  /**
   * Leaves every znode of the pool to the new secret alone. It may be repeated after a failure.
   * ZooKeeper checks the ACL of each request, so this also shuts out sessions that are open.
   */
  public static void replace(PoolSpec spec, PoolSecret oldSecret, PoolSecret newSecret) {
    Ensemble before = Ensemble.of(() -> spec, oldSecret);
    Ensemble after = Ensemble.of(() -> spec, newSecret);
    connected(
        after,
        zooKeeper -> {
          zooKeeper.addAuthInfo("digest", before.login().getBytes(StandardCharsets.UTF_8));
          Deque<String> left = new ArrayDeque<>(List.of(after.root()));
          while (!left.isEmpty()) {
            // A znode is closed before it is listed, so the old secret can add no child unseen.
            String path = left.pop();
            setAcl(path, after.acl(), zooKeeper);
            childrenOf(path, zooKeeper).forEach(child -> left.push(path + "/" + child));
          }
        });
  }

  private static void setAcl(String path, List<ACL> acl, ZooKeeper zooKeeper)
      throws KeeperException, InterruptedException {
    try {
      zooKeeper.setACL(path, acl, -1);
    } catch (KeeperException.NoNodeException gone) {
      // It was a stopped node's ephemeral znode, or the pool has never run.
    }
  }

  private static List<String> childrenOf(String path, ZooKeeper zooKeeper)
      throws KeeperException, InterruptedException {
    try {
      return zooKeeper.getChildren(path, false);
    } catch (KeeperException.NoNodeException gone) {
      return List.of();
    }
  }

  private static void connected(Ensemble ensemble, Work work) {
    String silent =
        "ZooKeeper at "
            + ensemble.connectString()
            + " does not answer. Run this again when it does.";
    try (CuratorFramework client = ensemble.newClient()) {
      client.start();
      if (!client.blockUntilConnected(CONNECT_SECONDS, TimeUnit.SECONDS)) {
        throw new UnavailableException(silent, null);
      }
      work.with(client.getZookeeperClient().getZooKeeper());
    } catch (KeeperException.NoAuthException e) {
      throw new UserError(
          "this machine's secret does not open %s in ZooKeeper. If the secret was replaced on another machine, copy secret/ from there. Otherwise someone has changed that znode's ACL, and ZooKeeper's administrator must restore it."
              .formatted(e.getPath()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for ZooKeeper", e);
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new UnavailableException(silent, e);
    }
  }
}
