package carpool.cli.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import carpool.cli.report.DiskReport;
import carpool.cli.text.Progress;
import carpool.metadata.spec.NodeSpec;
import carpool.node.TwoNodes;
import carpool.node.checkup.DiskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskChangeTest {
  @Test
  void aFolderThatWorksAgainIsNotRemovedWhileItWaitsToBeUsed(@TempDir Path dir, @TempDir Path disks)
      throws Exception {
    Path disk = disks.resolve("disk");
    List<String> folder = List.of(disk.toString());
    try (var nodes = new TwoNodes(dir)) {
      var change = new DiskChange(nodes.pool, dir, new Progress());
      change.apply(nodes.pool.spec().node(1), folder, List.of(), 1L << 30);
      NodeSpec node = nodes.pool.specStore().fresh().node(1);
      Path blobs = disk.resolve("blobs");
      TwoNodes.await(() -> blobs.toFile().delete() && blobs.toFile().createNewFile());
      TwoNodes.await(() -> disksOf(dir, node).anyMatch(it -> !it.inUse()));
      Files.delete(blobs);
      TwoNodes.await(
          () -> disksOf(dir, node).anyMatch(it -> it.state() == DiskStatus.State.WAITING));

      // The node does not answer for a moment, each time that its folders change.
      TwoNodes.await(
          () -> {
            var refusal =
                catchThrowable(() -> change.apply(node, List.of(), folder, node.diskBytes()));
            assertThat(refusal).isNotNull();
            return refusal.getMessage().contains("only a folder that has failed");
          });
    }
  }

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

  private static Stream<DiskStatus> disksOf(Path poolDir, NodeSpec node) throws IOException {
    return DiskReport.ask(poolDir, List.of(node)).getOrDefault(node, List.of()).stream();
  }
}
