package carpool.shuffle.worker;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.Transmission;
import carpool.shuffle.protocol.ChecksumSum;
import carpool.shuffle.protocol.ConfirmBundles;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.DropStages;
import carpool.shuffle.protocol.FetchBundles;
import carpool.shuffle.protocol.FinishPass;
import carpool.shuffle.protocol.FinishRound;
import carpool.shuffle.protocol.ListStage;
import carpool.shuffle.protocol.LoadPass;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.MappedBatch;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.Participant;
import carpool.shuffle.protocol.PartitionHandle;
import carpool.shuffle.protocol.Ping;
import carpool.shuffle.protocol.ReadPartition;
import carpool.shuffle.protocol.SendRound;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.WantedBundle;
import carpool.shuffle.worker.storage.FolderSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** A node whose calls run at once, on the caller's thread, and whose frames go nowhere. */
public final class TestNode implements Closeable {
  public static final Digest STAGE = new Digest(1, 2);
  public static final ByteString STAGE_ID = Messages.bytes(STAGE);
  public static final long SESSION = 5;
  static final long ROUND = 40;
  static final long BUFFER_BYTES = 1 << 20;

  final Path folder;
  public final ShuffleWorker exchange;
  public final LocalShuffle local;
  final List<byte[]> frames = new ArrayList<>();

  private long freeBytes;

  public TestNode(int self, Path folder, long diskBytes, Calls calls) {
    this(self, folder, diskBytes, 0, calls);
  }

  public TestNode(int self, Path folder, long diskBytes, long pieceBudgetBytes, Calls calls) {
    this.folder = folder;
    this.freeBytes = diskBytes;
    this.exchange =
        new ShuffleWorker(
            self,
            FolderSet.of(folder),
            calls,
            new Recorder(),
            new Budget(),
            BUFFER_BYTES,
            pieceBudgetBytes,
            Runnable::run,
            Runnable::run,
            () -> 0);
    this.local =
        new LocalShuffle(
            folder,
            request -> exchange.handle(request).join(),
            new AtomicLong()::incrementAndGet,
            0);
  }

  static byte[] randomBytes(int count, long seed) {
    byte[] bytes = new byte[count];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  /** Appends the pieces a little at a time, in turn, as an encoder does. */
  MapReport map(int input, byte[]... pieces) throws IOException {
    int blockBytes = 700_001;
    int longest = Arrays.stream(pieces).mapToInt(piece -> piece.length).max().orElseThrow();
    try (MapOutputWriter output = local.newOutput(pieces.length)) {
      for (int at = 0; at < longest; at += blockBytes) {
        for (int p = 0; p < pieces.length; p++) {
          if (at < pieces[p].length) {
            output.append(p, pieces[p], at, Math.min(blockBytes, pieces[p].length - at));
          }
        }
      }
      return local.keep(STAGE, input, output);
    }
  }

  public static WantedBundle.Builder wanted(
      int input, Digest checksum, long bytes, Integer... sources) {
    return WantedBundle.newBuilder()
        .setInput(input)
        .setChecksum(Messages.bytes(checksum))
        .setLength(bytes)
        .addAllSources(List.of(sources));
  }

  static ShuffleRequest.Builder fetch(int partition, WantedBundle.Builder... wanted) {
    FetchBundles.Builder fetch =
        FetchBundles.newBuilder().setStage(STAGE_ID).setSession(SESSION).addPartitions(partition);
    Arrays.stream(wanted).forEach(fetch::addWanted);
    return Messages.request().setFetchBundles(fetch);
  }

  static ShuffleRequest.Builder fetch(MapReport report, int partition, Integer... sources) {
    long bytes = report.bundleBytes(List.of(partition));
    return fetch(partition, wanted(report.input(), report.checksum(), bytes, sources));
  }

  /** As the coordinator asks after a round: it knows no length, and frames should have come. */
  static ShuffleRequest.Builder fetchPushed(MapReport report, int partition, Integer... sources) {
    return fetch(
        partition, wanted(report.input(), report.checksum(), 0, sources).setWasPushed(true));
  }

  /** Three nodes own a partition each, and each has mapped the inputs that are not its number. */
  static ShuffleRequest.Builder openRound(int node) {
    OpenRound.Builder round =
        OpenRound.newBuilder().setStage(STAGE_ID).setRound(ROUND).setInputCount(3);
    for (int each = 0; each < 3; each++) {
      round.addParticipants(Participant.newBuilder().addNodes(each).addPartitions(each));
      if (each != node) {
        List<Integer> mappers = Stream.of(each + 1, each + 2).map(it -> it % 3).sorted().toList();
        round.addBatches(MappedBatch.newBuilder().addAllMappers(mappers).addInputs(each));
      }
    }
    return Messages.request().setOpenRound(round);
  }

  static ShuffleRequest.Builder sendRound(int node) {
    return Messages.request().setSendRound(SendRound.newBuilder().setRound(ROUND).addSenders(node));
  }

  static ShuffleRequest.Builder loadPass(int pass, int passes, int slot) {
    return Messages.request()
        .setLoadPass(
            LoadPass.newBuilder().setRound(ROUND).setPass(pass).setPasses(passes).setSlot(slot));
  }

  static ShuffleRequest.Builder finishPass(int pass) {
    return Messages.request().setFinishPass(FinishPass.newBuilder().setRound(ROUND).setPass(pass));
  }

  static ShuffleRequest.Builder finishRound() {
    return Messages.request().setFinishRound(FinishRound.newBuilder().setRound(ROUND));
  }

  /** For input 0, as received, and partition 0. */
  static ShuffleRequest.Builder confirm(Digest checksum) {
    ChecksumSum sum = new ChecksumSum();
    sum.addOutput(ChecksumSum.outputKey(0, checksum));
    return Messages.request()
        .setConfirmBundles(
            ConfirmBundles.newBuilder()
                .setStage(STAGE_ID)
                .setSession(SESSION)
                .addPartitions(0)
                .setReceivedInputs(ByteString.copyFrom(new byte[] {1}))
                .setSum(Messages.bytes(sum.value())));
  }

  static ShuffleRequest.Builder list(int firstInput) {
    return Messages.request()
        .setListStage(ListStage.newBuilder().setStage(STAGE_ID).setFirstInput(firstInput));
  }

  static ShuffleRequest.Builder read(PartitionHandle partition, long offset) {
    return Messages.request()
        .setReadPartition(
            ReadPartition.newBuilder()
                .setStage(STAGE_ID)
                .setSession(SESSION)
                .setPartition(partition.partition())
                .setChecksum(Messages.bytes(partition.checksum()))
                .setOffset(offset));
  }

  static ShuffleRequest.Builder ping(long epoch) {
    return Messages.request().setPing(Ping.newBuilder().setEpoch(epoch).setMaxSources(4));
  }

  public static ShuffleRequest.Builder dropAll(long epoch) {
    return Messages.request()
        .setDropStages(DropStages.newBuilder().setEpoch(epoch).setAllBut(true));
  }

  public byte[] ask(ShuffleRequest.Builder request) {
    return exchange.handle(Messages.encode(request)).join();
  }

  <T> T ask(ShuffleRequest.Builder request, Parser<T> answer) {
    return Messages.parse(answer, ask(request));
  }

  /** Gives these nodes the frames that this one has sent since it was last called. */
  void deliverFrames(List<TestNode> receivers) {
    receivers.forEach(receiver -> frames.forEach(receiver.exchange::onFrame));
    frames.clear();
  }

  InputStream open(MapReport report, int partition) throws IOException {
    return local.open(handle(report, partition));
  }

  static PartitionHandle handle(MapReport report, int partition) {
    ChecksumSum sum = new ChecksumSum();
    Digest output = ChecksumSum.outputKey(report.input(), report.checksum());
    sum.addPiece(output, partition, report.pieceBytes().get(partition));
    return new PartitionHandle(STAGE, SESSION, partition, sum.value());
  }

  Path file(String name) {
    return folder.resolve(STAGE.hex()).resolve(name);
  }

  long freeBytes() {
    return freeBytes;
  }

  @Override
  public void close() throws IOException {
    exchange.close();
  }

  private final class Budget implements DiskBudget {
    @Override
    public void reserve(long bytes) {
      if (bytes < 0) {
        throw new IllegalArgumentException("reserved " + bytes);
      } else if (bytes > freeBytes) {
        throw new RefusedException(FULL, "the disk is full");
      }
      freeBytes -= bytes;
    }

    @Override
    public void release(long bytes) {
      freeBytes += bytes;
    }
  }

  private final class Recorder implements Frames {
    @Override
    public int maxPayloadBytes() {
      return 100;
    }

    @Override
    public CompletableFuture<Void> send(Transmission transmission, Meter meter) {
      try {
        for (int index = 0; index < transmission.frameCount(); index++) {
          frames.add(transmission.frame(index));
        }
      } catch (IOException e) {
        // It ends the transmission, as on the link.
      }
      return CompletableFuture.completedFuture(null);
    }
  }
}
