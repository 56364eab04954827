package carpool.shuffle.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import carpool.link.CallHandler;
import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.FrameHandler;
import carpool.link.Frames;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.shuffle.protocol.AdoptOutputs;
import carpool.shuffle.protocol.CarriedOver;
import carpool.shuffle.protocol.CarryOver;
import carpool.shuffle.protocol.CheckPartitions;
import carpool.shuffle.protocol.ConfirmBundles;
import carpool.shuffle.protocol.Confirmation;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.DiskCache;
import carpool.shuffle.protocol.DropStages;
import carpool.shuffle.protocol.EarlierInbox;
import carpool.shuffle.protocol.Eviction;
import carpool.shuffle.protocol.FetchBundles;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.FinishPass;
import carpool.shuffle.protocol.FinishRound;
import carpool.shuffle.protocol.KeepInbox;
import carpool.shuffle.protocol.KeepOutputs;
import carpool.shuffle.protocol.KeptStages;
import carpool.shuffle.protocol.ListStage;
import carpool.shuffle.protocol.LoadPass;
import carpool.shuffle.protocol.LocatePartition;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.MapStatus;
import carpool.shuffle.protocol.MeasureBundles;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.PartitionHandle;
import carpool.shuffle.protocol.PieceLocations;
import carpool.shuffle.protocol.Ping;
import carpool.shuffle.protocol.Pong;
import carpool.shuffle.protocol.Probe;
import carpool.shuffle.protocol.ProbeResult;
import carpool.shuffle.protocol.ReadBundles;
import carpool.shuffle.protocol.ReadPartition;
import carpool.shuffle.protocol.ReadUnits;
import carpool.shuffle.protocol.ReadUpdates;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.RoundOpened;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.Sighting;
import carpool.shuffle.protocol.StageListing;
import carpool.shuffle.protocol.StagePrefixes;
import carpool.shuffle.protocol.SweepStages;
import carpool.shuffle.protocol.WantedBundle;
import carpool.shuffle.retention.InboxRetention;
import carpool.shuffle.worker.rounds.PassBuffers;
import carpool.shuffle.worker.rounds.PullQueue;
import carpool.shuffle.worker.rounds.Round;
import carpool.shuffle.worker.rounds.Rounds;
import carpool.shuffle.worker.storage.FolderSet;
import carpool.shuffle.worker.storage.Folders;
import carpool.shuffle.worker.storage.MapOutput;
import carpool.shuffle.worker.storage.Piece;
import carpool.shuffle.worker.storage.PieceBudget;
import carpool.shuffle.worker.storage.RunStore;
import carpool.shuffle.worker.storage.StageCache;
import carpool.shuffle.worker.storage.StageCosts;
import carpool.shuffle.worker.storage.StageStore;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of the shuffle: it keeps map outputs, sends and decodes frames, and fetches what is
 * missing. The coordinator in the driver says when, in the requests of {@code shuffle.proto}.
 * Nothing that is lost here costs more than time.
 */
public final class ShuffleWorker implements CallHandler, FrameHandler, Closeable {
  /** How long no frame must have come before a node stops waiting for a round's last frames. */
  public static final long LAST_FRAMES_MILLIS = 200;

  /** The folder, beside the stages, where the executor writes map outputs for adoption. */
  public static final String INCOMING = "incoming";

  private static final Logger LOG = LoggerFactory.getLogger(ShuffleWorker.class);
  private static final byte[] NOTHING = {};

  /**
   * What this node has put on the link since it started.
   *
   * @param answers to other nodes' calls, of any service. The daemon adds them.
   */
  public record Traffic(Meter frames, Meter twinFrames, Meter pulls, Meter answers) {}

  private final Traffic traffic = new Traffic(new Meter(), new Meter(), new Meter(), new Meter());
  private final int self;
  private final FolderSet folders;
  private final Calls calls;
  private final Frames frames;
  private final PieceBudget pieceBudget;
  private final PassBuffers buffers;
  private final Executor diskThreads;
  private final Executor shortlyAfter;
  private final LongSupplier clockMillis;
  private final PullQueue pulls;
  private final Rounds rounds = new Rounds();
  private final StageCache stages;
  private final IncomingRoom incoming;
  private final RunStore runs;
  private final RunService runService;
  private final AtomicLong ownTickets = new AtomicLong();
  private final AtomicLong latestEpoch = new AtomicLong();
  private final AtomicLong pingedAtMillis = new AtomicLong();
  private volatile List<Integer> excluded = List.of();

  /** For a node with one folder. */
  public ShuffleWorker(
      int self,
      Path folder,
      Calls calls,
      Frames frames,
      DiskBudget budget,
      long bufferBytes,
      Executor diskThreads) {
    this(self, FolderSet.of(folder), calls, frames, budget, bufferBytes, diskThreads);
  }

  /**
   * @param bufferBytes how much of the heap large rounds may use. With 0 they work on the files.
   */
  public ShuffleWorker(
      int self,
      FolderSet folders,
      Calls calls,
      Frames frames,
      DiskBudget budget,
      long bufferBytes,
      Executor diskThreads) {
    this(
        self,
        folders,
        calls,
        frames,
        budget,
        bufferBytes,
        PieceBudget.limitFor(Runtime.getRuntime().maxMemory() - bufferBytes),
        diskThreads,
        CompletableFuture.delayedExecutor(
            LAST_FRAMES_MILLIS,
            MILLISECONDS,
            task -> frames.afterArrivals(() -> diskThreads.execute(task))),
        () -> NANOSECONDS.toMillis(System.nanoTime()));
  }

  /**
   * With a clock of the caller's: {@code shortlyAfter} waits {@link #LAST_FRAMES_MILLIS}.
   *
   * @param pieceBudgetBytes how much of the heap the lists of pieces may use, or 0 for no limit
   */
  public ShuffleWorker(
      int self,
      FolderSet folders,
      Calls calls,
      Frames frames,
      DiskBudget budget,
      long bufferBytes,
      long pieceBudgetBytes,
      Executor diskThreads,
      Executor shortlyAfter,
      LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    this.self = self;
    this.folders = folders;
    this.calls = calls;
    this.frames = frames;
    this.pieceBudget = new PieceBudget(pieceBudgetBytes);
    this.buffers = new PassBuffers(bufferBytes);
    this.diskThreads = diskThreads;
    this.shortlyAfter = shortlyAfter;
    this.stages =
        new StageCache(
            folders,
            budget,
            pieceBudget,
            evicted -> diskThreads.execute(() -> closeRounds(evicted)));
    this.pulls =
        new PullQueue(
            self,
            (node, pull, meter) -> calls.call(node, pull, new Meter(meter, traffic.pulls)),
            diskThreads);
    this.incoming = new IncomingRoom(folders, budget);
    this.runs = new RunStore(folders, budget, stages::isInUse, System::currentTimeMillis);
    this.runService = new RunService(folders, runs, pulls);
    try {
      runs.recover();
      for (Path folder : folders.all()) {
        for (Path entry : Folders.list(Folders.create(folder))) {
          if (!entry.endsWith(INCOMING) && !entry.endsWith(RunStore.FOLDER)) {
            recover(entry);
          }
        }
        Folders.empty(folder.resolve(INCOMING));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Traffic traffic() {
    return traffic;
  }

  public IncomingRoom incoming() {
    return incoming;
  }

  /** The kept runs and the stages that no running job needs, which are evicted in that order. */
  public DiskCache cache() {
    return runs.andThen(stages);
  }

  private void recover(Path entry) throws IOException {
    String name = entry.getFileName().toString();
    try {
      if (name.matches("[0-9a-f]{32}")) {
        stages.recover(Digest.parse(name));
        return;
      }
    } catch (IOException | RefusedException e) {
      LOG.warn("Gave up what was left of stage {}: {}", name, e.toString());
    }
    Folders.delete(entry);
  }

  @Override
  public void onFrame(byte[] payload) {
    rounds.onFrame(payload);
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] bytes) {
    try {
      return handle(Messages.decode(bytes));
    } catch (IOException | MalformedException | RefusedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<byte[]> handle(ShuffleRequest request) throws IOException {
    return switch (request.getBodyCase()) {
      case LIST_STAGE -> now(list(request.getListStage()));
      case KEEP_INBOX -> now(keepInbox(request.getKeepInbox()));
      case CARRY_OVER -> later(carryOver(request.getCarryOver()));
      case OPEN_ROUND -> later(open(request.getOpenRound()));
      case LOAD_PASS -> load(request.getLoadPass());
      case SEND_ROUND ->
          later(rounds.get(request.getSendRound().getRound()).send(request.getSendRound()));
      case FINISH_PASS -> later(finish(request.getFinishPass()));
      case FINISH_ROUND -> later(finish(request.getFinishRound()));
      case CLOSE_ROUND -> run(() -> rounds.close(request.getCloseRound().getRound()));
      case CONFIRM_BUNDLES -> now(confirm(request.getConfirmBundles()));
      case CHECK_PARTITIONS -> {
        CheckPartitions check = request.getCheckPartitions();
        yield now(PartitionChecker.check(check, stage(check.getStage())));
      }
      case KEEP_OUTPUTS -> run(() -> keep(request.getKeepOutputs()));
      case FETCH_BUNDLES -> later(fetch(request.getFetchBundles()));
      case READ_PARTITION -> now(read(request.getReadPartition()));
      case DROP_STAGES -> run(() -> drop(request.getDropStages()));
      case SWEEP_STAGES -> now(sweep(request.getSweepStages()));
      case READ_UPDATES -> now(read(request.getReadUpdates()));
      case READ_UNITS -> {
        ReadUnits read = request.getReadUnits();
        yield now(ReadService.read(read, rounds.get(read.getRound())));
      }
      case MEASURE_BUNDLES -> {
        MeasureBundles measure = request.getMeasureBundles();
        yield now(ReadService.measure(measure, known(measure.getStage())));
      }
      case READ_BUNDLES -> {
        ReadBundles read = request.getReadBundles();
        yield now(ReadService.read(read, known(read.getStage())));
      }
      case READ_HEADERS -> {
        MeasureBundles read = request.getReadHeaders();
        yield now(ReadService.readHeaders(read, known(read.getStage())));
      }
      case RESERVE_ROOM -> run(() -> incoming.reserve(request.getReserveRoom()));
      case ADOPT_OUTPUTS -> run(() -> adopt(request.getAdoptOutputs()));
      case LOCATE_PARTITION -> now(locate(request.getLocatePartition()));
      case SCRUB_STAGE -> run(() -> stage(request.getScrubStage().getStage()).scrub());
      case RUNS -> {
        if (request.getRuns().getDrop().hasAllBut()) {
          stages.keepOnlyTables(request.getRuns().getDrop().getAllBut().getTagsList());
        }
        yield later(runService.handle(request.getRuns()));
      }
      case PING -> now(ping(request.getPing()));
      case ECHO -> now(new byte[request.getEcho().getPadding().size()]);
      case PROBE -> later(probe(request.getProbe()));
      case SPEED_TEST ->
          later(new SpeedTester(request.getSpeedTest(), calls, shortlyAfter, clockMillis).run());
      case FILL -> now(LinkFiller.answer(request.getFill()));
      case GAUGE ->
          later(new LinkFiller(request.getGauge(), calls, this::linkBytes, clockMillis).run());
      case BODY_NOT_SET -> throw new MalformedException("this node knows no such request");
    };
  }

  private interface Action {
    void run() throws IOException;
  }

  private static CompletableFuture<byte[]> run(Action action) throws IOException {
    action.run();
    return now(NOTHING);
  }

  private static CompletableFuture<byte[]> now(byte[] answer) {
    return CompletableFuture.completedFuture(answer);
  }

  private static CompletableFuture<byte[]> now(MessageLite answer) {
    return now(answer.toByteArray());
  }

  private static CompletableFuture<byte[]> later(CompletableFuture<? extends MessageLite> answer) {
    return answer.thenApply(MessageLite::toByteArray);
  }

  private StageListing list(ListStage request) {
    Optional<Eviction> eviction = stages.beginUse(Messages.digest(request.getStage()));
    StageListing.Builder listing = StageListing.newBuilder();
    known(request.getStage()).ifPresent(store -> listing.mergeFrom(list(store, request)));
    eviction.ifPresent(listing::setEviction);
    return listing.build();
  }

  private StageListing list(StageStore store, ListStage request) {
    List<Long> unfinished =
        rounds.of(store).stream()
            .filter(id -> rounds.find(id).filter(Round::isUnfinished).isPresent())
            .toList();
    return StageLister.page(store, Messages.unsigned(request.getFirstInput()))
        .addAllUnfinishedRounds(unfinished)
        .addAllEarlierCosts(
            request.getFirstInput() == 0 ? store.costs().before(request.getEpoch()) : List.of())
        .build();
  }

  private EarlierInbox keepInbox(KeepInbox request) throws IOException {
    Digest series = Messages.digest(request.getSeries());
    if (!InboxRetention.isSeries(series)) {
      throw new MalformedException("an inbox can be kept only under the name of a series");
    }
    stage(request.getStage()).keepInboxAs(series);
    return EarlierInbox.newBuilder().setExists(stages.find(series).isPresent()).build();
  }

  private CompletableFuture<CarriedOver> carryOver(CarryOver request) throws IOException {
    Optional<StageStore> earlier = known(request.getSeries());
    return earlier.isEmpty()
        ? CompletableFuture.completedFuture(CarriedOver.getDefaultInstance())
        : new InboxCarrier(request, stage(request.getStage()), earlier.get().inbox(), pulls).run();
  }

  private CompletableFuture<RoundOpened> open(OpenRound request) throws IOException {
    Meter meter = request.getForReplicaWriters() ? traffic.twinFrames : traffic.frames;
    StageStore store = stage(request.getStage());
    // An output's second copy is no part of the shuffle.
    StageCosts.Tally costs =
        request.getForReplicaWriters()
            ? new StageCosts.Tally()
            : store.costs().of(latestEpoch.get());
    Round round = new Round(self, request, store, buffers, frames, meter, costs, shortlyAfter);
    return rounds.add(request.getRound(), round).open();
  }

  private CompletableFuture<byte[]> load(LoadPass request) {
    return rounds.get(request.getRound()).load(request, diskThreads).thenApply(ignored -> NOTHING);
  }

  private CompletableFuture<FetchResult> finish(FinishPass request) {
    return rounds.get(request.getRound()).finishPass(request, pulls, excluded);
  }

  private CompletableFuture<RoundFinished> finish(FinishRound request) {
    return rounds.get(request.getRound()).finish(request, pulls, excluded);
  }

  private Confirmation confirm(ConfirmBundles request) throws IOException {
    boolean confirmed =
        stage(request.getStage())
            .confirm(
                request.getSession(),
                request.getPartitionsList(),
                Messages.bitmap(request.getReceivedInputs()),
                Messages.bitmap(request.getMappedInputs()),
                Messages.digest(request.getSum()));
    return Confirmation.newBuilder().setConfirmed(confirmed).build();
  }

  private CompletableFuture<FetchResult> fetch(FetchBundles request) throws IOException {
    long epoch = latestEpoch.get();
    BooleanSupplier isSuperseded = () -> epoch > 0 && latestEpoch.get() > epoch;
    StageStore store = stage(request.getStage());
    store.inbox().recreateIfDeleted();
    long dueBytes =
        request.getWantedList().stream()
            .filter(bundle -> !bundle.getWasPushed())
            .mapToLong(WantedBundle::getLength)
            .sum();
    return new BundleFetcher(request, store, pulls, isSuperseded)
        .run()
        .thenApply(
            fetched -> {
              store.costs().of(epoch).add(fetched, Math.min(dueBytes, fetched.getWireBytes()));
              return fetched;
            });
  }

  /** Reads as this node's own tasks do, so every byte is verified. */
  private byte[] read(ReadPartition request) throws IOException {
    var local = new LocalShuffle(folders, call -> handle(call).join(), () -> 0, 0);
    PartitionHandle partition =
        new PartitionHandle(
            Messages.digest(request.getStage()),
            request.getSession(),
            Messages.unsigned(request.getPartition()),
            Messages.digest(request.getChecksum()));
    try (InputStream in = local.open(partition)) {
      in.skipNBytes(request.getOffset());
      return in.readNBytes(Messages.READ_WINDOW_BYTES);
    }
  }

  private void keep(KeepOutputs request) throws IOException {
    var local =
        new LocalShuffle(folders, call -> handle(call).join(), ownTickets::decrementAndGet, 0);
    for (MapStatus output : request.getOutputsList()) {
      local.keepCopy(Messages.digest(request.getStage()), MapReport.of(output));
    }
  }

  /** Nothing, if the output has gone since it was listed. */
  private byte[] read(ReadUpdates request) throws IOException {
    int input = Messages.unsigned(request.getInput());
    Optional<StageStore> store = known(request.getStage());
    Optional<MapOutput> output =
        store.flatMap(it -> it.output(input, Messages.digest(request.getChecksum())));
    if (output.isEmpty()) {
      return NOTHING;
    }
    Path file = store.get().folder().resolve(output.get().fileName());
    return output.get().updates().read(file, request.getOffset(), Messages.READ_WINDOW_BYTES);
  }

  private void adopt(AdoptOutputs request) throws IOException {
    for (AdoptOutputs.Output output : request.getOutputsList()) {
      Path file = folders.find(INCOMING + "/" + Long.toHexString(output.getTicket()));
      incoming.release(output.getTicket());
      stage(request.getStage()).adopt(file, Messages.unsigned(output.getInput()));
    }
  }

  private PieceLocations locate(LocatePartition request) {
    int partition = Messages.unsigned(request.getPartition());
    int first = Messages.unsigned(request.getFirstInput());
    List<Piece> pieces =
        known(request.getStage())
            .map(it -> it.locate(request.getSession(), partition, first, Messages.PAGE_INPUTS + 1))
            .orElse(List.of());
    PieceLocations.Builder locations = PieceLocations.newBuilder();
    pieces.stream().limit(Messages.PAGE_INPUTS).forEach(it -> locations.addPieces(it.toLocation()));
    if (pieces.size() > Messages.PAGE_INPUTS) {
      locations.setNextInput(pieces.get(Messages.PAGE_INPUTS).input());
    }
    return locations.build();
  }

  private Pong ping(Ping ping) {
    long before = latestEpoch.getAndAccumulate(ping.getEpoch(), Math::max);
    long formerDriverSilentMillis = 0;
    if (ping.getEpoch() > 0) {
      pulls.limitSources(ping.getMaxSources());
      if (ping.getEpoch() >= before) {
        boolean isSuccessor = before > 0 && ping.getEpoch() > before;
        long nowMillis = clockMillis.getAsLong();
        long silentMillis = nowMillis - pingedAtMillis.getAndSet(nowMillis);
        formerDriverSilentMillis = isSuccessor ? silentMillis : 0;
        excluded = ping.getExcludedList();
        pulls.abandon(source -> isSuccessor || ping.getExcludedList().contains(source));
      }
    }
    Pong.Builder pong = Pong.newBuilder();
    if (ping.getEpoch() > before) {
      StagePrefixes.Builder prefixes = StagePrefixes.newBuilder();
      stages.remembered().forEach(stage -> prefixes.addPrefixes(Messages.prefixOf(stage)));
      pong.setStages(prefixes);
    }
    for (int peer : ping.getLateList()) {
      long silentMillis = calls.silentMillis(peer);
      if (silentMillis < Long.MAX_VALUE) {
        pong.addSightings(Sighting.newBuilder().setPeer(peer).setSilentMillis(silentMillis));
      }
    }
    return pong.setPieceBudgetBytes(pieceBudget.limitBytes())
        .setFormerDriverSilentMillis(formerDriverSilentMillis)
        .setKnewDriver(before >= ping.getEpoch())
        .setWireBytes(traffic.frames.bytes() + traffic.twinFrames.bytes() + traffic.pulls.bytes())
        .setSentBytes(traffic.frames.bytes() + traffic.twinFrames.bytes() + traffic.answers.bytes())
        .build();
  }

  /** Summed over the nodes, this counts a frame once, however many hear it. */
  private long linkBytes() {
    return calls.receivedBytes() + traffic.frames.bytes() + traffic.twinFrames.bytes();
  }

  private CompletableFuture<ProbeResult> probe(Probe probe) {
    byte[] echo =
        Messages.encode(Messages.echo(probe.getFullSize() ? Messages.FULL_SIZE_BYTES : 0));
    Map<Integer, CompletableFuture<byte[]>> answers = new TreeMap<>();
    for (int peer : Messages.unsigned(probe.getPeersList())) {
      answers.computeIfAbsent(peer, key -> calls.call(peer, echo, new Meter()));
    }
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new))
        .handle(
            (ignored, failure) -> {
              answers.values().removeIf(answer -> !answer.isCompletedExceptionally());
              return ProbeResult.newBuilder().addAllSilent(answers.keySet()).build();
            });
  }

  private void drop(DropStages drop) throws IOException {
    if (drop.getEpoch() < latestEpoch.get()) {
      return;
    }
    List<Digest> named = drop.getStagesList().stream().map(Messages::digest).toList();
    List<Digest> unwanted =
        drop.getAllBut()
            ? stages.all().keySet().stream().filter(stage -> !named.contains(stage)).toList()
            : named;
    for (Digest stage : unwanted) {
      stages.find(stage).ifPresent(this::closeRounds);
      stages.drop(stage);
    }
  }

  private KeptStages sweep(SweepStages sweep) {
    if (sweep.getEpoch() >= latestEpoch.get()) {
      stages.sweep(sweep, System.currentTimeMillis());
      runs.sweep(sweep.getInUseList().stream().map(Messages::digest).toList());
    }
    KeptStages.Builder kept = KeptStages.newBuilder();
    if (sweep.getListsKept()) {
      stages.all().keySet().forEach(stage -> kept.addStages(Messages.bytes(stage)));
    }
    return kept.build();
  }

  /** Never under the cache's lock: a round that reserves room takes that lock under its own. */
  private void closeRounds(StageStore store) {
    rounds.of(store).forEach(rounds::close);
  }

  private Optional<StageStore> known(ByteString stage) {
    return stages.find(Messages.digest(stage));
  }

  private StageStore stage(ByteString stage) throws IOException {
    return stages.findOrCreate(Messages.digest(stage));
  }

  @Override
  public void close() throws IOException {
    for (StageStore store : stages.all().values()) {
      closeRounds(store);
      store.close();
    }
  }
}
