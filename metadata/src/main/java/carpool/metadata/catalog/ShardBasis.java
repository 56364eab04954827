package carpool.metadata.catalog;

import carpool.metadata.catalog.LoadHistory.Root;
import carpool.metadata.catalog.LoadHistory.SeenFile;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a stored shard found when it checked its files. It may wait for days, and only its own
 * machine can check them again, so it must run again if the table no longer agrees with this.
 *
 * @param neighbours see {@link #neighboursOf}
 * @param wholeFolders by the path of a root, the folders in it that the shard was given all of
 */
public record ShardBasis(
    PassedOver passedOver, long neighbours, Map<String, List<String>> wholeFolders) {

  /** That of a shard which 0.4.0 or an earlier release stored. It vouches for no neighbour. */
  static final ShardBasis UNKNOWN =
      new ShardBasis(PassedOver.NOTHING, ShardFiles.hashOf(List.of()), Map.of());

  /**
   * A hash of the table's files that could be other versions of a shard's: those that are in the
   * same partitions, and came from the same path or from a copy of it. Without partition folders,
   * that is every file.
   */
  public static long neighboursOf(Segment shard, LoadHistory seen, Optional<Table> table) {
    Set<String> partitions =
        shard.loadedFolders().stream().map(ShardBasis::keyOf).collect(Collectors.toSet());
    List<Root> roots = table.map(it -> it.history().roots()).orElse(List.of());
    Set<String> paths = seen.roots().stream().map(Root::path).collect(Collectors.toSet());
    Set<Long> names =
        seen.roots().stream().flatMap(it -> it.names().stream()).collect(Collectors.toSet());
    Predicate<Root> isOwn =
        it ->
            partitions.contains("")
                || paths.contains(it.path())
                || !Collections.disjoint(names, it.names());
    Set<Long> own = stampsIn(Stream.concat(seen.roots().stream(), roots.stream().filter(isOwn)));
    Set<Long> related =
        stampsIn(
            roots.stream()
                .filter(root -> root.files().stream().anyMatch(it -> own.contains(it.stamp()))));
    return ShardFiles.hashOf(
        table.stream()
            .flatMap(Table::loadedFolders)
            .filter(folder -> partitions.contains(keyOf(folder)))
            .flatMap(folder -> folder.fileStamps().stream())
            .filter(related::contains)
            .distinct()
            .sorted()
            .toList());
  }

  /**
   * @param shard as it is stored: one segment, and what it has seen of its files
   */
  static ShardBasis of(Table shard) {
    return Optional.ofNullable(shard.segments().get(0).load().shards().contents().get(0))
        .map(ShardFiles.Contents::basis)
        .orElse(UNKNOWN);
  }

  boolean holdsFor(Table shard, Optional<Table> latest) {
    Predicate<String> isDropped = latest.map(Table::droppedPartitionTest).orElse(it -> false);
    return passedOver.holdsFor(latest)
        && shard.loadedFolders().map(PartitionFolder::path).noneMatch(isDropped)
        && neighbours == neighboursOf(shard.segments().get(0), shard.history(), latest);
  }

  /** {@code --schema} may spell a partition column in another case than the table does. */
  private static String keyOf(PartitionFolder folder) {
    return folder.path().toLowerCase(Locale.ROOT);
  }

  private static Set<Long> stampsIn(Stream<Root> roots) {
    return roots
        .flatMap(it -> it.files().stream())
        .map(SeenFile::stamp)
        .collect(Collectors.toSet());
  }
}
