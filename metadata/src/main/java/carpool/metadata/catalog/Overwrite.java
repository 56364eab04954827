package carpool.metadata.catalog;

import carpool.metadata.common.UserError;
import java.util.Optional;
import java.util.Set;

/**
 * The terms of a program's write that replaces a whole table. Its rows may have been made from the
 * table's own, so it applies only while the table has the rows that the program saw.
 *
 * @param seen the table as the program read it before it computed the rows, or empty if it had none
 * @param makesNewTable whether the result is another table, and not that one with other rows
 * @param kept what the table goes on remembering of its loads
 */
public record Overwrite(Optional<Table> seen, boolean makesNewTable, LoadHistory.Kept kept) {
  public Overwrite(Optional<Table> seen, boolean makesNewTable) {
    this(seen, makesNewTable, LoadHistory.Kept.LOAD_IDS);
  }

  /**
   * @throws UserError if replacing {@code latest} by {@code next} would lose rows or bring some
   *     back
   */
  public void require(Optional<Table> latest, Table next) {
    Set<String> seenIds = seen.map(Table::idsOfSegmentsWithRows).orElse(Set.of());
    Set<String> latestIds = latest.map(Table::idsOfSegmentsWithRows).orElse(Set.of());
    if (!seenIds.containsAll(latestIds)) {
      throw new UserError(
          ("rows were added to %s that this overwrite has not seen, so it would lose them. Run it"
                  + " again. If another job of its night added them, let this job need that one")
              .formatted(next.name()));
    }
    seen.ifPresent(table -> table.requireSameAs(latest));
    if (next.hasRows() && !latestIds.containsAll(seenIds)) {
      throw rowsWereDropped(next.name());
    }
  }

  public static UserError rowsWereDropped(String table) {
    return new UserError(
        "rows were dropped from %s meanwhile, and this change could bring them back: run it again"
            .formatted(table));
  }
}
