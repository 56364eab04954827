package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/**
 * ZooKeeper has no quorum for so long that the driver ends. Its successor repeats no finished task.
 */
@InjectsFaults
class LostQuorumTest {
  private static final int PARTS = 40;
  private static final String SLOW_REDUCE =
      """
      SELECT id, md5(repeat(CAST(seal + row_number() OVER (PARTITION BY parcel ORDER BY id) AS STRING), 1000)) AS stamp
      FROM parcels""";

  private final TestPool pool = new TestPool("lost-quorum");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void theMapOutputsAndPartsThatWereFinishedAreKept() {
    pool.up("--nodes", "3,1,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", 200_000, 0), 2);
    List<TestNode> nodes = pool.nodes();
    List<TestNode> majority =
        nodes.stream().filter(node -> node.isKeeper() && !node.runsDriver()).limit(2).toList();
    ProcessHandle driver = driverAmong(nodes);
    long chunks = blobsOn(nodes);
    Path job = pool.job("struck", "SET spark.sql.shuffle.partitions=" + PARTS + ";" + SLOW_REDUCE);

    var client = CompletableFuture.supplyAsync(() -> pool.run(2, job));
    Meanwhile.await("a finished part", () -> client.isDone() || blobsOn(nodes) > chunks);
    majority.forEach(TestNode::pause);
    Meanwhile.await("the driver's end", () -> !driver.isAlive());
    long finishedParts = blobsOn(nodes) - chunks;
    assertThat(client).isNotDone();
    majority.forEach(TestNode::resume);

    Report report = client.join().job("struck");
    assertThat(report.figureOfFaults("kept_parts"))
        .isBetween(finishedParts, (long) PARTS)
        .isPositive();
    assertThat(report.figure("maps_run")).isZero();
    pool.oracle().assertAnswers(pool.get("struck"), SLOW_REDUCE);
  }

  private static ProcessHandle driverAmong(List<TestNode> nodes) {
    return nodes.stream()
        .filter(TestNode::runsDriver)
        .flatMap(node -> ProcessHandle.of(node.pgid()).orElseThrow().children())
        .filter(child -> child.info().commandLine().orElse("").contains("DriverMain"))
        .findAny()
        .orElseThrow();
  }

  private static long blobsOn(List<TestNode> nodes) {
    return nodes.stream()
        .flatMap(node -> node.folder().resolve("blobs").files().stream())
        .map(Path::getFileName)
        .distinct()
        .count();
  }
}
