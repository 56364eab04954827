package carpool.pool.catalog;

import java.util.List;

/**
 * Which files the shards of a load were given. By this a shard that is run again knows that its
 * rows are in the table already.
 *
 * @param stamps by shard: a hash of each file's path, size and time
 */
public record ShardFiles(String loadId, List<List<Long>> stamps) {
  public ShardFiles {
    stamps = stamps.stream().map(List::copyOf).toList();
  }
}
