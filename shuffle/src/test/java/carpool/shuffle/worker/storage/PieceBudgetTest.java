package carpool.shuffle.worker.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.shuffle.protocol.FetchBundles;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.worker.MapOutputWriter;
import carpool.shuffle.worker.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A daemon that has heap for the lists of two map outputs of 1,000 pieces, and not of three. */
class PieceBudgetTest {
  private static final int PARTITIONS = 1_000;
  private static final long BUDGET_BYTES = 64_000;
  private static final long DISK_BYTES = 1 << 20;

  private TestNode source;
  private final Calls calls = (node, request, meter) -> source.exchange.handle(request);

  @Test
  void aLargeStageIsRefusedUntilRoomIsMadeButASmallOneIsNot(@TempDir Path dir) throws IOException {
    try (TestNode node = new TestNode(0, dir, DISK_BYTES, BUDGET_BYTES, calls)) {
      map(node, TestNode.STAGE, 0, PARTITIONS);
      map(node, TestNode.STAGE, 1, PARTITIONS);

      assertThatThrownBy(() -> map(node, TestNode.STAGE, 2, PARTITIONS))
          .hasMessageContaining("fewer partitions");
      map(node, new Digest(7, 7), 0, 10);
      node.ask(TestNode.dropAll(1));
      map(node, TestNode.STAGE, 2, PARTITIONS);
    }
  }

  @Test
  void fetchedPiecesCountTooAndStillDoAfterARestart(@TempDir Path dir) throws IOException {
    try (TestNode mapper = new TestNode(1, dir.resolve("mapper"), DISK_BYTES, calls)) {
      source = mapper;
      MapReport first = map(mapper, TestNode.STAGE, 0, PARTITIONS);
      MapReport second = map(mapper, TestNode.STAGE, 1, PARTITIONS);
      for (int life = 0; life < 2; life++) {
        try (TestNode node = new TestNode(0, dir.resolve("own"), DISK_BYTES, BUDGET_BYTES, calls)) {
          if (life == 0) {
            node.ask(fetchAll(first));
          }
          assertThatThrownBy(() -> node.ask(fetchAll(second)))
              .hasMessageContaining("fewer partitions");
        }
      }
    }
  }

  private static MapReport map(TestNode node, Digest stage, int input, int partitions)
      throws IOException {
    try (MapOutputWriter output = node.local.newOutput(partitions)) {
      output.append(0, new byte[] {1}, 0, 1);
      return node.local.keep(stage, input, output);
    }
  }

  private static ShuffleRequest.Builder fetchAll(MapReport report) {
    return Messages.request()
        .setFetchBundles(
            FetchBundles.newBuilder()
                .setStage(TestNode.STAGE_ID)
                .setSession(TestNode.SESSION)
                .addAllPartitions(IntStream.range(0, PARTITIONS).boxed().toList())
                .addWanted(TestNode.wanted(report.input(), report.checksum(), 0, 1)));
  }
}
