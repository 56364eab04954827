package carpool.shuffle.worker;

import static carpool.shuffle.worker.Fuzzer.fuzz;
import static carpool.shuffle.worker.TestNode.SESSION;
import static carpool.shuffle.worker.TestNode.STAGE;
import static carpool.shuffle.worker.TestNode.STAGE_ID;
import static carpool.shuffle.worker.TestNode.fetch;
import static carpool.shuffle.worker.TestNode.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.AdoptOutputs;
import carpool.shuffle.protocol.BundleRange;
import carpool.shuffle.protocol.CloseRound;
import carpool.shuffle.protocol.DropStages;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.Fill;
import carpool.shuffle.protocol.Gauge;
import carpool.shuffle.protocol.LocatePartition;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.MeasureBundles;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.PartitionHandle;
import carpool.shuffle.protocol.PieceLocations;
import carpool.shuffle.protocol.Probe;
import carpool.shuffle.protocol.ReadBundles;
import carpool.shuffle.protocol.ReadUnits;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.ScrubStage;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.Slices;
import carpool.shuffle.protocol.SpeedTest;
import carpool.shuffle.protocol.StageListing;
import carpool.shuffle.protocol.UnitRange;
import carpool.shuffle.worker.storage.Folders;
import carpool.shuffle.worker.storage.MapOutput;
import carpool.shuffle.worker.storage.Piece;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Every parser of the module, with the code that acts on what it parsed. Each of three nodes has
 * mapped the two inputs that are not its number, so the three make a group.
 */
class WorkerFuzzTest {
  private static final long DISK_BYTES = 1 << 20;
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final byte[][] PIECES = {
    randomBytes(90, 0), randomBytes(70, 1), randomBytes(60, 2), {}
  };
  private static final ShuffleRequest.Builder DROP_ALL = TestNode.dropAll(Long.MAX_VALUE);

  private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());
  private final List<TestNode> nodes = new ArrayList<>();
  private UnaryOperator<byte[]> answers = answer -> answer;
  private TestNode owner;
  private MapReport wanted;

  @BeforeEach
  void start() throws IOException {
    for (int node : MEMBERS) {
      nodes.add(new TestNode(node, disks.getPath("/n" + node), DISK_BYTES, this::call));
      nodes.get(node).map((node + 1) % 3, PIECES);
      nodes.get(node).map((node + 2) % 3, PIECES);
    }
    owner = nodes.get(0);
    wanted = nodes.get(1).map(0, PIECES);
  }

  @AfterEach
  void stop() throws IOException {
    disks.close();
  }

  private CompletableFuture<byte[]> call(int node, byte[] request, Meter meter) {
    return node < nodes.size()
        ? nodes.get(node).exchange.handle(request).thenApply(answers)
        : CompletableFuture.failedFuture(new UnreachableException("no such node"));
  }

  private BundleRange.Builder range(int input, long offset, int length) {
    return BundleRange.newBuilder()
        .setInput(input)
        .setChecksum(Messages.bytes(wanted.checksum()))
        .setOffset(offset)
        .setLength(length);
  }

  private static ShuffleRequest.Builder readBundles(
      List<Integer> partitions, BundleRange.Builder range) {
    return Messages.request()
        .setReadBundles(
            ReadBundles.newBuilder()
                .setStage(STAGE_ID)
                .addAllPartitions(partitions)
                .addRanges(range));
  }

  private ShuffleRequest.Builder pull() {
    return readBundles(List.of(0), range(0, 0, (int) wanted.bundleBytes(List.of(0))));
  }

  private static ShuffleRequest.Builder locate() {
    return Messages.request()
        .setLocatePartition(LocatePartition.newBuilder().setStage(STAGE_ID).setSession(SESSION));
  }

  private void resetOwner() throws IOException {
    owner.ask(DROP_ALL);
    assertThat(owner.freeBytes()).isEqualTo(DISK_BYTES);
    owner.map(1, PIECES);
    owner.map(2, PIECES);
    owner.frames.clear();
  }

  /** Whether it could be read. Rows that are not the right ones fail the test. */
  private boolean readsRight(TestNode node) throws IOException {
    try (InputStream in = node.open(wanted, 0)) {
      assertThat(in.readAllBytes()).isEqualTo(PIECES[0]);
      return true;
    } catch (MissingPieceException e) {
      return false;
    }
  }

  @Test
  void requests() throws IOException {
    UnitRange.Builder ofUnit =
        UnitRange.newBuilder().addAllMembers(MEMBERS).setOffset(4).setLength(30);
    ShuffleRequest.Builder otherRound = TestNode.openRound(0);
    otherRound.setOpenRound(otherRound.getOpenRound().toBuilder().setRound(TestNode.ROUND + 1));
    List<ShuffleRequest.Builder> seeds =
        List.of(
            TestNode.ping(3),
            Messages.request()
                .setAdoptOutputs(
                    AdoptOutputs.newBuilder()
                        .setStage(STAGE_ID)
                        .addOutputs(AdoptOutputs.Output.newBuilder().setInput(7).setTicket(0xfff))),
            TestNode.list(0),
            otherRound,
            TestNode.sendRound(0),
            TestNode.loadPass(1, 2, 1),
            TestNode.finishPass(0),
            TestNode.finishRound(),
            Messages.request().setCloseRound(CloseRound.newBuilder().setRound(TestNode.ROUND)),
            Messages.request()
                .setReadUnits(
                    ReadUnits.newBuilder().setRound(TestNode.ROUND).setOwner(1).addRanges(ofUnit)),
            fetch(wanted, 0, 1, 2),
            TestNode.fetchPushed(wanted, 0, 1, 2),
            TestNode.confirm(wanted.checksum()),
            readBundles(List.of(0, 3), range(1, 4, 30)),
            Messages.request()
                .setMeasureBundles(
                    MeasureBundles.newBuilder()
                        .setStage(STAGE_ID)
                        .addPartitions(1)
                        .addBundles(range(1, 0, 0))),
            locate(),
            Messages.request().setScrubStage(ScrubStage.newBuilder().setStage(STAGE_ID)),
            Messages.request()
                .setDropStages(DropStages.newBuilder().setEpoch(9).addStages(STAGE_ID)),
            Messages.request().setFill(Fill.newBuilder().setBytes(20)),
            Messages.request().setGauge(Gauge.newBuilder().setSource(1).setMaxBytes(20)),
            TestNode.read(new PartitionHandle(STAGE, SESSION, 0, new Digest(0, 0)), 0),
            Messages.echo(20),
            Messages.request()
                .setSpeedTest(
                    SpeedTest.newBuilder()
                        .addAllPeers(List.of(1, 8))
                        .setBytes(100)
                        .setLimitMillis(400)),
            Messages.request()
                .setProbe(Probe.newBuilder().addAllPeers(List.of(1, 8)).setFullSize(true)));
    byte[] output = Files.readAllBytes(owner.file(MapOutput.fileName(1, wanted.checksum())));
    fuzz(
        seeds.stream().map(Messages::encode).toList(),
        input -> {
          resetOwner();
          owner.ask(TestNode.openRound(0));
          Files.write(owner.folder.resolve(ShuffleWorker.INCOMING).resolve("fff"), output);
          Throwable failure =
              owner.exchange.handle(input).handle((answer, e) -> e).getNow(new Error("no answer"));
          failure = failure instanceof CompletionException ? failure.getCause() : failure;
          if (failure != null) {
            assertThat(failure)
                .isInstanceOfAny(
                    MalformedException.class, RefusedException.class, IOException.class);
          }
          return failure == null;
        });
  }

  @Test
  void frames() throws IOException {
    List<byte[]> frames = new ArrayList<>();
    for (int node : MEMBERS) {
      nodes.get(node).ask(TestNode.openRound(node));
      frames.addAll(nodes.get(node).frames);
      nodes.get(node).deliverFrames(nodes);
    }
    for (int node : List.of(1, 2)) {
      nodes.get(node).ask(TestNode.sendRound(node));
      frames.addAll(nodes.get(node).frames);
    }
    fuzz(
        frames,
        input -> {
          resetOwner();
          owner.ask(TestNode.openRound(0));
          frames.forEach(owner.exchange::onFrame);
          owner.exchange.onFrame(input);
          RoundFinished finished = owner.ask(TestNode.finishRound(), RoundFinished.parser());
          FetchResult fetched = owner.ask(TestNode.fetchPushed(wanted, 0, 1), FetchResult.parser());
          assertThat(readsRight(owner)).isTrue();
          return finished.getRepairs().getPulls() + fetched.getPulls() == 0;
        });
  }

  @Test
  void pullAnswers() throws IOException {
    fuzz(List.of(nodes.get(1).ask(pull())), this::collects);
  }

  @Test
  void bundles() throws IOException {
    byte[] bundle = nodes.get(1).ask(pull(), Slices.parser()).getSlices(0).toByteArray();
    fuzz(
        List.of(bundle),
        input ->
            collects(
                Slices.newBuilder()
                    .addSlices(ByteString.copyFrom(Arrays.copyOf(input, bundle.length)))
                    .build()
                    .toByteArray()));
  }

  private boolean collects(byte[] answer) throws IOException {
    owner.ask(DROP_ALL);
    answers = real -> answer;
    boolean verified = owner.ask(fetch(wanted, 0, 1), FetchResult.parser()).getLostList().isEmpty();
    assertThat(readsRight(owner)).isEqualTo(verified);
    return verified;
  }

  @Test
  void replies() throws IOException {
    byte[] collected = owner.ask(fetch(wanted, 0, 9, 1));
    byte[] located = owner.ask(locate());
    List<Consumer<byte[]>> parsers =
        List.of(
            bytes -> Messages.parse(FetchResult.parser(), bytes),
            bytes ->
                Messages.parse(StageListing.parser(), bytes)
                    .getOutputsList()
                    .forEach(MapReport::of),
            MapReport::decode,
            bytes ->
                Messages.parse(PieceLocations.parser(), bytes).getPiecesList().forEach(Piece::of));
    fuzz(
        List.of(collected, owner.ask(TestNode.list(0)), wanted.encode(), located),
        input -> {
          boolean accepted = false;
          for (Consumer<byte[]> parser : parsers) {
            try {
              parser.accept(input);
              accepted = true;
            } catch (MalformedException e) {
              // At most one of the parsers is the right one.
            }
          }
          return accepted;
        });
  }

  @Test
  void mapOutputs() throws IOException {
    String name = MapOutput.fileName(0, wanted.checksum());
    byte[] output = Files.readAllBytes(nodes.get(1).file(name));
    fuzz(List.of(output), input -> restartsWith(Map.of(name, input)));
  }

  @Test
  void inboxLogs() throws IOException {
    owner.ask(fetch(wanted, 0, 1));
    owner.ask(fetch(wanted, 1, 1));
    byte[] inbox = Files.readAllBytes(owner.file("inbox"));
    byte[] log = Files.readAllBytes(owner.file("verified"));
    fuzz(List.of(log), input -> restartsWith(Map.of("inbox", inbox, "verified", input)));
  }

  /** With a right checksum, so that the mutations get as far as the entry's fields. */
  @Test
  void inboxLogEntries() throws IOException {
    owner.ask(fetch(wanted, 0, 1));
    byte[] inbox = Files.readAllBytes(owner.file("inbox"));
    byte[] entry = new WireReader(Files.readAllBytes(owner.file("verified"))).bytes();
    fuzz(
        List.of(entry),
        input -> {
          byte[] log = new WireWriter().bytes(input).digest(Digest.of(input)).toBytes();
          return restartsWith(Map.of("inbox", inbox, "verified", log));
        });
  }

  private boolean restartsWith(Map<String, byte[]> files) throws IOException {
    Path folder = disks.getPath("/restarted");
    Folders.delete(folder);
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      Path stage = Files.createDirectories(folder.resolve(STAGE.hex()));
      Files.write(stage.resolve(file.getKey()), file.getValue());
    }
    try (TestNode node = new TestNode(0, folder, DISK_BYTES, this::call)) {
      node.ask(TestNode.list(0), StageListing.parser()).getOutputsList().forEach(MapReport::of);
      node.ask(fetch(wanted, 0));
      return readsRight(node);
    }
  }
}
