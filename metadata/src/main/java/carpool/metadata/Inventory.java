package carpool.metadata;

import carpool.link.Digest;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.spec.StoredFile;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the pool must keep, and who may add to it. The leases and jobs are read first: whatever was
 * committed by one that is not listed is among the tables and outputs.
 *
 * @param tables the latest, and the older versions that unfinished nights read, and the shards of
 *     unfinished loads
 * @param outputs their files, those that queued and failed jobs kept from earlier runs included
 * @param shipped the files that came with jobs
 */
public record Inventory(
    Set<String> leases,
    Set<String> unfinishedJobs,
    List<Table> tables,
    List<StoredFile> outputs,
    List<StoredFile> shipped) {

  /**
   * A blob appears once for each reference, each with holders of its own. There may be more of them
   * than fit a daemon's heap, so a daemon asks for those that concern it.
   */
  public List<StoredFile> files() {
    return filesWithDigest(digest -> true);
  }

  public List<StoredFile> filesHeldBy(int node) {
    return files(segment -> segment.chunksHeldBy(node), file -> file.holders().contains(node));
  }

  public List<StoredFile> filesWithDigest(Predicate<Digest> isWanted) {
    return files(
        segment -> segment.chunksWithDigest(isWanted), file -> isWanted.test(file.digest()));
  }

  public boolean hasFiles() {
    return !outputs.isEmpty()
        || !shipped.isEmpty()
        || segments().anyMatch(it -> !it.chunks().isEmpty());
  }

  private List<StoredFile> files(
      Function<Segment, Stream<StoredFile>> chunksOf, Predicate<StoredFile> isWanted) {
    Stream<StoredFile> others = Stream.concat(outputs.stream(), shipped.stream()).filter(isWanted);
    return Stream.concat(segments().flatMap(chunksOf), others).toList();
  }

  private Stream<Segment> segments() {
    return tables.stream().flatMap(table -> table.segments().stream());
  }
}
