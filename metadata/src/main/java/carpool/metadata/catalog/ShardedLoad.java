package carpool.metadata.catalog;

import carpool.coding.Layout;
import java.util.List;
import java.util.Map;

/**
 * What all the shards of one unfinished load go by. The first shard to begin records it.
 *
 * @param id the user's name for the load
 * @param key random, so that a load which was dropped is never taken for a later one with its id
 * @param options those that every shard must give alike, by the names that users know
 * @param cutting null until a shard that has rows has begun
 */
public record ShardedLoad(
    String table,
    String id,
    String key,
    int shards,
    boolean append,
    Map<String, String> options,
    String schemaJson,
    TableDefinition definition,
    Cutting cutting) {

  /**
   * From this every shard derives the same list of chunks for the whole load, and fills its own
   * stretch of that list.
   *
   * @param layouts those to store by now
   * @param later those of the pods that are to catch up
   * @param rows of the whole load, if all shards are as large as the one that proposed this
   * @param bytes likewise
   * @param proposer the index of that shard
   * @param proposerStamp a hash of all its files, by which another that has the same is refused
   */
  public record Cutting(
      List<Layout> layouts,
      List<Layout> later,
      long rows,
      long bytes,
      long seed,
      int proposer,
      long proposerStamp) {}

  public ShardedLoad {
    options = Map.copyOf(options);
  }

  public ShardedLoad withCutting(Cutting newCutting) {
    return new ShardedLoad(
        table, id, key, shards, append, options, schemaJson, definition, newCutting);
  }

  /** For messages that say how to give this load up. */
  public String dropCommand() {
    return "`carpool drop %s --load-id %s`".formatted(table, id);
  }
}
