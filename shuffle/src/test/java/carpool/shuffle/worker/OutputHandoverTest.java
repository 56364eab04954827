package carpool.shuffle.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.worker.storage.MapOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputHandoverTest {
  private static final int DISK_BYTES = 1 << 20;

  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<Integer> outputsByCall = new ArrayList<>();
  private TestNode node;
  private OutputHandover handover;

  @BeforeEach
  void start(@TempDir Path dir) {
    node = new TestNode(0, dir, DISK_BYTES, (to, request, meter) -> node.exchange.handle(request));
    handover =
        new OutputHandover(
            outputs -> {
              outputsByCall.add(outputs.size());
              node.local.handOver(TestNode.STAGE, outputs);
            },
            timers::add);
  }

  @AfterEach
  void leavesNoFileBehind() throws IOException {
    node.close();
    assertThat(node.folder.resolve(ShuffleWorker.INCOMING)).isEmptyDirectory();
  }

  @Test
  void outputsGoTogetherWhenTheirTimeIsUpOrTheTaskEnds() throws IOException {
    List<Path> early = List.of(map(0, 100), map(1, 100), map(2, 100));
    timers.remove().run();
    assertThat(early).allSatisfy(file -> assertThat(file).exists());

    Path late = map(3, 100);
    handover.close();
    timers.remove().run();

    assertThat(late).exists();
    assertThat(outputsByCall).containsExactly(3, 1);
  }

  @Test
  void aRefusalFailsTheTaskAtItsEnd() throws IOException {
    Path fitting = map(0, 100);
    map(1, DISK_BYTES);
    map(2, 100);
    timers.remove().run();

    assertThatThrownBy(handover::close).hasMessageContaining("the disk is full");
    assertThat(fitting).exists();
  }

  @Test
  void aRefusalFailsTheTaskAtItsNextOutput() throws IOException {
    map(0, DISK_BYTES);
    timers.remove().run();

    assertThatThrownBy(() -> map(1, 100)).hasMessageContaining("the disk is full");
    handover.close();
  }

  /** Returns where the daemon will keep the output. */
  private Path map(int input, int bytes) throws IOException {
    try (MapOutputWriter output = node.local.newOutput(1)) {
      output.append(0, TestNode.randomBytes(bytes, input), 0, bytes);
      MapReport report = handover.add(input, output, 0);
      return node.file(MapOutput.fileName(input, report.checksum()));
    }
  }
}
