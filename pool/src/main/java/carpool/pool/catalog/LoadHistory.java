package carpool.pool.catalog;

import carpool.pool.PartitionFolder;
import carpool.pool.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a table remembers of its loads, apart from its segments. The table has had a file if the
 * file's <em>stamp</em> is in one of its {@linkplain carpool.pool.Table#loadedFolders folders}. A
 * stamp is a hash of the file's path from its partition folders down, and of its content.
 *
 * @param roots where files with those stamps have been seen
 * @param expiredFolders those of the segments that {@code drop --before} has removed
 * @param finishedLoads the sharded loads whose own segments are gone
 * @param conventions those of all the files that it has had
 */
public record LoadHistory(
    List<Root> roots,
    List<PartitionFolder> expiredFolders,
    List<FinishedLoad> finishedLoads,
    FileConventions conventions) {
  public static final LoadHistory EMPTY = of(List.of());

  /**
   * A folder that has partition folders in it.
   *
   * @param names hashes of the ways to name it. Two roots that share one are the same folder.
   */
  public record Root(List<Long> names, List<SeenFile> files) {
    public Root {
      names = List.copyOf(names);
      files = List.copyOf(files);
    }
  }

  /**
   * @param path a hash of its path below its root
   * @param version a hash of its size, time and the like. While that is the same, so is its stamp,
   *     and it need not be read again.
   * @param isEarlier whether an earlier release made the stamp, which then says nothing of content
   */
  public record SeenFile(long path, long version, long stamp, boolean isEarlier) {
    public SeenFile(long path, long version, long stamp) {
      this(path, version, stamp, false);
    }
  }

  /**
   * @param shards by index, a hash of all the files that the shard was given
   */
  public record FinishedLoad(String id, List<Long> shards) {}

  /** How much a table still remembers once all its rows have been replaced. */
  public enum Kept {
    EVERYTHING,
    LOAD_IDS,
    NOTHING
  }

  public LoadHistory {
    roots = List.copyOf(roots);
    expiredFolders = List.copyOf(expiredFolders);
    finishedLoads = List.copyOf(finishedLoads);
    conventions = conventions == null ? FileConventions.NONE : conventions;
  }

  public static LoadHistory of(List<Root> roots) {
    return of(roots, FileConventions.NONE);
  }

  /** What one load or shard has found out about its files. */
  public static LoadHistory of(List<Root> roots, FileConventions conventions) {
    return new LoadHistory(roots, List.of(), List.of(), conventions);
  }

  /** See {@link FileConventions#with}. */
  public LoadHistory withConventionsOf(LoadHistory load) {
    FileConventions all = conventions.with(load.conventions, "this load");
    return new LoadHistory(roots, expiredFolders, finishedLoads, all);
  }

  /** By path, the files that have been seen in the root that has these names. */
  public Map<Long, List<SeenFile>> filesIn(List<Long> names) {
    return roots.stream()
        .filter(root -> !Collections.disjoint(root.names, names))
        .flatMap(root -> root.files.stream())
        .collect(Collectors.groupingBy(SeenFile::path));
  }

  /** Adds files that a load has seen, and forgets all whose stamps the table does not have. */
  public LoadHistory withSeen(List<Root> seen, Set<Long> loadedStamps) {
    Map<List<Long>, Map<List<Long>, SeenFile>> byRoot = new LinkedHashMap<>();
    for (Root root : concat(roots, seen)) {
      for (SeenFile file : root.files) {
        if (loadedStamps.contains(file.stamp)) {
          byRoot
              .computeIfAbsent(root.names, names -> new LinkedHashMap<>())
              .put(List.of(file.path, file.stamp), file);
        }
      }
    }
    List<Root> merged = new ArrayList<>();
    byRoot.forEach((names, files) -> merged.add(new Root(names, List.copyOf(files.values()))));
    return new LoadHistory(merged, expiredFolders, finishedLoads, conventions);
  }

  /** Remembers the files of segments that the table is losing. */
  public LoadHistory withFilesOf(List<Segment> removed) {
    List<PartitionFolder> folders =
        removed.stream().flatMap(segment -> segment.loadedFolders().stream()).toList();
    return new LoadHistory(roots, concat(expiredFolders, folders), finishedLoads, conventions);
  }

  /** Remembers the sharded loads that made these segments. */
  public LoadHistory withLoadsOf(List<Segment> segments) {
    List<FinishedLoad> loads =
        segments.stream()
            .filter(segment -> segment.load() != null && segment.load().shards() != null)
            .map(segment -> segment.load().shards().asFinished())
            .toList();
    return new LoadHistory(roots, expiredFolders, concat(finishedLoads, loads), conventions);
  }

  public LoadHistory keeping(Kept kept) {
    return switch (kept) {
      case EVERYTHING -> this;
      case LOAD_IDS -> new LoadHistory(List.of(), List.of(), finishedLoads, FileConventions.NONE);
      case NOTHING -> EMPTY;
    };
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
