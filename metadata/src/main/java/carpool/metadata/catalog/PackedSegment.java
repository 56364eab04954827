package carpool.metadata.catalog;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A {@link Segment} as ZooKeeper keeps it. Every daemon reads it, and with 40 pods a chunk has 160
 * holders. So a holder is named by its place among its layout's members: pods of the same shape
 * then have the same list of places, which deflates to almost nothing.
 *
 * @param pages all the chunks of a long segment, which then has no other chunks or places; or null
 * @param chunks with only those holders that are in no layout
 * @param places by layout, then by chunk
 * @param folders null in what an earlier release wrote
 * @param inheritedFolders likewise
 */
record PackedSegment(
    String id,
    List<Layout> layouts,
    List<PagedChunks.Run> pages,
    List<StoredFile> chunks,
    List<int[][]> places,
    long loadedAtMillis,
    List<PartitionFolder> folders,
    int cores,
    LoadRecord load,
    List<PartitionFolder> inheritedFolders) {
  static PackedSegment of(Segment segment) {
    Optional<PagedChunks> paged = PagedChunks.of(segment.chunks());
    if (paged.isPresent()) {
      return of(segment, paged.get().runs(), List.of(), List.of());
    }
    Set<Integer> placed = new HashSet<>();
    List<int[][]> places = new ArrayList<>();
    for (Layout layout : segment.layouts()) {
      List<Integer> nodes = nodes(layout);
      Map<Integer, Integer> placeOf =
          IntStream.range(0, nodes.size()).boxed().collect(Collectors.toMap(nodes::get, i -> i));
      placeOf.keySet().removeAll(placed);
      placed.addAll(nodes);
      places.add(segment.chunks().stream().map(c -> places(c, placeOf)).toArray(int[][]::new));
    }
    List<StoredFile> chunks =
        segment.chunks().stream()
            .map(c -> c.withHolders(c.holders().stream().filter(n -> !placed.contains(n)).toList()))
            .toList();
    return of(segment, null, chunks, places);
  }

  private static PackedSegment of(
      Segment segment, List<PagedChunks.Run> pages, List<StoredFile> chunks, List<int[][]> places) {
    return new PackedSegment(
        segment.id(),
        segment.layouts(),
        pages,
        chunks,
        places,
        segment.loadedAtMillis(),
        segment.folders(),
        segment.cores(),
        segment.load(),
        segment.inheritedFolders());
  }

  /** Jackson reports whatever this throws as malformed input. */
  Segment unpack() {
    List<List<Integer>> nodes = layouts.stream().map(PackedSegment::nodes).toList();
    List<StoredFile> whole = new ArrayList<>();
    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      List<Integer> holders = new ArrayList<>(chunks.get(chunk).holders());
      for (int layout = 0; layout < layouts.size(); layout++) {
        for (int place : places.get(layout)[chunk]) {
          holders.add(nodes.get(layout).get(place));
        }
      }
      whole.add(chunks.get(chunk).withHolders(holders));
    }
    return new Segment(
        id,
        layouts,
        pages == null ? whole : new PagedChunks(pages),
        loadedAtMillis,
        Objects.requireNonNullElse(folders, List.of()),
        cores,
        load,
        Objects.requireNonNullElse(inheritedFolders, List.of()));
  }

  private static int[] places(StoredFile chunk, Map<Integer, Integer> placeOf) {
    return chunk.holders().stream()
        .map(placeOf::get)
        .filter(Objects::nonNull)
        .mapToInt(place -> place)
        .sorted()
        .toArray();
  }

  private static List<Integer> nodes(Layout layout) {
    return layout.members().stream().map(Member::node).toList();
  }
}
