package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Two ZooKeeper faults fail no job and no load, once the operator gives the lost keeper up. */
@InjectsFaults
class ZooKeeperFaultsTest {
  private final TestPool pool = new TestPool("zookeeper-faults");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aJobAndALoadOutliveTheRestartOfOneServerWhileAnotherIsDown() throws IOException {
    pool.up("--nodes", "3,1,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", 400_000, 10), 3);
    Path more = Parcels.table(pool.oracle(), "more", 100_000, 10);
    String query = Parcels.job("parcels");
    List<TestNode> servers =
        pool.nodes().stream().filter(node -> node.isKeeper() && !node.runsDriver()).toList();
    TestNode down = servers.get(0);
    TestNode restarted = servers.get(1);
    down.kill();
    // With a file in place of its folder, `up` cannot start this node again.
    down.folder().delete();
    Files.createFile(down.folder().root());

    var job = CompletableFuture.supplyAsync(() -> pool.run(2, pool.job("scans", query)));
    Meanwhile.await("a map output", () -> !restarted.folder().resolve("stages").files().isEmpty());
    restarted.kill();
    assertThat(job).isNotDone();
    var load =
        CompletableFuture.runAsync(() -> pool.load(more, 2), work -> new Thread(work).start());
    assertThat(pool.carpool("up", "--force-quorum").succeeds().err())
        .contains(down.name() + " did not start");

    Report report = job.join().job("scans");
    load.join();
    pool.oracle().assertAnswers(pool.get("scans"), query);
    pool.carpool("run", "--again", "--coding", 2, pool.job("scans", query)).succeeds();
    assertThat(report.figure("maps_run"))
        .as("maps run, of which only the restarted node's may be repeated")
        .isLessThan(2 * pool.report().job("scans").figure("maps_run"));
    pool.run(2, pool.job("loaded", Parcels.job("more")));
    pool.oracle().assertAnswers(pool.get("loaded"), Parcels.job("more"));
    assertThat(pool.nodes())
        .allMatch(node -> node.state().equals("down") == node.name().equals(down.name()));
  }
}
