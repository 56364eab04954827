package carpool.metadata.catalog;

import carpool.coding.Layout;
import carpool.link.Digest;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What one load or append added to a table. It is cut into chunks once, and each pod that stores it
 * places those chunks by a layout of its own.
 *
 * @param id names these chunks and no others
 * @param layouts one for each of those pods, over nodes of that pod alone. None only where a job's
 *     output is read as a table: its chunks are then its part files.
 * @param chunks each with its holders in all pods, which are kept sorted
 * @param loadedAtMillis by the loader's clock or ZooKeeper's, whichever is later; 0 if that is not
 *     known
 * @param folders that all its rows came from, in order; none if the source had no partition folders
 * @param cores of a pod when it or an earlier segment was loaded, or 0 if that is not known. Jobs
 *     are partitioned by it, so that their files do not change with the pool.
 * @param load null unless the loader cut its rows into chunks, and in what an earlier release wrote
 * @param inheritedFolders those of the segments that an overwrite replaced by this one, or its own
 *     if they gave no columns. They say nothing about this segment's rows, only that an append must
 *     not load their files again.
 */
public record Segment(
    String id,
    List<Layout> layouts,
    List<StoredFile> chunks,
    long loadedAtMillis,
    List<PartitionFolder> folders,
    int cores,
    LoadRecord load,
    List<PartitionFolder> inheritedFolders) {
  public Segment {
    inheritedFolders = List.copyOf(inheritedFolders);
    folders = List.copyOf(folders);
    layouts = List.copyOf(layouts);
    chunks =
        chunks instanceof PagedChunks
            ? chunks
            : chunks.stream()
                .map(chunk -> chunk.withHolders(chunk.holders().stream().sorted().toList()))
                .toList();
  }

  public Segment(
      String id,
      List<Layout> layouts,
      List<StoredFile> chunks,
      long loadedAtMillis,
      List<PartitionFolder> folders,
      int cores) {
    this(id, layouts, chunks, loadedAtMillis, folders, cores, null, List.of());
  }

  public Segment(String id, List<Layout> layouts, List<StoredFile> chunks) {
    this(id, layouts, chunks, 0, List.of(), 0);
  }

  /** For one pod. */
  public Segment(String id, Layout layout, List<StoredFile> chunks) {
    this(id, List.of(layout), chunks);
  }

  /** The layout that the chunks were cut for; in a pod's view of a table, that pod's. */
  public Layout layout() {
    return layouts.get(0);
  }

  /** The layout of a pod that stores these chunks, or is to catch up on them. */
  public Optional<Layout> layoutIn(PoolSpec pool, int pod) {
    return layouts.stream().filter(layout -> podOf(pool, layout) == pod).findFirst();
  }

  public static int podOf(PoolSpec pool, Layout layout) {
    return pool.node(layout.lanes().get(0).get(0).node()).pod();
  }

  public Segment withChunks(List<StoredFile> newChunks) {
    return new Segment(
        id, layouts, newChunks, loadedAtMillis, folders, cores, load, inheritedFolders);
  }

  /** Unlike {@link #id}, this stays the same when a sync or a drop removes some partitions. */
  public String originId() {
    return load == null || load.originId() == null ? id : load.originId();
  }

  /** Whether a program saved its rows, so that no source file may have them. */
  public boolean isWrittenByProgram() {
    if (load == null) {
      return folders.isEmpty();
    }
    boolean isLoaded = load.source() != null || load.shards() != null || load.hasTooManyFiles();
    return !isLoaded && (folders.isEmpty() || !load.hasDigests());
  }

  public long rows() {
    return chunks.stream().mapToLong(StoredFile::rows).sum();
  }

  /** The name of a loaded chunk that begins at this row of its segment. */
  public static String chunkName(long firstRow) {
    return "row-" + firstRow;
  }

  /** The same chunks, with the names that they have in this order in one segment. */
  public static List<StoredFile> renumbered(List<StoredFile> chunks) {
    List<StoredFile> named = new ArrayList<>();
    long row = 0;
    for (StoredFile chunk : chunks) {
      named.add(
          new StoredFile(
              chunkName(row), chunk.digest(), chunk.bytes(), chunk.rows(), chunk.holders()));
      row += chunk.rows();
    }
    return named;
  }

  /** Like filtering {@link #chunks}, but quick for a million of them. */
  public Stream<StoredFile> chunksHeldBy(int node) {
    return chunks instanceof PagedChunks paged
        ? paged.heldBy(node)
        : chunks.stream().filter(chunk -> chunk.holders().contains(node));
  }

  /** Like filtering {@link #chunks}, but quick for a million of them. */
  public Stream<StoredFile> chunksWithDigest(Predicate<Digest> isWanted) {
    return chunks instanceof PagedChunks paged
        ? paged.withDigest(isWanted)
        : chunks.stream().filter(chunk -> isWanted.test(chunk.digest()));
  }

  public Segment withHolders(Function<StoredFile, List<Integer>> change) {
    Optional<List<StoredFile>> compact =
        chunks instanceof PagedChunks paged ? paged.withHolders(change) : Optional.empty();
    return withChunks(
        compact.orElseGet(
            () -> chunks.stream().map(it -> it.withHolders(change.apply(it))).toList()));
  }

  public Segment withLoad(LoadRecord newLoad) {
    return new Segment(
        id, layouts, chunks, loadedAtMillis, folders, cores, newLoad, inheritedFolders);
  }

  public Segment withLayouts(List<Layout> newLayouts) {
    return new Segment(
        id, newLayouts, chunks, loadedAtMillis, folders, cores, load, inheritedFolders);
  }

  /** The folders whose files an append passes over while the table has this segment. */
  public List<PartitionFolder> loadedFolders() {
    return Stream.concat(folders.stream(), inheritedFolders.stream()).toList();
  }

  /** See {@link Table#inPod}. */
  Optional<Segment> inPod(PoolSpec pool, int pod) {
    return layoutIn(pool, pod)
        .map(
            layout ->
                new Segment(
                    id,
                    List.of(layout),
                    chunks.stream().map(c -> c.inPod(pool, pod)).toList(),
                    loadedAtMillis,
                    folders,
                    cores,
                    load,
                    inheritedFolders))
        .filter(view -> view.chunks.stream().noneMatch(chunk -> chunk.holders().isEmpty()));
  }

  @JsonValue
  PackedSegment pack() {
    return PackedSegment.of(this);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Segment unpack(PackedSegment packed) {
    return packed.unpack();
  }
}
