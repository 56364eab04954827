package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Losing both nodes of a mirrored pair gives the right rows or an explicit failure. */
@InjectsFaults
class LostPairTest {
  private static final String LARGE =
      "SELECT id, seal, max(seal) OVER (PARTITION BY parcel) AS top FROM parcels";

  private static final String SLOW_REDUCE =
      """
      SELECT id, md5(repeat(CAST(seal + row_number() OVER (PARTITION BY parcel ORDER BY id) AS STRING), 300)) AS stamp
      FROM parcels""";

  private final TestPool pool = new TestPool("lost-pair");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aRunningJobCompletesAndAnOutputThatOnlyThePairHadIsNamedAndMadeAgain() {
    assumeTrue(Host.SHAPES_LINKS, "only a slow link makes it pay for both partners to write");
    pool.upOnLink("10mbit", "--nodes", "6,0,0", "--pods", 1, "--share-executors");
    Path table = Parcels.table(pool.oracle(), "parcels", 300_000, 0);
    pool.carpool("load", "--code", "mirrored", "parcels", table).succeeds();
    Path earlier = pool.job("earlier", LARGE);
    assertThat(pool.run(4, earlier).figure("output_copy_bytes")).isZero();
    List<TestNode> pair = aPairThatZooKeeperCanLose();

    Path job = pool.job("struck", SLOW_REDUCE);
    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", "--coding", 4, job));
    Meanwhile.await(
        "a reducer", () -> client.isDone() || pair.stream().anyMatch(TestNode::isReducing));
    pair.forEach(TestNode::pause);
    assertThat(client).isNotDone();
    pair.forEach(TestNode::kill);

    client.join().succeeds();
    pool.oracle().assertAnswers(pool.get("struck"), SLOW_REDUCE);
    Path partial = pool.folder().root().resolve("partial");
    Outcome get = pool.carpool("get", "earlier", partial);
    get.failsSaying("no intact copy", pair.get(0).name(), pair.get(1).name(), "--again");
    assertThat(get.status()).as("its holders may come back").isEqualTo(Outcome.UNAVAILABLE);
    assertThat(partial).doesNotExist();

    pool.carpool("run", "--again", "--coding", 4, earlier).succeeds();
    pool.oracle().assertAnswers(pool.get("earlier"), LARGE);
  }

  private List<TestNode> aPairThatZooKeeperCanLose() {
    List<TestNode> nodes = pool.nodes();
    TestNode one = nodes.stream().filter(node -> !node.isKeeper()).findFirst().orElseThrow();
    String partner = one.json().required("partner").asText();
    return nodes.stream().filter(node -> node == one || node.name().equals(partner)).toList();
  }
}
