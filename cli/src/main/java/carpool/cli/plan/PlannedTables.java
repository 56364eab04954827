package carpool.cli.plan;

import carpool.coding.Family;
import carpool.link.MalformedException;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.planner.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the plan that a pool was made from says of each table, kept so that {@code load} follows it.
 */
public record PlannedTables(Map<String, Storage> tables) {
  /**
   * @param code null if the plan leaves that to {@code load}
   * @param chunkBytes null unless the table is large
   */
  public record Storage(int copies, Family code, List<Integer> pods, Long chunkBytes) {}

  /** Replaces whatever a pool that failed to start has left in the folder. */
  public static void keep(Path poolDir, Optional<Plan> plan) throws IOException {
    if (plan.isEmpty()) {
      Files.deleteIfExists(file(poolDir));
      return;
    }
    Map<String, Storage> tables = new TreeMap<>();
    Family asked = plan.get().setting().code();
    for (Plan.TableUse table : plan.get().tables()) {
      Family code = table.code() == asked ? asked : null;
      tables.put(table.name(), new Storage(table.r(), code, table.pods(), table.chunkBytes()));
    }
    Files.writeString(file(poolDir), Json.pretty(new PlannedTables(tables)) + "\n");
  }

  /** By the table's name. Empty if the pool was made without a plan. */
  public static Map<String, Storage> of(Path poolDir) throws IOException {
    Path file = file(poolDir);
    if (!Files.exists(file)) {
      return Map.of();
    }
    try {
      return Optional.ofNullable(
              Json.fromBytes(Files.readAllBytes(file), PlannedTables.class).tables())
          .orElse(Map.of());
    } catch (MalformedException e) {
      throw new UserError("cannot read " + file + ": mend or delete it.", e);
    }
  }

  private static Path file(Path poolDir) {
    return poolDir.resolve("plan.json");
  }
}
