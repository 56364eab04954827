package carpool.metadata.spec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeFolderTest {
  @Test
  void aDamagedLabelIsNeverTakenForAnother(@TempDir Path dir) throws IOException {
    var node = new NodeSpec(0, "n0", "mid", 0, "h0", "127.0.0.1", 7000, 1, 1, 1, dir.toString());
    var folder = new NodeFolder(node);
    var label = new NodeFolder.Label("pool", "/srv/pool", 0, "catalog", 17);
    folder.write(label);
    byte[] bytes = Files.readAllBytes(folder.labelFile());
    assertThat(folder.label()).contains(label);

    for (int at = 0; at < bytes.length; at++) {
      byte[] flipped = bytes.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(bytes, at)}) {
        Files.write(folder.labelFile(), damaged);
        assertThat(folder.label().orElse(label)).isEqualTo(label);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "receipts/taxi.pdf", "scratch/thesis.txt"})
  void aNewNodeRefusesAFolderWithFilesThatItWouldTakeForItsOwn(String name, @TempDir Path dir)
      throws IOException {
    NodeSpec node = nodeAt(0, "127.0.0.1", dir);
    Files.createDirectories(dir.resolve(name).getParent());
    Files.writeString(dir.resolve(name), "mine");

    assertThatThrownBy(() -> new NodeFolder(node).requireUnused(poolOf(node)))
        .hasMessageContaining("left as it is");
  }

  @Test
  void onlyTheVeryFolderOfARetiredNodeMayHaveFilesAndNoLabel(@TempDir Path dir) throws IOException {
    Path own = dir.resolve("own");
    Path disk = dir.resolve("disk");
    Files.createDirectories(own.resolve("scratch/left"));
    Files.createDirectories(disk.resolve("scratch/left"));
    NodeSpec node = nodeAt(0, "192.0.2.1", own);
    PoolSpec retiredHere = poolOf(node, nodeAt(1, "192.0.2.1", own));
    PoolSpec retiredElsewhere = poolOf(node, nodeAt(1, "192.0.2.2", own));

    new NodeFolder(node).requireUnused(retiredHere);
    assertThatThrownBy(() -> new NodeFolder(node, disk).requireUnused(retiredHere))
        .hasMessageContaining("has files in scratch/");
    assertThatThrownBy(() -> new NodeFolder(node).requireUnused(retiredElsewhere))
        .hasMessageContaining("has files in scratch/");
  }

  private static NodeSpec nodeAt(int id, String address, Path dir) {
    return new NodeSpec(id, "n", "mid", 0, address, address, 7000, 1, 1, 1, dir.toString());
  }

  private static PoolSpec poolOf(NodeSpec node, NodeSpec... retired) {
    var pool = new PoolSpec("pool", List.of(node), List.of(0), null, "239.1.1.1", 1, false);
    var changes = new Changes(1, 0, List.of(), List.of(), Map.of(), List.of(retired));
    return pool.with(pool.nodes(), pool.keepers(), changes, pool.pairs());
  }
}
