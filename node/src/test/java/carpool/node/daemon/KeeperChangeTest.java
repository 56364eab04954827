package carpool.node.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.Pool;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import carpool.metadata.spec.PoolSpec;
import carpool.node.Eventually;
import carpool.node.TestPool;
import carpool.node.store.Resources;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four nodes, of which node 0 is at first the only keeper. */
class KeeperChangeTest {
  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;
  private Pool pool;

  @BeforeEach
  void start() throws Exception {
    nodes = resources.add(new TestPool(dir, 4, 20_000_000));
    nodes.start(0, 1, 2, 3);
    pool = resources.add(Pool.connect(dir));
    Job job = new Job("job", "sql", "select 1");
    pool.journal().submit(new Night("night", List.of(job), 0, true, false, 0));
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void aSecondKeeperKeepsTheCatalogWhenTheFirstLosesItsDisk() throws Exception {
    awaitServing(pool.specStore().addKeeper(pool.spec(), 1));

    nodes.destroy(0);
    nodes.start(0);

    assertThat(pool.journal().job("job")).isPresent();
  }

  @Test
  void keepersThatMissedAChangeLearnOfItWithoutAQuorum() throws Exception {
    awaitServing(pool.specStore().addKeeper(pool.spec(), 1));
    PoolSpec before = pool.specStore().addKeeper(pool.spec(), 2);
    awaitServing(before);
    nodes.stop(1, 3);

    // Node 0 stops its server, and node 2 needs node 1, which stays, or node 3, which is new.
    PoolSpec after = moveKeeperWithoutAwaitingTheReply(before);
    // Each starts with the pool.json that a machine of its own would have.
    before.write(dir);
    nodes.start(1, 3);

    awaitServing(after);
    assertThat(pool.journal().job("job")).isPresent();
  }

  /** The servers may restart before they have replied, and then reply only with the next quorum. */
  private PoolSpec moveKeeperWithoutAwaitingTheReply(PoolSpec before) {
    resources.threads("move", 1).execute(() -> pool.specStore().moveKeeper(before, 0, 3));
    Eventually.holds(() -> assertThat(PoolSpec.read(dir).keepers()).containsExactly(3, 1, 2));
    return PoolSpec.read(dir);
  }

  private void awaitServing(PoolSpec spec) {
    Eventually.holds(
        () -> assertThat(ServerCheck.ofAll(spec, pool.secret())).allMatch(ServerCheck::serves));
  }
}
