package carpool.metadata.catalog;

import carpool.metadata.catalog.ShardFiles.Contents;
import carpool.metadata.common.UserError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Makes one segment of a load's shards, as if one loader had read them all in order. */
public final class ShardMerger {
  private ShardMerger() {}

  /**
   * @param shards all of them, by index
   * @throws UserError if two of them were given the same file
   */
  public static Segment merge(ShardedLoad load, List<Segment> shards) {
    List<ShardFiles> files = shards.stream().map(it -> it.load().shards()).toList();
    List<List<Long>> stamps = files.stream().map(it -> it.stamps().get(0)).toList();
    Map<Integer, Contents> contents = new HashMap<>();
    List<List<Long>> added = new ArrayList<>();
    for (ShardFiles shard : files) {
      Contents own = shard.contents().get(0);
      if (own != null) {
        contents.put(added.size(), new Contents(own.given(), List.of(), null));
      }
      added.add(own == null ? List.of() : own.added());
    }
    requireDistinctFiles(load, added);
    boolean hasDigests = contents.size() == shards.size();
    if (!hasDigests) {
      requireDistinctFiles(load, stamps);
    }
    List<Segment> filled = shards.stream().filter(it -> !it.chunks().isEmpty()).toList();
    Segment first = filled.isEmpty() ? shards.get(0) : filled.get(0);
    return new Segment(
        load.key(),
        first.layouts(),
        Segment.renumbered(filled.stream().flatMap(it -> it.chunks().stream()).toList()),
        shards.stream().mapToLong(Segment::loadedAtMillis).max().orElseThrow(),
        shards.stream().flatMap(it -> it.folders().stream()).toList(),
        first.cores(),
        new LoadRecord(
                shards.stream().mapToLong(it -> it.load().estimatedBytes()).sum(),
                sourceOf(filled.isEmpty() ? List.of(first) : filled),
                new ShardFiles(load.id(), stamps, contents),
                hasDigests)
            .withColumnBytes(first.load().columnBytes())
            .withReadOptions(commonOptionsOf(filled)),
        shards.stream().flatMap(it -> it.inheritedFolders().stream()).toList());
  }

  /**
   * Checks each shard's {@link ShardBasis} against the table that an append is about to change.
   *
   * @param shards all of them, by index, each with its history
   * @throws UserError that names the shards to run again
   */
  static void requireNoneOutdated(ShardedLoad load, List<Table> shards, Optional<Table> latest) {
    List<Integer> outdated =
        IntStream.range(0, shards.size())
            .filter(index -> !ShardBasis.of(shards.get(index)).holdsFor(shards.get(index), latest))
            .boxed()
            .toList();
    if (!outdated.isEmpty()) {
      throw new UserError(
          ("load %s cannot be completed, because %s has gained or lost files of the same folders"
                  + " since some shards were stored. Run these shards again: %s")
              .formatted(load.id(), load.table(), outdated));
    }
  }

  /**
   * What the shards have seen of their files. Two shards never have the same file, so if both were
   * given all of the folder at one path, their machines have different folders there.
   */
  static LoadHistory historyOf(List<Table> shards) {
    FileConventions conventions = FileConventions.NONE;
    Set<List<String>> given = new HashSet<>();
    Set<String> severalRoots = new HashSet<>();
    for (int index = 0; index < shards.size(); index++) {
      Table shard = shards.get(index);
      conventions = conventions.with(shard.history().conventions(), "shard " + index);
      for (var root : ShardBasis.of(shard).wholeFolders().entrySet()) {
        for (String folder : root.getValue()) {
          if (!given.add(List.of(root.getKey(), folder))) {
            severalRoots.add(root.getKey());
          }
        }
      }
    }
    List<LoadHistory.Root> roots =
        shards.stream()
            .flatMap(shard -> shard.history().roots().stream())
            .map(
                it ->
                    it.host() != null && severalRoots.contains(it.path())
                        ? it.asOneOfSeveral()
                        : it)
            .toList();
    return LoadHistory.of(roots, conventions);
  }

  /** The refusal of two shards that would load the same rows twice. */
  public static UserError sameFile(ShardedLoad load, int shard, int other) {
    return new UserError(
        ("shards %d and %d of load %s were given the same file, or copies of it under one name."
                + " A shard loads all of its PATH, so give each its own folder or glob, or rename"
                + " the file if its rows are to count twice, and start afresh after %s")
            .formatted(
                Math.min(shard, other), Math.max(shard, other), load.id(), load.dropCommand()));
  }

  private static void requireDistinctFiles(ShardedLoad load, List<List<Long>> stamps) {
    Map<Long, Integer> shardOf = new HashMap<>();
    for (int shard = 0; shard < stamps.size(); shard++) {
      for (long stamp : stamps.get(shard)) {
        Integer other = shardOf.put(stamp, shard);
        if (other != null && other != shard) {
          throw sameFile(load, shard, other);
        }
      }
    }
  }

  /** Null unless those of all the shards are known. */
  private static Map<String, String> commonOptionsOf(List<Segment> shards) {
    List<Map<String, String>> all = shards.stream().map(it -> it.load().knownOptions()).toList();
    if (all.isEmpty() || all.stream().anyMatch(Objects::isNull)) {
      return null;
    }
    Map<String, String> common = new HashMap<>(all.get(0));
    all.forEach(options -> common.entrySet().retainAll(options.entrySet()));
    return common;
  }

  /** Null unless one reader could read them all again: alike, and each under a path of its own. */
  private static SourceFiles sourceOf(List<Segment> shards) {
    List<SourceFiles> sources = shards.stream().map(it -> it.load().source()).toList();
    if (sources.stream().anyMatch(Objects::isNull)) {
      return null;
    }
    List<SourceFiles.Entry> files = sources.stream().flatMap(it -> it.files().stream()).toList();
    boolean canBeRead =
        files.size() <= SourceFiles.MAX_FILES
            && files.stream().map(SourceFiles.Entry::path).distinct().count() == files.size()
            && sources.stream().map(it -> it.withFiles(List.of())).distinct().count() == 1;
    return canBeRead ? sources.get(0).withFiles(files) : null;
  }
}
