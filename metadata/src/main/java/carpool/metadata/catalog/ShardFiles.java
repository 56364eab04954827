package carpool.metadata.catalog;

import carpool.link.Digest;
import carpool.metadata.catalog.LoadHistory.FinishedLoad;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Which files the shards of a load were given. By this a shard that is run again knows that its
 * rows are in the table already, and two shards that have the same file are refused.
 *
 * @param stamps by shard: a hash of each file's path, size and time. They count only for a shard
 *     that an earlier release stored, or to compare another with such a one.
 * @param contents by shard, but for those that an earlier release stored
 */
public record ShardFiles(String loadId, List<List<Long>> stamps, Map<Integer, Contents> contents) {

  /**
   * A shard's files by their names and digests, which are the same through any link or mount.
   *
   * @param given a hash of all of them
   * @param added a hash of each that has added rows; none once the load is complete
   * @param basis null once the load is complete, and in what releases up to 0.4.0 stored
   */
  public record Contents(
      long given, List<Long> added, @JsonInclude(JsonInclude.Include.NON_NULL) ShardBasis basis) {}

  public ShardFiles {
    stamps = stamps.stream().map(List::copyOf).toList();
    contents = contents == null ? Map.of() : Map.copyOf(contents);
  }

  public static long hashOf(List<Long> stamps) {
    Digest.Hasher hasher = Digest.hasher();
    stamps.forEach(hasher::putLong);
    return hasher.finish().low();
  }

  FinishedLoad asFinished() {
    return new FinishedLoad(
        loadId, IntStream.range(0, stamps.size()).mapToObj(this::givenTo).toList());
  }

  private long givenTo(int shard) {
    return contents.containsKey(shard) ? contents.get(shard).given : hashOf(stamps.get(shard));
  }
}
