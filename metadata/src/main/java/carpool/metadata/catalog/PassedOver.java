package carpool.metadata.catalog;

import carpool.metadata.common.UserError;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The part of its source that an append or a sync does not store. The reasons must still hold at
 * its commit, or the table would get only some of the source.
 *
 * @param stamps of the files that the table has had
 * @param droppedPartitions those of the source that were dropped from the table
 */
public record PassedOver(List<Long> stamps, List<String> droppedPartitions) {
  static final PassedOver NOTHING = new PassedOver(List.of(), List.of());

  boolean holdsFor(Optional<Table> latest) {
    Predicate<String> isDropped = latest.map(Table::droppedPartitionTest).orElse(it -> false);
    return latest.map(Table::loadedStamps).orElse(Set.of()).containsAll(stamps)
        && droppedPartitions.stream().allMatch(isDropped);
  }

  /**
   * @throws UserError if the table now wants some of those files
   */
  public void require(String table, Optional<Table> latest) {
    if (!holdsFor(latest)) {
      throw new UserError(
          ("%s was dropped, replaced or changed meanwhile, and now lacks files that this load"
                  + " passed over, so nothing was stored: run this again")
              .formatted(table));
    }
  }
}
