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
import carpool.link.WireWriter;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.RecoveryListing;
import carpool.shuffle.protocol.Request;
import carpool.shuffle.protocol.Speed;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's side of the exchange: it keeps map outputs, sends and decodes frames, and pulls. It
 * decides nothing. The driver says what to do, in {@link Request}s, and nothing that is lost here
 * costs more than time.
 */
public final class ShuffleWorker implements CallHandler, FrameHandler, Closeable {
  public static final int SERVICE = 2;

  /** How long a bundle's gaps must stay as they are before they are pulled. */
  public static final long LAST_FRAMES_MILLIS = 200;

  /** The folder, beside the stages, where the executor writes map outputs for adoption. */
  public static final String INCOMING = "incoming";

  private static final Logger LOG = LoggerFactory.getLogger(ShuffleWorker.class);
  private static final byte[] NOTHING = {};

  /** What this node has put on the link since it started. */
  public record Traffic(Meter frames, Meter twinFrames, Meter pulls) {}

  private final Traffic traffic = new Traffic(new Meter(), new Meter(), new Meter());
  private final int self;
  private final Path folder;
  private final Calls calls;
  private final Frames frames;
  private final DiskBudget budget;
  private final Executor shortlyAfter;
  private final LongSupplier clockMillis;
  private final PullQueue pulls;
  private final FrameRouter router = new FrameRouter();
  private final OpenFiles filesBeingSent = new OpenFiles();
  private final Map<Digest, StageStore> stages = new LinkedHashMap<>();
  private final AtomicLong latestEpoch = new AtomicLong();

  public ShuffleWorker(
      int self, Path folder, Calls calls, Frames frames, DiskBudget budget, Executor diskThreads) {
    this(
        self,
        folder,
        calls,
        frames,
        budget,
        diskThreads,
        CompletableFuture.delayedExecutor(
            LAST_FRAMES_MILLIS,
            MILLISECONDS,
            task -> frames.afterArrivals(() -> diskThreads.execute(task))),
        () -> NANOSECONDS.toMillis(System.nanoTime()));
  }

  /** With a clock of the caller's: {@code shortlyAfter} waits {@link #LAST_FRAMES_MILLIS}. */
  public ShuffleWorker(
      int self,
      Path folder,
      Calls calls,
      Frames frames,
      DiskBudget budget,
      Executor diskThreads,
      Executor shortlyAfter,
      LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    this.self = self;
    this.folder = folder;
    this.calls = calls;
    this.frames = frames;
    this.budget = budget;
    this.shortlyAfter = shortlyAfter;
    this.pulls =
        new PullQueue(
            (node, pull, meter) -> calls.call(node, pull, new Meter(meter, traffic.pulls)),
            diskThreads);
    try {
      for (Path entry : Folders.list(Files.createDirectories(folder))) {
        recover(entry);
      }
      Files.createDirectories(folder.resolve(INCOMING));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Traffic traffic() {
    return traffic;
  }

  private void recover(Path entry) throws IOException {
    String name = entry.getFileName().toString();
    try {
      if (name.matches("[0-9a-f]{32}")) {
        stage(Digest.parse(name));
        return;
      }
    } catch (IOException | RefusedException e) {
      LOG.warn("Gave up what was left of stage {}: {}", name, e.toString());
    }
    Folders.delete(entry);
  }

  @Override
  public void onFrame(byte[] payload) {
    router.onFrame(payload);
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] bytes) {
    try {
      Request request = Request.decode(bytes);
      if (request instanceof Request.Code code) {
        return code(code);
      } else if (request instanceof Request.Probe probe) {
        return probe(probe);
      } else if (request instanceof Request.SpeedTest test) {
        return new SpeedTester(test, calls, shortlyAfter, clockMillis)
            .run()
            .thenApply(Speed::encode);
      } else if (request instanceof Request.Confirm confirm) {
        return new Confirmation(confirm, stage(confirm.stage()))
            .run(shortlyAfter)
            .thenApply(confirmed -> new WireWriter().bool(confirmed).toBytes());
      } else if (request instanceof Request.Collect collect) {
        long epoch = latestEpoch.get();
        BooleanSupplier isSuperseded = () -> epoch > 0 && latestEpoch.get() > epoch;
        return new BundleFetcher(collect, stage(collect.stage()), pulls, shortlyAfter, isSuperseded)
            .run()
            .thenApply(FetchResult::encode);
      }
      return CompletableFuture.completedFuture(answer(request));
    } catch (IOException | MalformedException | RefusedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private byte[] answer(Request request) throws IOException {
    if (request instanceof Request.Ping ping) {
      long before = latestEpoch.getAndAccumulate(ping.epoch(), Math::max);
      if (ping.epoch() > 0) {
        pulls.limitSources(ping.sources());
        if (ping.epoch() >= before) {
          boolean isSuccessor = before > 0 && ping.epoch() > before;
          pulls.abandon(source -> isSuccessor || ping.excluded().contains(source));
        }
      }
      long bytes = traffic.frames.bytes() + traffic.twinFrames.bytes() + traffic.pulls.bytes();
      return new WireWriter().bool(before >= ping.epoch()).varint(bytes).toBytes();
    } else if (request instanceof Request.Echo echo) {
      return new byte[echo.bytes()];
    } else if (request instanceof Request.Adopt adopt) {
      Path file = folder.resolve(INCOMING).resolve(Long.toHexString(adopt.ticket()));
      stage(adopt.stage()).adopt(file, adopt.input());
    } else if (request instanceof Request.Survey survey) {
      return known(survey.stage())
          .map(store -> store.holdings(survey.firstInput()))
          .orElse(RecoveryListing.NONE)
          .encode();
    } else if (request instanceof Request.Pull pull) {
      return serve(pull);
    } else if (request instanceof Request.Locate locate) {
      List<Piece> pieces =
          known(locate.stage())
              .map(store -> store.locate(locate.session(), locate.partition()))
              .orElse(List.of());
      return new WireWriter().list(pieces, (out, piece) -> piece.write(out)).toBytes();
    } else if (request instanceof Request.Read read) {
      return serve(read);
    } else if (request instanceof Request.Scrub scrub) {
      stage(scrub.stage()).scrub();
    } else if (request instanceof Request.Drop drop) {
      drop(drop);
    } else if (request instanceof Request.Fill) {
      return new byte[Request.Fill.BYTES];
    }
    return NOTHING;
  }

  private CompletableFuture<byte[]> probe(Request.Probe probe) {
    byte[] ping = (probe.fullSize() ? Request.Echo.FULL_SIZE : new Request.Ping(0)).encode();
    Map<Integer, CompletableFuture<byte[]>> pings = new TreeMap<>();
    probe
        .peers()
        .forEach(peer -> pings.computeIfAbsent(peer, key -> calls.call(peer, ping, new Meter())));
    return CompletableFuture.allOf(pings.values().toArray(CompletableFuture<?>[]::new))
        .handle(
            (ignored, failure) -> {
              pings.values().removeIf(answer -> !answer.isCompletedExceptionally());
              return new WireWriter().ints(List.copyOf(pings.keySet())).toBytes();
            });
  }

  private CompletableFuture<byte[]> code(Request.Code code) throws IOException {
    StageStore store = stage(code.stage());
    Map<Integer, List<Integer>> shares = new HashMap<>();
    code.shares().forEach(share -> shares.put(share.node(), share.partitions()));
    SortedMap<Integer, CodedGroup> groups = new TreeMap<>();
    for (Request.Group order : code.groups()) {
      try {
        groups.put(order.number(), new CodedGroup(self, order, shares, store));
      } catch (IOException | RefusedException e) {
        LOG.warn("Sitting out a group of stage {}: {}", code.stage(), e.toString());
      }
    }
    Wave wave = new Wave(code.wave(), groups);
    router.open(code.stage(), code.wave(), wave);
    Meter meter = new Meter(code.forTwins() ? traffic.twinFrames : traffic.frames);
    return CompletableFuture.allOf(
            wave.transmissions(code.priority(), frames, filesBeingSent, meter).stream()
                .map(transmission -> frames.send(transmission, meter))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (ignored, failure) ->
                new WireWriter().varint(meter.bytes()).varint(meter.frameHeaderBytes()).toBytes());
  }

  /** Reads as this node's own tasks do, so every byte is verified. */
  private byte[] serve(Request.Read read) throws IOException {
    var local = new LocalShuffle(folder, request -> handle(request).join(), () -> 0);
    try (InputStream in = local.open(read.sealed())) {
      in.skipNBytes(read.offset());
      return in.readNBytes(Request.Read.WINDOW_BYTES);
    }
  }

  private byte[] serve(Request.Pull pull) {
    if (pull.slices().stream().mapToLong(Request.Slice::length).sum() > Request.Pull.MAX_BYTES) {
      throw new MalformedException("a pull asks for too much");
    }
    Optional<StageStore> store = known(pull.stage());
    WireWriter out = new WireWriter();
    try (OpenFiles files = new OpenFiles()) {
      for (Request.Slice slice : pull.slices()) {
        out.bytes(store.map(s -> read(s, pull.partitions(), slice, files)).orElse(NOTHING));
      }
    }
    return out.toBytes();
  }

  private static byte[] read(
      StageStore store, List<Integer> partitions, Request.Slice slice, OpenFiles files) {
    Unit bundle = new Unit();
    store
        .output(slice.input(), slice.root())
        .ifPresent(output -> Bundle.appendTo(bundle, store.folder(), output, partitions));
    byte[] bytes = new byte[slice.length()];
    try {
      return bundle.read(files, slice.offset(), bytes) == bytes.length ? bytes : NOTHING;
    } catch (IOException e) {
      LOG.warn("Can't read the map output of input {}: {}", slice.input(), e.toString());
      return NOTHING;
    }
  }

  private synchronized void drop(Request.Drop drop) throws IOException {
    if (drop.epoch() < latestEpoch.get()) {
      return;
    }
    for (Digest stage : List.copyOf(stages.keySet())) {
      if (drop.stages().contains(stage) != drop.allBut()) {
        router.close(stage);
        stages.remove(stage).delete();
      }
    }
    filesBeingSent.close();
  }

  private synchronized Optional<StageStore> known(Digest stage) {
    return Optional.ofNullable(stages.get(stage));
  }

  private synchronized StageStore stage(Digest stage) throws IOException {
    if (!stages.containsKey(stage)) {
      stages.put(stage, new StageStore(folder.resolve(stage.hex()), budget));
    }
    return stages.get(stage);
  }

  @Override
  public synchronized void close() throws IOException {
    for (Map.Entry<Digest, StageStore> stage : stages.entrySet()) {
      router.close(stage.getKey());
      stage.getValue().close();
    }
    filesBeingSent.close();
  }
}
