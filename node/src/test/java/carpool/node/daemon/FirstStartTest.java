package carpool.node.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.node.TestPool;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstStartTest {
  @Test
  void aNewNodeDoesNotEmptyAScratchFolderThatWasThereBefore(@TempDir Path dir) throws Exception {
    try (var nodes = new TestPool(dir, 3, 1 << 24)) {
      Path scratch = Files.createDirectories(nodes.spec.node(1).scratch());
      Path thesis = Files.writeString(scratch.resolve("thesis.txt"), "mine");

      assertThatThrownBy(() -> nodes.serve(1)).hasMessageContaining("has files in scratch/");
      // A service manager tries again.
      assertThatThrownBy(() -> nodes.serve(1)).hasMessageContaining("has files in scratch/");
      assertThat(thesis).hasContent("mine");
    }
  }
}
