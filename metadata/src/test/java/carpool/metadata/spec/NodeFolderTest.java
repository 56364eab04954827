package carpool.metadata.spec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
