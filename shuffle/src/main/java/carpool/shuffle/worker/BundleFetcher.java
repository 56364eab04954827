package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.shuffle.protocol.BundleLengths;
import carpool.shuffle.protocol.BundleRange;
import carpool.shuffle.protocol.FetchBundles;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.MeasureBundles;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ReadBundles;
import carpool.shuffle.protocol.WantedBundle;
import carpool.shuffle.worker.rounds.GapFetcher;
import carpool.shuffle.worker.rounds.PullQueue;
import carpool.shuffle.worker.storage.Bundle;
import carpool.shuffle.worker.storage.OpenFiles;
import carpool.shuffle.worker.storage.Region;
import carpool.shuffle.worker.storage.StageStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Carries out one {@link FetchBundles}. Frames are best effort, and this is the guarantee: a lost
 * round, a damaged bundle and a change of owner all look the same here. It fetches each missing
 * bundle, verifies it, and tries the next source for whatever is still not right.
 */
final class BundleFetcher {
  /** Pieces count against the daemon's {@link PieceBudget} only once the inbox has them. */
  private static final int PIECES_AT_ONCE = 100_000;

  /** A bundle that is not yet verified. */
  private static final class Item {
    final WantedBundle wanted;
    final Digest checksum;
    final Deque<Integer> sources;
    long length;
    Region region;
    boolean isRepair;

    Item(WantedBundle wanted) {
      this.wanted = wanted;
      this.checksum = Messages.digest(wanted.getChecksum());
      this.sources = new ArrayDeque<>(Messages.unsigned(wanted.getSourcesList()));
      this.length = Messages.length(wanted.getLength());
    }

    BundleRange.Builder range() {
      return BundleRange.newBuilder().setInput(wanted.getInput()).setChecksum(wanted.getChecksum());
    }
  }

  private final FetchBundles request;
  private final List<Integer> partitions;
  private final StageStore store;
  private final GapFetcher<BundleRange> fetcher;
  private final BooleanSupplier isSuperseded;
  private final List<Item> items = new ArrayList<>();
  private final List<Integer> lost = new ArrayList<>();

  /**
   * @param isSuperseded whether the driver that asked has been replaced. The next may choose other
   *     owners, so no more is fetched then.
   */
  BundleFetcher(
      FetchBundles request, StageStore store, PullQueue pulls, BooleanSupplier isSuperseded) {
    this.request = request;
    this.partitions = Messages.unsigned(request.getPartitionsList());
    this.store = store;
    this.isSuperseded = isSuperseded;
    ReadBundles read =
        ReadBundles.newBuilder().setStage(request.getStage()).addAllPartitions(partitions).build();
    this.fetcher =
        new GapFetcher<>(
            pulls,
            ranges -> Messages.request().setReadBundles(read.toBuilder().addAllRanges(ranges)));
  }

  CompletableFuture<FetchResult> run() {
    for (WantedBundle wanted : request.getWantedList()) {
      Item item = new Item(wanted);
      int input = Messages.unsigned(wanted.getInput());
      store.accept(request.getSession(), input, item.checksum);
      if (!partitions.stream().allMatch(p -> store.piece(input, item.checksum, p).isPresent())) {
        item.isRepair = wanted.getWasPushed() || store.wasDamaged(input);
        items.add(item);
      }
    }
    return measure()
        .thenCompose(ignored -> fetch(allocate()))
        .thenApply(
            ignored ->
                fetcher
                    .result()
                    .setPulls(items.size())
                    .setRepairs(items.stream().filter(item -> item.isRepair).count())
                    .addAllLost(lost)
                    .build());
  }

  /** Asks the sources for the lengths that the coordinator did not know. */
  private CompletableFuture<Void> measure() {
    Map<Integer, List<Item>> bySource = new TreeMap<>();
    for (Item item : items) {
      item.sources.removeIf(fetcher::hasFailed);
      if (item.length == 0 && !item.sources.isEmpty()) {
        bySource.computeIfAbsent(item.sources.element(), key -> new ArrayList<>()).add(item);
      }
    }
    if (bySource.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.allOf(
            bySource.entrySet().stream()
                .map(each -> measure(each.getKey(), each.getValue()))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(ignored -> measure());
  }

  private CompletableFuture<Void> measure(int source, List<Item> unmeasured) {
    MeasureBundles.Builder measure =
        MeasureBundles.newBuilder().setStage(request.getStage()).addAllPartitions(partitions);
    unmeasured.forEach(item -> measure.addBundles(item.range()));
    return fetcher.call(
        source,
        Messages.request().setMeasureBundles(measure),
        answer -> {
          List<Long> lengths = Messages.parse(BundleLengths.parser(), answer).getLengthsList();
          for (int i = 0; i < unmeasured.size(); i++) {
            Item item = unmeasured.get(i);
            item.length = i < lengths.size() ? Messages.length(lengths.get(i)) : 0;
            if (item.length == 0) {
              item.sources.remove(source);
            }
          }
        });
  }

  /** It is all or nothing: a fetch that will not fit must not take the room that is left. */
  private List<Item> allocate() {
    try {
      store.reserve(items.stream().mapToLong(item -> item.length).sum());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    items.forEach(item -> item.region = store.inbox().allocate(item.length));
    return items;
  }

  private CompletableFuture<Void> fetch(List<Item> unverified) {
    if (unverified.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    } else if (isSuperseded.getAsBoolean()) {
      return CompletableFuture.failedFuture(
          new RefusedException(RefusedException.UNEXPECTED, "another driver has taken over"));
    }
    List<Item> asked = new ArrayList<>();
    for (Item item : unverified) {
      item.sources.removeIf(fetcher::hasFailed);
      if (item.sources.isEmpty()) {
        lost.add(item.wanted.getInput());
      } else {
        asked.add(item);
        fetcher.want(
            item.sources.remove(),
            item.region,
            gap -> item.range().setOffset(gap.offset()).setLength(gap.length()).build());
      }
    }
    return fetcher.fetch().thenCompose(ignored -> fetch(verify(asked)));
  }

  /** Admits the bundles that are right, and returns the rest. */
  private List<Item> verify(List<Item> candidates) {
    List<Bundle> right = new ArrayList<>();
    List<Item> rest = new ArrayList<>();
    try (OpenFiles files = new OpenFiles()) {
      for (Item item : candidates) {
        Region region = item.region;
        if (region.isComplete()) {
          long end = region.offset() + region.length();
          Optional<Bundle> bundle =
              Bundle.read(region.source(files), region.offset(), end, partitions)
                  .filter(found -> found.input() == item.wanted.getInput())
                  .filter(found -> found.checksum().equals(item.checksum));
          if (bundle.isPresent()) {
            right.add(bundle.get());
            if (right.size() * partitions.size() >= PIECES_AT_ONCE) {
              store.inbox().admit(partitions, right);
              right.clear();
            }
            continue;
          }
          region.forgetAll();
        }
        item.isRepair = true;
        rest.add(item);
      }
      store.inbox().admit(partitions, right);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rest;
  }
}
