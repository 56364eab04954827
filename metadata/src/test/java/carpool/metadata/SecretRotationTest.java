package carpool.metadata;

import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.PoolSecret;
import carpool.metadata.client.Ensemble;
import carpool.metadata.client.ZooKeeperAcls;
import carpool.metadata.security.SecretRotation;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replaces the secret of a pool with an external ZooKeeper, from each state that a kill can leave.
 */
class SecretRotationTest {
  /** In the order of the steps. */
  enum KilledAfter {
    NOTHING,
    DRAFT,
    NEXT,
    SOME_ACLS,
    ALL_ACLS,
    OLD_MOVED_ASIDE
  }

  @TempDir Path dir;
  private NIOServerCnxnFactory server;
  private PoolSpec spec;
  private Path poolDir;

  @BeforeEach
  void storeATable() throws Exception {
    server = new NIOServerCnxnFactory();
    server.configure(new InetSocketAddress("127.0.0.1", 0), 0);
    server.startup(new ZooKeeperServer(dir.toFile(), dir.toFile(), 500));
    String hosts = "127.0.0.1:" + server.getLocalPort();
    spec = new PoolSpec("a", List.of(), List.of(), hosts, "239.0.0.1", 9, true);
    poolDir = dir.resolve("pool");
    spec.write(poolDir);
    PoolSecret.create(PoolSpec.secretDir(poolDir));
    try (Pool pool = Pool.connect(poolDir)) {
      pool.catalog().commit(table("t", 2));
    }
  }

  @AfterEach
  void stop() {
    server.shutdown();
  }

  @ParameterizedTest
  @EnumSource
  void theTableSurvivesAndTheOldSecretOpensNoZnode(KilledAfter step) throws Exception {
    PoolSecret old = PoolSecret.load(PoolSpec.secretDir(poolDir));
    Ensemble before = Ensemble.of(() -> spec, old);
    try (CuratorFramework client = before.newClient()) {
      client.start();
      client.blockUntilConnected();
      ZooKeeper openSession = client.getZookeeperClient().getZooKeeper();
      List<String> znodes = ZKUtil.listSubTreeBFS(openSession, before.root());
      leaveAsIfKilled(step, old, openSession);
      if (step.compareTo(KilledAfter.NEXT) >= 0) {
        assertThatThrownBy(() -> Pool.open(poolDir)).hasMessageContaining("rotate-secret");
      }

      var rotation = new SecretRotation(poolDir);
      rotation.prepare();
      rotation.commit();

      assertThat(znodes).hasSizeGreaterThan(5);
      for (String znode : znodes) {
        assertThatThrownBy(() -> openSession.getData(znode, false, null))
            .isInstanceOf(KeeperException.NoAuthException.class);
        assertThatThrownBy(() -> openSession.setACL(znode, before.acl(), -1))
            .isInstanceOf(KeeperException.NoAuthException.class);
      }
    }
    try (Pool pool = Pool.connect(poolDir)) {
      assertThat(pool.catalog().tables()).containsExactly(table("t", 2));
      pool.catalog().commit(table("u", 2));
    }
    assertThat(poolDir).isDirectoryNotContaining("glob:**/secret.*");
  }

  private void leaveAsIfKilled(KilledAfter step, PoolSecret old, ZooKeeper session)
      throws IOException, InterruptedException, KeeperException {
    if (step == KilledAfter.NOTHING) {
      return;
    }
    new SecretRotation(poolDir).prepare();
    if (step == KilledAfter.DRAFT) {
      Files.delete(poolDir.resolve("secret.draft/pool.key"));
      return;
    }
    Path nextDir = Files.move(poolDir.resolve("secret.draft"), poolDir.resolve("secret.next"));
    PoolSecret next = PoolSecret.load(nextDir);
    if (step == KilledAfter.SOME_ACLS) {
      Ensemble after = Ensemble.of(() -> spec, next);
      session.setACL(after.root(), after.acl(), -1);
    } else if (step != KilledAfter.NEXT) {
      ZooKeeperAcls.replace(spec, old, next);
    }
    if (step == KilledAfter.OLD_MOVED_ASIDE) {
      Files.move(poolDir.resolve("secret"), poolDir.resolve("secret.old"));
    }
  }
}
