package carpool.metadata.catalog;

import carpool.metadata.common.UserError;
import java.util.Map;
import java.util.TreeMap;

/**
 * How a table's files are written, where its columns do not say. All its files must agree on this,
 * whichever append or shard brings them.
 *
 * @param headings for each heading of a CSV file, the column that its values went to
 * @param durationUnits for the path of each Parquet value that is a duration, its unit
 */
public record FileConventions(Map<String, String> headings, Map<String, String> durationUnits) {
  public static final FileConventions NONE = new FileConventions(Map.of(), Map.of());

  public FileConventions {
    headings = Map.copyOf(headings);
    durationUnits = Map.copyOf(durationUnits);
  }

  /**
   * Adds what further files show.
   *
   * @param files what a refusal calls them
   * @throws UserError if they disagree with the earlier ones
   */
  public FileConventions with(FileConventions next, String files) {
    var allHeadings = new TreeMap<>(headings);
    new TreeMap<>(next.headings)
        .forEach(
            (heading, column) -> {
              String earlier = allHeadings.put(heading, column);
              if (earlier != null && !earlier.equals(column)) {
                throw new UserError(
                    ("%s would put the values under the heading '%s' in the column %s, and earlier"
                            + " files put them in %s; give --schema the columns in the header's"
                            + " order, or give --option enforceSchema=true to go by position")
                        .formatted(files, heading, column, earlier));
              }
            });
    var allUnits = new TreeMap<>(durationUnits);
    new TreeMap<>(next.durationUnits)
        .forEach(
            (path, unit) -> {
              String earlier = allUnits.put(path, unit);
              if (earlier != null && !earlier.equals(unit)) {
                throw new UserError(
                    ("%s has the durations of %s in %s, and earlier files have them in %s; write"
                            + " them in one unit, as astype('timedelta64[%s]') does in pandas")
                        .formatted(files, path, unit, earlier, earlier));
              }
            });
    return new FileConventions(allHeadings, allUnits);
  }
}
