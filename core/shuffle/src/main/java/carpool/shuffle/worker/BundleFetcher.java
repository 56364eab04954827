package carpool.shuffle.worker;

import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.link.WireReader;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Carries out one {@link Request.Collect}: multicast was an offer, and this is the guarantee. Loss,
 * damage, a crashed sender and a change of owner all look the same here. It works in rounds: pull
 * every gap, verify, and go round again with the next source for whatever is still not right.
 */
final class BundleFetcher {
  /** A bundle that is not yet verified. */
  private static final class Item {
    final Request.Wanted wanted;
    final Region region;
    final Deque<Integer> sources;
    boolean shouldHaveCome;
    boolean pulled;

    Item(Request.Wanted wanted, Region region, boolean shouldHaveCome) {
      this.wanted = wanted;
      this.region = region;
      this.sources = new ArrayDeque<>(wanted.sources());
      this.shouldHaveCome = shouldHaveCome;
    }
  }

  private record Gap(Region region, Request.Slice slice) {}

  private final Request.Collect request;
  private final StageStore store;
  private final PullQueue pulls;
  private final Executor shortlyAfter;
  private final BooleanSupplier isSuperseded;
  private final Meter meter = new Meter();
  private final List<Item> items = new ArrayList<>();
  private final List<Integer> lost = new ArrayList<>();
  private final Set<Integer> failedSources = ConcurrentHashMap.newKeySet();
  private final Set<Integer> silentSources = ConcurrentHashMap.newKeySet();

  /**
   * @param isSuperseded whether the driver that asked has been replaced. The next may choose other
   *     owners, so no more is pulled then.
   */
  BundleFetcher(
      Request.Collect request,
      StageStore store,
      PullQueue pulls,
      Executor shortlyAfter,
      BooleanSupplier isSuperseded) {
    this.isSuperseded = isSuperseded;
    this.request = request;
    this.store = store;
    this.pulls = pulls;
    this.shortlyAfter = shortlyAfter;
  }

  CompletableFuture<FetchResult> run() throws IOException {
    List<Region> offered = new ArrayList<>();
    List<Request.Wanted> unoffered = new ArrayList<>();
    for (Request.Wanted wanted : request.wanted()) {
      store.accept(request.session(), wanted.input(), wanted.root());
      if (request.partitions().stream()
          .allMatch(p -> store.piece(wanted.input(), wanted.root(), p).isPresent())) {
        continue;
      }
      Optional<Region> coded = store.claim(wanted.input(), request.partitions(), wanted.bytes());
      if (coded.isPresent()) {
        offered.add(coded.get());
        items.add(new Item(wanted, coded.get(), true));
      } else {
        unoffered.add(wanted);
      }
    }
    // All or nothing: a collection that won't fit must not take what room is left.
    store.reserve(unoffered.stream().mapToLong(Request.Wanted::bytes).sum());
    for (Request.Wanted wanted : unoffered) {
      Region region = store.inbox().allocate(wanted.bytes());
      items.add(new Item(wanted, region, store.wasDamaged(wanted.input())));
    }
    return Region.lastFrames(offered, shortlyAfter)
        .thenCompose(
            ignored -> {
              offered.forEach(Region::refuseFrames);
              return round(items);
            })
        .thenApply(
            ignored ->
                new FetchResult(
                    meter.bytes(),
                    items.stream().filter(item -> item.pulled).count(),
                    items.stream().filter(item -> item.pulled && item.shouldHaveCome).count(),
                    lost,
                    silentSources.stream().sorted().toList()));
  }

  private CompletableFuture<Void> round(List<Item> unverified) {
    if (unverified.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    } else if (isSuperseded.getAsBoolean()) {
      return CompletableFuture.failedFuture(
          new RefusedException(RefusedException.UNEXPECTED, "another driver has taken over"));
    }
    List<Item> hopeful = new ArrayList<>();
    Map<Integer, List<Gap>> gapsBySource = new TreeMap<>();
    for (Item item : unverified) {
      item.sources.removeAll(failedSources);
      long missing = item.region.missingBytes();
      if (missing > 0 && item.sources.isEmpty()) {
        lost.add(item.wanted.input());
        continue;
      }
      hopeful.add(item);
      if (missing > 0) {
        // A source that only fills gaps is not to blame for a bad bundle, and gets another turn.
        boolean onlyGaps = missing < item.region.length() && !item.pulled;
        int source = onlyGaps ? item.sources.element() : item.sources.remove();
        addGaps(item, gapsBySource.computeIfAbsent(source, key -> new ArrayList<>()));
        item.pulled = true;
      }
    }
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    gapsBySource.forEach((source, gaps) -> pullInBatches(source, gaps, calls));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenCompose(ignored -> round(verify(hopeful)));
  }

  private static void addGaps(Item item, List<Gap> gaps) {
    for (Map.Entry<Long, Long> gap : item.region.gaps().entrySet()) {
      for (long at = gap.getKey(); at < gap.getValue(); at += Request.Pull.MAX_BYTES) {
        int length = (int) Math.min(Request.Pull.MAX_BYTES, gap.getValue() - at);
        Request.Slice slice =
            new Request.Slice(item.wanted.input(), item.wanted.root(), at, length);
        gaps.add(new Gap(item.region, slice));
      }
    }
  }

  private void pullInBatches(int source, List<Gap> gaps, List<CompletableFuture<Void>> calls) {
    int first = 0;
    long bytes = 0;
    for (int i = 0; i < gaps.size(); i++) {
      if (bytes + gaps.get(i).slice.length() > Request.Pull.MAX_BYTES) {
        calls.add(pull(source, gaps.subList(first, i)));
        first = i;
        bytes = 0;
      }
      bytes += gaps.get(i).slice.length();
    }
    calls.add(pull(source, gaps.subList(first, gaps.size())));
  }

  private CompletableFuture<Void> pull(int source, List<Gap> gaps) {
    List<Request.Slice> slices = gaps.stream().map(Gap::slice).toList();
    Request.Pull pull = new Request.Pull(request.stage(), request.partitions(), slices);
    return pulls
        .pull(source, pull, meter, answer -> fill(gaps, new WireReader(answer)))
        .exceptionally(
            failure -> {
              if (failure instanceof UncheckedIOException ourDisk) {
                throw new CompletionException(ourDisk);
              } else if (failure instanceof UnreachableException) {
                silentSources.add(source);
              }
              failedSources.add(source);
              return null;
            });
  }

  private static void fill(List<Gap> gaps, WireReader answer) {
    try {
      for (Gap gap : gaps) {
        byte[] bytes = answer.bytes();
        if (bytes.length == gap.slice.length()) {
          gap.region.write(gap.slice.offset(), bytes, 0, bytes.length);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Admits the bundles that are right, and returns the rest. */
  private List<Item> verify(List<Item> candidates) {
    List<List<Piece>> right = new ArrayList<>();
    List<Item> rest = new ArrayList<>();
    try (OpenFiles files = new OpenFiles()) {
      for (Item item : candidates) {
        if (item.region.missingBytes() == 0) {
          Optional<List<Piece>> pieces =
              Bundle.verify(files, item.region, item.wanted, request.partitions());
          if (pieces.isPresent()) {
            right.add(pieces.get());
            continue;
          }
          item.region.forgetAll();
        }
        item.shouldHaveCome = true;
        rest.add(item);
      }
      store.inbox().admit(request.partitions(), right);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rest;
  }
}
