package carpool.shuffle.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ReserveRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncomingRoomTest {
  private static final int DISK_BYTES = 40 << 20;
  private static final byte[] MEBIBYTE = new byte[1 << 20];

  private TestNode node;
  private Path incoming;

  @BeforeEach
  void start(@TempDir Path dir) {
    node = new TestNode(0, dir, DISK_BYTES, (to, request, meter) -> node.exchange.handle(request));
    incoming = node.folder.resolve(ShuffleWorker.INCOMING);
  }

  @AfterEach
  void stop() throws IOException {
    node.close();
  }

  @Test
  void aSpillIsRefusedBeforeItIsWritten() throws IOException {
    try (MapOutputWriter output = node.local.newOutput(1)) {
      assertThatThrownBy(() -> append(output, 60)).hasMessageContaining("the disk is full");
      assertThat(incoming.toFile().listFiles())
          .singleElement()
          .matches(spill -> spill.length() <= DISK_BYTES && node.exchange.incoming().covers(spill));
    }
    assertThat(node.freeBytes()).isEqualTo(DISK_BYTES);
  }

  @Test
  void anOutputNeedsRoomBesideItsSpill() throws IOException {
    try (MapOutputWriter output = node.local.newOutput(1)) {
      append(output, 30);
      assertThatThrownBy(() -> output.finish(0)).hasMessageContaining("the disk is full");
    }
    assertThat(incoming).isEmptyDirectory();
    assertThat(node.freeBytes()).isEqualTo(DISK_BYTES);
  }

  @Test
  void anAdoptedOutputIsCountedOnce() throws IOException {
    try (OutputHandover handover = node.local.newHandover(TestNode.STAGE);
        MapOutputWriter output = node.local.newOutput(1)) {
      append(output, 18);
      handover.add(0, output, 0);
    }
    assertThat(DISK_BYTES - node.freeBytes()).isBetween(18L << 20, 19L << 20);
  }

  @Test
  void theRoomAndTheFilesOfAnExecutorThatHasEndedAreGivenBack() throws Exception {
    Process executor = new ProcessBuilder("cat").start();
    var request = ReserveRoom.newBuilder().setTicket(0xab).setBytes(100).setPid(executor.pid());
    node.exchange.handle(Messages.encode(Messages.request().setReserveRoom(request))).join();
    Files.write(incoming.resolve("ab.spill"), new byte[100]);
    node.exchange.incoming().reclaim();
    assertThat(node.freeBytes()).isEqualTo(DISK_BYTES - 100);

    executor.destroyForcibly().waitFor();
    node.exchange.incoming().reclaim();

    assertThat(node.freeBytes()).isEqualTo(DISK_BYTES);
    assertThat(incoming).isEmptyDirectory();
  }

  private static void append(MapOutputWriter output, int mebibytes) throws IOException {
    for (int i = 0; i < mebibytes; i++) {
      output.append(0, MEBIBYTE, 0, MEBIBYTE.length);
    }
  }
}
