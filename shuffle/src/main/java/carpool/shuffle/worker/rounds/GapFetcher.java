package carpool.shuffle.worker.rounds;

import carpool.link.Meter;
import carpool.link.UnreachableException;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.Slices;
import carpool.shuffle.worker.storage.Region;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Fetches gaps of the inbox from other nodes, many in one call, and remembers which sources failed.
 *
 * @param <R> how a request names one range
 */
public final class GapFetcher<R> {
  private record Wanted<R>(Region.Gap gap, R range) {}

  private final PullQueue pulls;
  private final Function<List<R>, ShuffleRequest.Builder> request;
  private final Meter meter = new Meter();
  private final Map<Integer, List<Wanted<R>>> wantedBySource;
  private final Set<Integer> failedSources = ConcurrentHashMap.newKeySet();
  private final Set<Integer> silentSources = ConcurrentHashMap.newKeySet();

  /**
   * @param request makes a request that is answered with {@link Slices}
   */
  public GapFetcher(PullQueue pulls, Function<List<R>, ShuffleRequest.Builder> request) {
    this.pulls = pulls;
    this.request = request;
    this.wantedBySource = new TreeMap<>(pulls.sourceOrder());
  }

  /** Asks for all the region's gaps in the next {@link #fetch}. */
  public void want(int source, Region region, Function<Region.Gap, R> range) {
    List<Wanted<R>> wanted = wantedBySource.computeIfAbsent(source, key -> new ArrayList<>());
    region.gaps().forEach(gap -> wanted.add(new Wanted<>(gap, range.apply(gap))));
  }

  /** Completes when every source has answered or failed. It fails only if our own disk does. */
  public CompletableFuture<Void> fetch() {
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    wantedBySource.forEach(
        (source, wanted) -> {
          int first = 0;
          long bytes = 0;
          for (int i = 0; i < wanted.size(); i++) {
            if (bytes + wanted.get(i).gap.length() > Messages.MAX_FETCH_BYTES) {
              calls.add(fetch(source, wanted.subList(first, i)));
              first = i;
              bytes = 0;
            }
            bytes += wanted.get(i).gap.length();
          }
          calls.add(fetch(source, wanted.subList(first, wanted.size())));
        });
    wantedBySource.clear();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> fetch(int source, List<Wanted<R>> wanted) {
    return call(
        source,
        request.apply(wanted.stream().map(Wanted::range).toList()),
        answer -> fill(wanted, Messages.parse(Slices.parser(), answer)));
  }

  /** Makes any call in its turn among the fetches. A source that fails it is not asked again. */
  public CompletableFuture<Void> call(
      int source, ShuffleRequest.Builder call, Consumer<byte[]> onAnswer) {
    return pulls
        .pull(source, call, meter, onAnswer)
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

  private void fill(List<Wanted<R>> wanted, Slices answer) {
    try {
      for (int i = 0; i < Math.min(wanted.size(), answer.getSlicesCount()); i++) {
        Region.Gap gap = wanted.get(i).gap;
        ByteString slice = answer.getSlices(i);
        if (slice.size() == gap.length()) {
          gap.region().write(gap.offset(), slice.toByteArray(), gap.length());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean hasFailed(int source) {
    return failedSources.contains(source);
  }

  /** With the bytes so far, and the sources that were silent. */
  public FetchResult.Builder result() {
    return FetchResult.newBuilder()
        .setWireBytes(meter.bytes())
        .addAllSilent(silentSources.stream().sorted().toList());
  }
}
