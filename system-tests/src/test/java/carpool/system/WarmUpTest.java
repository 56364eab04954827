package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Meanwhile;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void itLeavesNothingBehindWhetherOrNotItHadTimeToFinish() {
    try (var pool = new TestPool("warm-up")) {
      pool.allowWarmUp();
      pool.up("--nodes", "2,0,0");
      List<TestNode> nodes = pool.nodes();

      TestNode leader = nodes.stream().filter(TestNode::runsDriver).findAny().orElseThrow();
      Path log = leader.folder().root().resolve("logs/driver.log");
      assertThat(log)
          .content()
          .containsPattern("warm-up ended after \\d+ ms: (done|its time is up)");
      for (TestNode node : nodes) {
        assertThat(node.folder().resolve("blobs").files()).isEmpty();
        Meanwhile.await("no stage data", () -> node.folder().resolve("stages").files().isEmpty());
      }
      assertThat(pool.tables()).isEmpty();
      assertThat(pool.run(1, pool.job("first", "SELECT 1")).jobs()).hasSize(1);
    }
  }
}
