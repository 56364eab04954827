package carpool.shuffle.worker;

import static carpool.shuffle.worker.TestNode.collection;
import static carpool.shuffle.worker.TestNode.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.RecoveryListing;
import carpool.shuffle.protocol.Request;
import carpool.shuffle.protocol.SealedPartition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes on real files, with the test as their driver. */
class ShuffleWorkerTest {
  private static final long DISK_BYTES = 64 << 20;
  private static final byte[] ROWS = randomBytes(5_000, 1);

  private final List<TestNode> nodes = new ArrayList<>();
  private final Calls calls = (node, request, meter) -> nodes.get(node).exchange.handle(request);
  private TestNode owner;

  @BeforeEach
  void start(@TempDir Path dir) {
    IntStream.range(0, 3)
        .forEach(n -> nodes.add(new TestNode(n, dir.resolve("n" + n), DISK_BYTES, calls)));
    owner = nodes.get(0);
  }

  @AfterEach
  void stop() throws IOException {
    for (TestNode node : nodes) {
      node.close();
    }
  }

  private FetchResult collect(MapReport report, int partition, Integer... sources) {
    return FetchResult.decode(owner.ask(collection(report, partition, sources)));
  }

  private byte[] read(MapReport report, int partition) throws IOException {
    try (InputStream in = owner.open(report, partition)) {
      return in.readAllBytes();
    }
  }

  private static void flip(Path file, int position) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[position] ^= 4;
    Files.write(file, bytes);
  }

  @Test
  void piecesLargerThanAWindowAndTheWritersMemoryArriveWhole() throws IOException {
    byte[][] pieces = {randomBytes(9 << 20, 1), {}, randomBytes((13 << 20) + 1, 2), ROWS};
    MapReport report = nodes.get(1).map(0, pieces);

    for (int partition : List.of(0, 2, 3)) {
      assertThat(collect(report, partition, 1).lost()).isEmpty();
      assertThat(Arrays.mismatch(read(report, partition), pieces[partition])).isNegative();
    }
    assertThat(nodes.get(1).folder.resolve(ShuffleWorker.INCOMING)).isEmptyDirectory();
  }

  @Test
  void aMemoIsOutsideTheRootAndAnOutputIsOfferedForReuseOnlyWithItsMemoIntact() throws IOException {
    byte[] memo = randomBytes(100, 3);
    MapReport plain = nodes.get(1).map(0, ROWS);
    try (MapOutputWriter output = owner.local.newOutput(1)) {
      output.append(0, ROWS, 0, ROWS.length);
      output.memo(memo);
      assertThat(owner.local.keep(TestNode.STAGE, 0, output).root()).isEqualTo(plain.root());
    }
    Request survey = new Request.Survey(TestNode.STAGE, 0);

    assertThat(RecoveryListing.decode(owner.ask(survey)).outputs().get(0).memo()).isEqualTo(memo);
    Path stage = owner.folder.resolve(TestNode.STAGE.hex());
    flip(stage.resolve(MapOutput.fileName(0, plain.root())), ROWS.length + 50);
    assertThat(RecoveryListing.decode(owner.ask(survey)).outputs()).isEmpty();
  }

  @Test
  void aSurveyOfALargeStageTellsOfEveryInputOnceOverSeveralPages() throws IOException {
    byte[][] pieces = new byte[RecoveryListing.PAGE_PIECES / 4][0];
    pieces[7] = ROWS;
    for (int input = 0; input < 20; input += 2) {
      owner.map(input, pieces);
      collect(nodes.get(1).map(input + 1, pieces), 7, 1);
    }

    List<RecoveryListing> pages = new ArrayList<>();
    int first = 0;
    do {
      pages.add(RecoveryListing.decode(owner.ask(new Request.Survey(TestNode.STAGE, first))));
      first = pages.get(pages.size() - 1).nextInput();
    } while (first > 0);

    assertThat(pages).hasSize(3);
    assertThat(pages.stream().flatMap(page -> page.outputs().stream()).map(MapReport::input))
        .containsExactly(0, 2, 4, 6, 8, 10, 12, 14, 16, 18);
    assertThat(
            pages.stream()
                .flatMap(page -> page.received().stream())
                .map(RecoveryListing.Received::input))
        .containsExactly(1, 3, 5, 7, 9, 11, 13, 15, 17, 19);
  }

  @Test
  void aWholeFileIsReadOnlyWhileItHasItsDigest(@TempDir Path dir) throws IOException {
    byte[] bytes = randomBytes(9 << 20, 1);
    Path file = Files.write(dir.resolve("chunk"), bytes);
    Digest digest = Digest.of(bytes);
    try (InputStream in = PieceStream.of(file, bytes.length, digest)) {
      assertThat(Arrays.mismatch(in.readAllBytes(), bytes)).isNegative();
    }

    try (InputStream in = PieceStream.of(file, bytes.length, digest)) {
      flip(file, 8 << 20);
      assertThatThrownBy(in::readAllBytes).isInstanceOf(IOException.class);
    }
    assertThatThrownBy(() -> PieceStream.of(file, bytes.length, digest))
        .isInstanceOf(IOException.class);
  }

  @Test
  void theDriverReadsACollectedPartitionInWindows() throws IOException {
    int window = Request.Read.WINDOW_BYTES;
    byte[] piece = randomBytes(window + 7, 1);
    MapReport report = nodes.get(1).map(0, piece);
    SealedPartition sealed = TestNode.sealed(report, 0);
    assertThat(owner.exchange.handle(new Request.Read(sealed, 0).encode()))
        .isCompletedExceptionally();

    collect(report, 0, 1);

    assertThat(Arrays.mismatch(owner.ask(new Request.Read(sealed, 0)), piece)).isEqualTo(window);
    assertThat(owner.ask(new Request.Read(sealed, window)))
        .isEqualTo(Arrays.copyOfRange(piece, window, piece.length));
  }

  @Test
  void notOneByteOfALargePieceIsGivenIfItsLastWindowIsDamaged() throws IOException {
    MapReport report = nodes.get(1).map(0, randomBytes(9 << 20, 1));
    collect(report, 0, 1);
    flip(owner.file("inbox"), 9 << 20);

    try (InputStream in = owner.open(report, 0)) {
      assertThatThrownBy(in::read).isInstanceOf(MissingPieceException.class);
    }
  }

  @Test
  void damageAfterALargePieceWasVerifiedIsCaughtToo() throws IOException {
    MapReport report = nodes.get(1).map(0, randomBytes(9 << 20, 1));
    collect(report, 0, 1);

    try (InputStream in = owner.open(report, 0)) {
      assertThat(in.read()).isNotNegative();
      flip(owner.file("inbox"), 9 << 20);
      assertThatThrownBy(in::readAllBytes).isInstanceOf(MissingPieceException.class);
    }
  }

  @Test
  void aStoredBundleThatRotsIsPulledAgainAsARepair() throws IOException {
    MapReport report = nodes.get(1).map(0, ROWS);
    assertThat(collect(report, 0, 1).repairs()).isZero();
    flip(owner.file("inbox"), 100);

    assertThatThrownBy(() -> read(report, 0)).isInstanceOf(MissingPieceException.class);
    assertThat(collect(report, 0, 1).repairs()).isOne();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aSourceWithADamagedOutputIsPassedOver() throws IOException {
    MapReport report = nodes.get(1).map(0, ROWS);
    nodes.get(2).map(0, ROWS);
    flip(nodes.get(1).file(MapOutput.fileName(0, report.root())), 100);

    assertThat(collect(report, 0, 1).lost()).containsExactly(0);
    assertThat(collect(report, 0, 1, 2).repairs()).isOne();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aReplicaThatDiffersIsNeverTakenForTheAcceptedOne() throws IOException {
    MapReport accepted = nodes.get(1).map(0, ROWS);
    nodes.get(2).map(0, randomBytes(ROWS.length, 2));
    owner.map(0, randomBytes(ROWS.length, 3));

    assertThat(collect(accepted, 0, 2).lost()).containsExactly(0);
    assertThatThrownBy(() -> read(accepted, 0)).isInstanceOf(MissingPieceException.class);
    assertThat(collect(accepted, 0, 2, 1).lost()).isEmpty();
    assertThat(read(accepted, 0)).isEqualTo(ROWS);
  }

  /** Each node maps the inputs that are not its number, and the owner hears the others' frames. */
  private MapReport offerInFrames(Consumer<List<byte[]>> mishap) throws IOException {
    MapReport report = null;
    for (int node = 0; node < 3; node++) {
      nodes.get(node).map((node + 1) % 3, ROWS, ROWS, ROWS);
      MapReport second = nodes.get(node).map((node + 2) % 3, ROWS, ROWS, ROWS);
      report = second.input() == 0 ? second : report;
    }
    List<Integer> members = List.of(0, 1, 2);
    List<List<Integer>> units = members.stream().map(List::of).toList();
    Request.Group group =
        new Request.Group(0, members, units, List.of(report.bundleBytes(List.of(0))));
    List<Request.Share> shares =
        members.stream().map(node -> new Request.Share(node, List.of(node))).toList();
    nodes.forEach(
        node -> node.ask(new Request.Code(TestNode.STAGE, 0, 1, shares, List.of(group), false)));
    mishap.accept(nodes.get(1).frames);
    nodes.subList(1, 3).forEach(node -> node.frames.forEach(owner.exchange::onFrame));
    return report;
  }

  private boolean confirms(Digest rootOfFirstInput) {
    Digest roots = Request.Confirm.digest(List.of(rootOfFirstInput));
    BitSet first = BitSet.valueOf(new long[] {1});
    Request confirm =
        new Request.Confirm(TestNode.STAGE, TestNode.SESSION, List.of(0), first, roots);
    return new WireReader(owner.ask(confirm)).bool();
  }

  @Test
  void whatFramesBroughtIsConfirmedOnlyByTheRightRoots() throws IOException {
    MapReport report = offerInFrames(frames -> {});

    assertThat(confirms(new Digest(1, 1))).isFalse();
    assertThatThrownBy(() -> read(report, 0)).isInstanceOf(MissingPieceException.class);
    assertThat(confirms(report.root())).isTrue();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aFlippedFrameIsNotConfirmedButRepaired() throws IOException {
    MapReport report = offerInFrames(frames -> frames.get(3)[50] ^= 1);

    assertThat(confirms(report.root())).isFalse();
    assertThat(collect(report, 0, 1).repairs()).isOne();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aCollectionThatDoesNotFitTakesNoRoom() {
    List<Request.Wanted> wanted =
        IntStream.range(0, 3)
            .mapToObj(
                input -> new Request.Wanted(input, TestNode.STAGE, DISK_BYTES / 2, List.of(1)))
            .toList();

    assertThatThrownBy(() -> owner.ask(new Request.Collect(TestNode.STAGE, 1, List.of(0), wanted)))
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(owner.freeBytes()).isEqualTo(DISK_BYTES);
  }

  @Test
  void onlyTheLatestDriverCanDelete() throws IOException {
    owner.map(0, ROWS);
    owner.ask(new Request.Ping(2));

    owner.ask(new Request.Drop(1, true, List.of()));
    assertThat(owner.freeBytes()).isLessThan(DISK_BYTES);
    owner.ask(new Request.Drop(2, true, List.of()));
    assertThat(owner.freeBytes()).isEqualTo(DISK_BYTES);
  }
}
