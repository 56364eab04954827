package carpool.shuffle.worker;

import static carpool.shuffle.worker.TestNode.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.shuffle.protocol.ChecksumSum;
import carpool.shuffle.protocol.Confirmation;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.MapStatus;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.PartitionHandle;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.StageListing;
import carpool.shuffle.protocol.WantedBundle;
import carpool.shuffle.worker.storage.Inbox;
import carpool.shuffle.worker.storage.MapOutput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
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

  private FetchResult fetch(MapReport report, int partition, Integer... sources) {
    return owner.ask(TestNode.fetch(report, partition, sources), FetchResult.parser());
  }

  private StageListing list(int firstInput) {
    return owner.ask(TestNode.list(firstInput), StageListing.parser());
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
      assertThat(fetch(report, partition, 1).getLostList()).isEmpty();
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
      assertThat(owner.local.keep(TestNode.STAGE, 0, output).checksum())
          .isEqualTo(plain.checksum());
    }

    assertThat(MapReport.of(list(0).getOutputs(0)).accumulatorUpdates()).isEqualTo(memo);
    Path stage = owner.folder.resolve(TestNode.STAGE.hex());
    flip(stage.resolve(MapOutput.fileName(0, plain.checksum())), ROWS.length + 50);
    assertThat(list(0).getOutputsList()).isEmpty();
  }

  @Test
  void aMapOutputIsNotMadeFromADamagedSpill() throws IOException {
    byte[] block = randomBytes(17 << 20, 4);
    for (boolean isCut : List.of(false, true)) {
      try (var output = new MapOutputWriter(owner.folder, 1, 1, 0, bytes -> {})) {
        output.append(0, block, 0, block.length);
        Path spill = owner.folder.resolve("1.spill");
        if (isCut) {
          Files.write(spill, ROWS);
        } else {
          flip(spill, 1000);
        }

        assertThatThrownBy(() -> output.finish(0)).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void aSurveyOfALargeStageTellsOfEveryInputOnceOverSeveralPages() throws IOException {
    byte[][] pieces = new byte[StageLister.PAGE_PIECES / 4][0];
    pieces[7] = ROWS;
    for (int input = 0; input < 20; input += 2) {
      owner.map(input, pieces);
      fetch(nodes.get(1).map(input + 1, pieces), 7, 1);
    }

    List<StageListing> pages = new ArrayList<>();
    int first = 0;
    do {
      pages.add(list(first));
      first = pages.get(pages.size() - 1).getNextInput();
    } while (first > 0);

    assertThat(pages).hasSize(3);
    assertThat(
            pages.stream().flatMap(page -> page.getOutputsList().stream()).map(MapStatus::getInput))
        .containsExactly(0, 2, 4, 6, 8, 10, 12, 14, 16, 18);
    assertThat(
            pages.stream()
                .flatMap(page -> page.getReceivedList().stream())
                .flatMap(bundles -> bundles.getInputsList().stream()))
        .containsExactly(1, 3, 5, 7, 9, 11, 13, 15, 17, 19);
  }

  @Test
  void aPartitionOfManyInputsIsLocatedInAnswersThatDoNotGrowWithTheStage() throws IOException {
    byte[] rows = randomBytes(30_000, 4);
    ChecksumSum sum = new ChecksumSum();
    for (int input = 0; input < rows.length; input++) {
      MapReport report = owner.map(input, new byte[] {rows[input]});
      fetch(report, 0);
      sum.addPiece(ChecksumSum.outputKey(input, report.checksum()), 0, 1);
    }
    List<byte[]> answers = new ArrayList<>();
    Function<byte[], byte[]> daemon =
        request -> {
          answers.add(owner.exchange.handle(request).join());
          return answers.get(answers.size() - 1);
        };
    PartitionHandle handle = new PartitionHandle(TestNode.STAGE, TestNode.SESSION, 0, sum.value());

    try (InputStream in = new LocalShuffle(owner.folder, daemon, () -> 0, 0).open(handle)) {
      assertThat(Arrays.mismatch(in.readAllBytes(), rows)).isNegative();
    }
    assertThat(answers)
        .map(answer -> answer.length)
        .allMatch(bytes -> bytes < Calls.MAX_MESSAGE_BYTES / 8);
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
    int window = Messages.READ_WINDOW_BYTES;
    byte[] piece = randomBytes(window + 7, 1);
    MapReport report = nodes.get(1).map(0, piece);
    PartitionHandle sealed = TestNode.handle(report, 0);
    assertThat(owner.exchange.handle(Messages.encode(TestNode.read(sealed, 0))))
        .isCompletedExceptionally();

    fetch(report, 0, 1);

    assertThat(Arrays.mismatch(owner.ask(TestNode.read(sealed, 0)), piece)).isEqualTo(window);
    assertThat(owner.ask(TestNode.read(sealed, window)))
        .isEqualTo(Arrays.copyOfRange(piece, window, piece.length));
  }

  @Test
  void notOneByteOfALargePieceIsGivenIfItsLastWindowIsDamaged() throws IOException {
    MapReport report = nodes.get(1).map(0, randomBytes(9 << 20, 1));
    fetch(report, 0, 1);
    flip(owner.file("inbox"), 9 << 20);

    try (InputStream in = owner.open(report, 0)) {
      assertThatThrownBy(in::read).isInstanceOf(MissingPieceException.class);
    }
  }

  @Test
  void damageAfterALargePieceWasVerifiedIsCaughtToo() throws IOException {
    MapReport report = nodes.get(1).map(0, randomBytes(9 << 20, 1));
    fetch(report, 0, 1);

    try (InputStream in = owner.open(report, 0)) {
      assertThat(in.read()).isNotNegative();
      flip(owner.file("inbox"), 9 << 20);
      assertThatThrownBy(in::readAllBytes).isInstanceOf(MissingPieceException.class);
    }
  }

  @Test
  void aStoredBundleThatRotsIsPulledAgainAsARepair() throws IOException {
    MapReport report = nodes.get(1).map(0, ROWS);
    assertThat(fetch(report, 0, 1).getRepairs()).isZero();
    flip(owner.file("inbox"), 100);

    assertThatThrownBy(() -> read(report, 0)).isInstanceOf(MissingPieceException.class);
    assertThat(fetch(report, 0, 1).getRepairs()).isOne();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void anInboxThatWasDeletedIsFilledAgainWithoutBlamingItsSources() throws IOException {
    MapReport report = nodes.get(1).map(0, ROWS);
    fetch(report, 0, 1);
    Files.delete(owner.file("inbox"));

    assertThatThrownBy(() -> read(report, 0)).isInstanceOf(MissingPieceException.class);
    assertThat(fetch(report, 0, 1).getLostList()).isEmpty();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aSourceWithADamagedOutputIsPassedOver() throws IOException {
    MapReport report = nodes.get(1).map(0, ROWS);
    nodes.get(2).map(0, ROWS);
    flip(nodes.get(1).file(MapOutput.fileName(0, report.checksum())), 100);

    assertThat(fetch(report, 0, 1).getLostList()).containsExactly(0);
    assertThat(fetch(report, 0, 1, 2).getRepairs()).isOne();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aReplicaThatDiffersIsNeverTakenForTheAcceptedOne() throws IOException {
    MapReport accepted = nodes.get(1).map(0, ROWS);
    nodes.get(2).map(0, randomBytes(ROWS.length, 2));
    owner.map(0, randomBytes(ROWS.length, 3));

    assertThat(fetch(accepted, 0, 2).getLostList()).containsExactly(0);
    assertThatThrownBy(() -> read(accepted, 0)).isInstanceOf(MissingPieceException.class);
    assertThat(fetch(accepted, 0, 2, 1).getLostList()).isEmpty();
    assertThat(read(accepted, 0)).isEqualTo(ROWS);
  }

  /**
   * Each node maps the inputs that are not its number, and they run a round. The mishaps strike the
   * frames of node 1. Returns the output that node 0 lacks.
   */
  private MapReport pushInFrames(Consumer<List<byte[]>> toSizes, Consumer<List<byte[]>> toSpans)
      throws IOException {
    MapReport report = null;
    for (int node = 0; node < 3; node++) {
      nodes.get(node).map((node + 1) % 3, ROWS, ROWS, ROWS);
      MapReport second = nodes.get(node).map((node + 2) % 3, ROWS, ROWS, ROWS);
      report = second.input() == 0 ? second : report;
    }
    // The lists of sizes reach the later nodes before those have opened the round.
    for (int node = 0; node < 3; node++) {
      nodes.get(node).ask(TestNode.openRound(node));
      if (node == 1) {
        toSizes.accept(nodes.get(node).frames);
      }
      nodes.get(node).deliverFrames(nodes);
    }
    IntStream.range(0, 3).forEach(node -> nodes.get(node).ask(TestNode.sendRound(node)));
    toSpans.accept(nodes.get(1).frames);
    nodes.forEach(node -> node.deliverFrames(nodes));
    return report;
  }

  private FetchResult finishRound() {
    return owner.ask(TestNode.finishRound(), RoundFinished.parser()).getRepairs();
  }

  private boolean confirms(Digest checksumOfFirstInput) {
    return owner.ask(TestNode.confirm(checksumOfFirstInput), Confirmation.parser()).getConfirmed();
  }

  @Test
  void whatFramesBroughtIsConfirmedOnlyByTheRightChecksums() throws IOException {
    MapReport report = pushInFrames(sizes -> {}, spans -> {});
    assertThat(finishRound().getPulls()).isZero();

    assertThat(confirms(new Digest(1, 1))).isFalse();
    assertThatThrownBy(() -> read(report, 0)).isInstanceOf(MissingPieceException.class);

    assertThat(confirms(report.checksum())).isTrue();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  /** The three nodes' only group is in the first of two passes, which the owner loads. */
  private MapReport pushIntoABuffer(Consumer<List<byte[]>> toSpans) throws IOException {
    return pushInFrames(sizes -> owner.ask(TestNode.loadPass(0, 2, 0)), toSpans);
  }

  @Test
  void aPassIsWrittenOnlyWhenItEndsAndALaterDriverCanEndIt() throws IOException {
    MapReport report = pushIntoABuffer(spans -> {});
    assertThat(owner.file(Inbox.NAME)).isEmptyFile();

    assertThat(finishRound().getPulls()).isZero();

    assertThat(confirms(report.checksum())).isTrue();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aFlippedFrameInABufferIsNotConfirmed() throws IOException {
    MapReport report = pushIntoABuffer(spans -> spans.get(3)[50] ^= 1);
    finishRound();

    assertThat(confirms(report.checksum())).isFalse();
  }

  @Test
  void whatAPassHadReceivedIsFetchedOnceItsBufferIsTaken() throws IOException {
    MapReport report = pushIntoABuffer(spans -> {});
    owner.ask(TestNode.loadPass(1, 2, 0));
    finishRound();

    assertThat(confirms(report.checksum())).isFalse();
    owner.ask(TestNode.fetchPushed(report, 0, 1));
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aFlippedFrameIsNotConfirmedButRepaired() throws IOException {
    MapReport report = pushInFrames(sizes -> {}, spans -> spans.get(3)[50] ^= 1);
    finishRound();

    assertThat(confirms(report.checksum())).isFalse();
    assertThat(owner.ask(TestNode.fetchPushed(report, 0, 1), FetchResult.parser()).getRepairs())
        .isOne();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void theGapThatALostFrameLeavesIsFetchedFromTheGroup() throws IOException {
    MapReport report = pushInFrames(sizes -> {}, spans -> spans.remove(0));

    assertThat(finishRound().getRepairs()).isOne();
    assertThat(confirms(report.checksum())).isTrue();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aNodeThatMissedItsListOfSizesStillDecodesTheOthersFrames() throws IOException {
    MapReport report = pushInFrames(List::clear, spans -> {});

    finishRound();
    assertThat(confirms(report.checksum())).isTrue();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aFrameThatComesAfterTheRoundHasFinishedChangesNothing() throws IOException {
    List<byte[]> late = new ArrayList<>();
    MapReport report = pushInFrames(sizes -> {}, spans -> late.add(spans.get(3).clone()));
    finishRound();
    late.get(0)[50] ^= 1;
    owner.exchange.onFrame(late.get(0));

    assertThat(confirms(report.checksum())).isTrue();
    assertThat(read(report, 0)).isEqualTo(ROWS);
  }

  @Test
  void aRoundThatWasSentButNotFinishedIsListedForTheNextDriver() throws IOException {
    pushInFrames(sizes -> {}, spans -> {});
    assertThat(list(0).getUnfinishedRoundsList()).containsExactly(TestNode.ROUND);

    finishRound();
    assertThat(list(0).getUnfinishedRoundsList()).isEmpty();
    assertThat(list(0).getReceived(0).getInputsList()).containsExactly(0);
  }

  @Test
  void aRequestOfAnotherVersionIsRefused() {
    assertThatThrownBy(() -> owner.ask(TestNode.ping(1).setVersion(Messages.VERSION + 1)))
        .hasCauseInstanceOf(RefusedException.class)
        .hasMessageContaining("version");
  }

  @Test
  void aFetchThatDoesNotFitTakesNoRoom() {
    WantedBundle.Builder[] wanted =
        IntStream.range(0, 3)
            .mapToObj(input -> TestNode.wanted(input, TestNode.STAGE, DISK_BYTES / 2, 1))
            .toArray(WantedBundle.Builder[]::new);

    assertThatThrownBy(() -> owner.ask(TestNode.fetch(0, wanted)))
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(owner.freeBytes()).isEqualTo(DISK_BYTES);
  }

  @Test
  void onlyTheLatestDriverCanDelete() throws IOException {
    owner.map(0, ROWS);
    owner.ask(TestNode.ping(2));

    owner.ask(TestNode.dropAll(1));
    assertThat(owner.freeBytes()).isLessThan(DISK_BYTES);
    owner.ask(TestNode.dropAll(2));
    assertThat(owner.freeBytes()).isEqualTo(DISK_BYTES);
  }
}
