package carpool.cli.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.cli.text.Progress;
import carpool.metadata.spec.NodeSpec;
import carpool.node.TwoNodes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskChangeTest {
  @Test
  void anAddedFolderThatWorksStaysWhenAnotherFails(@TempDir Path dir, @TempDir Path disks)
      throws Exception {
    String sound = disks.resolve("sound").toString();
    String broken = Files.createFile(disks.resolve("broken")).toString();
    try (var nodes = new TwoNodes(dir)) {
      NodeSpec node = nodes.pool.spec().node(1);
      var change = new DiskChange(nodes.pool, dir, new Progress());

      assertThatThrownBy(
              () -> change.apply(node, List.of(sound, broken), List.of(), node.diskBytes()))
          .hasMessageContainingAll("to add " + sound, broken + " has failed");

      assertThat(nodes.pool.specStore().fresh().node(1).dataDirs())
          .containsExactly(node.dir(), sound);
    }
  }
}
