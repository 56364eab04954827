package carpool.metadata.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a table remembers of its loads, apart from its segments. The table has had a file if the
 * file's <em>stamp</em> is in one of its {@linkplain carpool.metadata.catalog.Table#loadedFolders
 * folders}. A stamp is a hash of the file's path below its root, and of its content.
 *
 * @param roots where files with those stamps have been seen
 * @param expiredFolders those whose rows were dropped by age or by partition
 * @param finishedLoads the sharded loads whose own segments are gone
 * @param conventions those of all the files that it has had
 * @param droppedPartitions the paths, such as {@code day=2026-03-01}, that were dropped by value.
 *     Loads leave out all files below them, so that a day which is compacted later stays dropped.
 * @param isComplete false if a release before 0.3.0 made the table and no user has confirmed its
 *     files since. Those releases forgot the files of dropped rows. It is null in what 0.3.0
 *     stored, until {@link #upgraded} has worked it out.
 * @param foldersReadByPrograms hashes of the folders whose files programs have read for the rows
 *     that they saved here. An append cannot tell which of those files are new.
 */
public record LoadHistory(
    List<Root> roots,
    List<PartitionFolder> expiredFolders,
    List<FinishedLoad> finishedLoads,
    FileConventions conventions,
    List<String> droppedPartitions,
    Boolean isComplete,
    @JsonInclude(Include.NON_EMPTY) List<Long> foldersReadByPrograms) {
  public static final LoadHistory EMPTY = of(List.of());

  /**
   * A folder that has partition folders in it, or else the folder that a file is in.
   *
   * @param names hashes of the ways to name it. Two roots that share one are the same folder.
   * @param path as Hadoop writes it, or null if 0.3.0 recorded the root
   * @param host the machine that read a local folder. It is null for any other folder, and in what
   *     releases up to 0.4.0 recorded.
   * @param isOneOfSeveral whether another shard of a load has found other files at this same path,
   *     which shows that each machine has a folder of its own there
   */
  public record Root(
      List<Long> names,
      List<SeenFile> files,
      String path,
      @JsonInclude(Include.NON_NULL) String host,
      @JsonInclude(Include.NON_DEFAULT) boolean isOneOfSeveral) {
    public Root {
      names = List.copyOf(names);
      files = List.copyOf(files);
    }

    public Root withFiles(List<SeenFile> newFiles) {
      return new Root(names, newFiles, path, host, isOneOfSeveral);
    }

    Root asOneOfSeveral() {
      return new Root(names, files, path, host, true);
    }

    /** Adds what a later record with the same names says about the folder itself. */
    private Root describedAlsoBy(Root later) {
      return new Root(
          names,
          files,
          path == null ? later.path : path,
          host == null ? later.host : host,
          isOneOfSeveral || later.isOneOfSeveral);
    }
  }

  /**
   * @param path a hash of its path below its root
   * @param version a hash of its size, time and the like. While that is the same, so is its stamp,
   *     and it need not be read again.
   * @param isEarlier whether an earlier release made the stamp, which then says nothing of content
   * @param rowHashes of a few of its rows, without the columns of its folders. An append finds by
   *     them that a file which has replaced this one repeats its rows.
   * @param isRetired whether the file is gone, and the user has confirmed that no other has its
   *     rows
   * @param isAbsentFromOtherDays whether it is gone, and the user has confirmed that its rows have
   *     not moved to another day. A new file of its own day may still replace it.
   */
  public record SeenFile(
      long path,
      long version,
      long stamp,
      boolean isEarlier,
      @JsonInclude(Include.NON_EMPTY) List<Long> rowHashes,
      @JsonInclude(Include.NON_DEFAULT) boolean isRetired,
      @JsonInclude(Include.NON_DEFAULT) boolean isAbsentFromOtherDays) {
    public SeenFile {
      rowHashes = rowHashes == null ? List.of() : List.copyOf(rowHashes);
    }

    public SeenFile(long path, long version, long stamp, boolean isEarlier) {
      this(path, version, stamp, isEarlier, List.of(), false, false);
    }

    public SeenFile(long path, long version, long stamp) {
      this(path, version, stamp, false);
    }

    public SeenFile withStamp(long newStamp) {
      return new SeenFile(
          path, version, newStamp, isEarlier, rowHashes, isRetired, isAbsentFromOtherDays);
    }

    public SeenFile withRowHashes(List<Long> hashes) {
      return new SeenFile(
          path, version, stamp, isEarlier, hashes, isRetired, isAbsentFromOtherDays);
    }

    public SeenFile retired() {
      return new SeenFile(path, version, stamp, isEarlier, rowHashes, true, isAbsentFromOtherDays);
    }

    public SeenFile absentFromOtherDays() {
      return new SeenFile(path, version, stamp, isEarlier, rowHashes, isRetired, true);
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
    droppedPartitions = droppedPartitions == null ? List.of() : List.copyOf(droppedPartitions);
    foldersReadByPrograms =
        foldersReadByPrograms == null ? List.of() : List.copyOf(foldersReadByPrograms);
  }

  public static LoadHistory of(List<Root> roots) {
    return of(roots, FileConventions.NONE);
  }

  /** What one load or shard has found out about its files. */
  public static LoadHistory of(List<Root> roots, FileConventions conventions) {
    return new LoadHistory(roots, List.of(), List.of(), conventions, List.of(), true, List.of());
  }

  /** The history of a stored table with these segments, whichever release stored it. */
  public static LoadHistory upgraded(LoadHistory storedOrNull, List<Segment> segments) {
    if (storedOrNull == null) {
      return EMPTY.withComplete(false);
    }
    return storedOrNull.isComplete != null
        ? storedOrNull
        : storedOrNull.withComplete(storedOrNull.hasDigestsOfAll(segments));
  }

  private boolean hasDigestsOfAll(List<Segment> segments) {
    Set<Long> digested =
        roots.stream()
            .flatMap(root -> root.files.stream())
            .filter(file -> !file.isEarlier)
            .map(SeenFile::stamp)
            .collect(Collectors.toSet());
    return segments.stream().allMatch(it -> it.load() != null && it.load().hasDigests())
        && withFilesOf(segments).expiredFolders.stream()
            .allMatch(folder -> digested.containsAll(folder.fileStamps()));
  }

  public LoadHistory withComplete(boolean complete) {
    return new LoadHistory(
        roots,
        expiredFolders,
        finishedLoads,
        conventions,
        droppedPartitions,
        complete,
        foldersReadByPrograms);
  }

  public LoadHistory withDropped(Collection<String> partitions) {
    List<String> all =
        Stream.concat(droppedPartitions.stream(), partitions.stream()).distinct().toList();
    return new LoadHistory(
        roots, expiredFolders, finishedLoads, conventions, all, isComplete, foldersReadByPrograms);
  }

  /**
   * Forgets that these files were dropped, because the user has loaded them again. Where their
   * partition was dropped by value, it forgets all that partition's earlier files.
   */
  public LoadHistory withRestored(List<PartitionFolder> restored) {
    Set<String> paths = restored.stream().map(PartitionFolder::path).collect(Collectors.toSet());
    Set<Long> stamps =
        restored.stream().flatMap(it -> it.fileStamps().stream()).collect(Collectors.toSet());
    List<String> lifted =
        droppedPartitions.stream()
            .filter(folder -> paths.stream().anyMatch(path -> isInside(path, folder)))
            .toList();
    List<String> dropped = new ArrayList<>(droppedPartitions);
    dropped.removeAll(lifted);
    List<PartitionFolder> expired = new ArrayList<>();
    for (PartitionFolder folder : expiredFolders) {
      if (lifted.stream().anyMatch(it -> isInside(folder.path(), it))) {
        if (paths.contains(folder.path())) {
          continue;
        }
        // The other hours of a dropped day stay dropped.
        dropped.add(folder.path());
      }
      List<Long> left = folder.fileStamps().stream().filter(it -> !stamps.contains(it)).toList();
      expired.add(new PartitionFolder(folder.path(), folder.rows(), left));
    }
    return new LoadHistory(
        roots, expired, finishedLoads, conventions, dropped, isComplete, foldersReadByPrograms);
  }

  private static boolean isInside(String partition, String folder) {
    return (partition + "/").startsWith(folder + "/");
  }

  /** Adds a load's conventions (see {@link FileConventions#with}), and the folders that it read. */
  public LoadHistory withNotesOf(LoadHistory load) {
    return withConventions(conventions.with(load.conventions, "this load"))
        .withFoldersRead(load.foldersReadByPrograms);
  }

  LoadHistory withConventions(FileConventions all) {
    return new LoadHistory(
        roots,
        expiredFolders,
        finishedLoads,
        all,
        droppedPartitions,
        isComplete,
        foldersReadByPrograms);
  }

  public LoadHistory withFoldersRead(List<Long> more) {
    List<Long> all = concat(foldersReadByPrograms, more).stream().distinct().toList();
    return new LoadHistory(
        roots, expiredFolders, finishedLoads, conventions, droppedPartitions, isComplete, all);
  }

  /** By path, the files that this same machine has seen in a root. */
  public Map<Long, List<SeenFile>> filesIn(Root wanted) {
    return roots.stream()
        .filter(root -> !Collections.disjoint(root.names, wanted.names))
        .filter(root -> root.host == null || root.host.equals(wanted.host))
        .flatMap(root -> root.files.stream())
        .collect(Collectors.groupingBy(SeenFile::path));
  }

  /** Adds files that a load has seen, and forgets all whose stamps the table does not have. */
  public LoadHistory withSeen(List<Root> seen, Set<Long> loadedStamps) {
    Map<List<Long>, Map<List<Long>, SeenFile>> byRoot = new LinkedHashMap<>();
    Map<List<Long>, Root> described = new HashMap<>();
    for (Root root : concat(roots, seen)) {
      described.merge(root.names, root, Root::describedAlsoBy);
      for (SeenFile file : root.files) {
        if (loadedStamps.contains(file.stamp)) {
          byRoot
              .computeIfAbsent(root.names, names -> new LinkedHashMap<>())
              .put(List.of(file.path, file.stamp), file);
        }
      }
    }
    List<Root> merged = new ArrayList<>();
    byRoot.forEach(
        (names, files) -> merged.add(described.get(names).withFiles(List.copyOf(files.values()))));
    return new LoadHistory(
        merged,
        expiredFolders,
        finishedLoads,
        conventions,
        droppedPartitions,
        isComplete,
        foldersReadByPrograms);
  }

  /** Remembers the files of segments that the table is losing. */
  public LoadHistory withFilesOf(List<Segment> removed) {
    return withExpired(
        removed.stream().flatMap(segment -> segment.loadedFolders().stream()).toList());
  }

  /** Remembers the files of folders whose rows the table is losing. */
  public LoadHistory withExpired(List<PartitionFolder> folders) {
    return new LoadHistory(
        roots,
        concat(expiredFolders, folders),
        finishedLoads,
        conventions,
        droppedPartitions,
        isComplete,
        foldersReadByPrograms);
  }

  /** Remembers the sharded loads that made these segments. */
  public LoadHistory withLoadsOf(List<Segment> segments) {
    List<FinishedLoad> loads =
        segments.stream()
            .filter(segment -> segment.load() != null && segment.load().shards() != null)
            .map(segment -> segment.load().shards().asFinished())
            .toList();
    return new LoadHistory(
        roots,
        expiredFolders,
        concat(finishedLoads, loads),
        conventions,
        droppedPartitions,
        isComplete,
        foldersReadByPrograms);
  }

  public LoadHistory keeping(Kept kept) {
    return switch (kept) {
      case EVERYTHING -> this;
      case LOAD_IDS ->
          new LoadHistory(
              List.of(),
              List.of(),
              finishedLoads,
              FileConventions.NONE,
              List.of(),
              true,
              List.of());
      case NOTHING -> EMPTY;
    };
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
