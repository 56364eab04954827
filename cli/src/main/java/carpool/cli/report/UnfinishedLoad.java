package carpool.cli.report;

import carpool.metadata.Pool;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** A load in shards whose rows are not in its table yet. */
@JsonNaming(SnakeCaseStrategy.class)
public record UnfinishedLoad(String table, String loadId, int shards, List<Integer> missingShards) {
  private static final int MAX_LISTED = 20;

  public static List<UnfinishedLoad> allOf(Pool pool) {
    var loads = pool.shardedLoads();
    return loads.unfinished().stream()
        .map(it -> new UnfinishedLoad(it.table(), it.id(), it.shards(), loads.missing(it)))
        .sorted(Comparator.comparing(UnfinishedLoad::table).thenComparing(UnfinishedLoad::loadId))
        .toList();
  }

  public String toText() {
    String listed =
        missingShards.stream()
                .limit(MAX_LISTED)
                .map(String::valueOf)
                .collect(Collectors.joining(", "))
            + (missingShards.size() > MAX_LISTED ? ", ..." : "");
    String state =
        missingShards.isEmpty()
            ? "has all its shards but is not committed (run any of them again)"
            : "lacks %d of %d shards (%s)".formatted(missingShards.size(), shards, listed);
    return "load %s of %s %s, so jobs see none of its rows".formatted(loadId, table, state);
  }
}
