package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** P2 holds for a pool that began as two nodes on one host, once it has three hosts. */
@InjectsFaults
class GrowingPoolTest {
  private final TestPool pool = new TestPool("growing");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void whatTheFirstHostStoredAloneSurvivesItsLoss() {
    pool.up("--nodes", "2,0,0");
    List<TestNode> firstHost = pool.nodes();
    String query = "SELECT 17 AS parcel";
    pool.carpool("run", pool.job("early", query)).succeeds();

    pool.carpool("add", "b", "--class", "small", "--host", "second").succeeds();
    assertThat(pool.carpool("status").succeeds().out()).contains("three hosts");
    pool.carpool("add", "c", "--class", "small", "--host", "third").succeeds();
    assertThat(pool.nodes())
        .filteredOn(TestNode::isKeeper)
        .extracting(TestNode::name)
        .hasSize(3)
        .contains("b", "c");

    firstHost.forEach(TestNode::kill);
    firstHost.forEach(node -> node.folder().delete());

    pool.oracle().assertAnswers(pool.get("early"), query);
  }
}
