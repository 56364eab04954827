package carpool.metadata.catalog;

import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The removal of some partitions from a segment. Chunks that have no row of them stay as they are.
 * It names chunks by their indexes, so that it applies to the segment with its latest holders.
 *
 * @param partitions the paths of those that are removed
 * @param rows how many are removed
 * @param removedChunks the indexes of the chunks that have any of those rows
 * @param remainders for each of these that also has other rows, a new chunk with only those
 */
public record SegmentTrim(
    String segmentId,
    Set<String> partitions,
    long rows,
    Set<Integer> removedChunks,
    Map<Integer, StoredFile> remainders) {

  /**
   * The table without the trimmed partitions, whose files it forgets. A trimmed segment keeps its
   * place and its time, and gets a new id.
   *
   * @param withLatestHolders is applied to the remainders
   */
  public static Table applyAll(
      Table table, List<SegmentTrim> trims, UnaryOperator<StoredFile> withLatestHolders) {
    Map<String, SegmentTrim> bySegment =
        trims.stream().collect(Collectors.toMap(SegmentTrim::segmentId, trim -> trim));
    List<Segment> segments = new ArrayList<>();
    List<Segment> emptied = new ArrayList<>();
    for (Segment segment : table.segments()) {
      SegmentTrim trim = bySegment.get(segment.id());
      Segment left = trim == null ? segment : trim.applyTo(segment, withLatestHolders);
      (trim != null && left.chunks().isEmpty() ? emptied : segments).add(left);
    }
    return table
        .withSegments(segments)
        .withHistory(table.history().withFilesOf(emptied).withLoadsOf(emptied));
  }

  private Segment applyTo(Segment segment, UnaryOperator<StoredFile> withLatestHolders) {
    List<StoredFile> chunks = new ArrayList<>();
    for (int index = 0; index < segment.chunks().size(); index++) {
      if (!removedChunks.contains(index)) {
        chunks.add(segment.chunks().get(index));
      } else if (remainders.containsKey(index)) {
        chunks.add(withLatestHolders.apply(remainders.get(index)));
      }
    }
    return new Segment(
        UUID.randomUUID().toString(),
        segment.layouts(),
        Segment.renumbered(chunks),
        segment.loadedAtMillis(),
        remaining(segment.folders()),
        segment.cores(),
        segment.load() == null ? null : loadRecordOf(segment),
        remaining(segment.inheritedFolders()));
  }

  /** It lists only the remaining files, from which a recorded plan can rebuild the chunks. */
  private LoadRecord loadRecordOf(Segment segment) {
    LoadRecord load = segment.load();
    SourceFiles source = load.source();
    if (source != null) {
      source =
          source.withFiles(
              source.files().stream().filter(it -> !partitions.contains(it.folder())).toList());
    }
    double remainingShare = 1 - (double) rows / Math.max(1, segment.rows());
    return new LoadRecord(
        Math.round(load.estimatedBytes() * remainingShare),
        source,
        load.shards(),
        load.hasDigests(),
        load.hasTooManyFiles(),
        segment.originId(),
        load.columnBytes(),
        load.outsideRows(),
        load.readOptions());
  }

  private List<PartitionFolder> remaining(List<PartitionFolder> folders) {
    return folders.stream().filter(folder -> !partitions.contains(folder.path())).toList();
  }
}
