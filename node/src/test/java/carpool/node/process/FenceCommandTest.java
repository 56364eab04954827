package carpool.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.spec.NodeSpec;
import carpool.node.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FenceCommandTest {
  @Test
  void theCommandIsToldTheNodeAndMustSucceed(@TempDir Path dir) throws Exception {
    try (TestPool pool = new TestPool(dir, 1, 1 << 30)) {
      NodeSpec node = pool.spec.node(0);

      new FenceCommand("echo $NODE $ADDRESS >" + dir.resolve("off")).switchOff(node);

      assertThat(dir.resolve("off")).hasContent(node.name() + " " + node.address());
      assertThatThrownBy(() -> new FenceCommand("exit 3").switchOff(node))
          .hasMessageContainingAll(node.name(), "ended with status 3");
    }
  }
}
