package carpool.metadata;

import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.PoolSecret;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalEnsembleTest {
  @Test
  void poolsShareAnEnsembleAndOnlyTheSecretOpensOne(@TempDir Path dir) throws Exception {
    NIOServerCnxnFactory server = new NIOServerCnxnFactory();
    server.configure(new InetSocketAddress("127.0.0.1", 0), 0);
    server.startup(new ZooKeeperServer(dir.toFile(), dir.toFile(), 500));
    String hosts = "127.0.0.1:" + server.getLocalPort();
    try (Pool ours = connect(dir.resolve("ours"), "a", hosts);
        Pool neighbour = connect(dir.resolve("neighbour"), "b", hosts)) {
      ours.catalog().commit(table("t", 2));
      assertThat(ours.catalog().tables()).containsExactly(table("t", 2));
      assertThat(neighbour.catalog().tables()).isEmpty();
      assertThatThrownBy(
              () -> {
                try (Pool impostor = connect(dir.resolve("impostor"), "a", hosts)) {
                  impostor.catalog().table("t");
                }
              })
          .isInstanceOf(UserError.class)
          .hasMessageContaining("another secret");
    } finally {
      server.shutdown();
    }
  }

  private static Pool connect(Path dir, String id, String hosts) throws Exception {
    new PoolSpec(id, List.of(), List.of(), hosts, "239.0.0.1", 9, true).write(dir);
    PoolSecret.create(PoolSpec.secretDir(dir));
    return Pool.connect(dir);
  }
}
