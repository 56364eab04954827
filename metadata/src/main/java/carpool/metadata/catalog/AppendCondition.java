package carpool.metadata.catalog;

import carpool.metadata.common.UserError;
import java.util.Optional;

/** What must be true of a table at the moment when rows are added to it. */
@FunctionalInterface
public interface AppendCondition {
  AppendCondition NONE = table -> {};

  /**
   * Throws to refuse the append. The append is applied only to the table that this was last shown,
   * so this runs again whenever someone else has changed the table first.
   *
   * @param table empty if there is no such table
   */
  void require(Optional<Table> table);

  /** The refusal of an append whose files another load has added first. */
  static UserError overtaken(String table) {
    return new UserError(
        "another load has just appended some of these files to %s: run this again for the rest"
            .formatted(table));
  }
}
