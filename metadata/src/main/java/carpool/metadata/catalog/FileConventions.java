package carpool.metadata.catalog;

import carpool.metadata.common.UserError;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How a table's files are written, where its columns do not say. All its files must agree on this,
 * whichever append or shard brings them.
 *
 * @param headings for each heading of a CSV file, the column that its values went to
 * @param durationUnits for the path of each Parquet value that is a duration, its unit
 * @param decimals for each column of numbers in CSV files, how their fractions are written
 * @param options for some options of the readers, each way in which loads have read their files
 * @param trust what the user has promised about them
 */
public record FileConventions(
    Map<String, String> headings,
    Map<String, String> durationUnits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<Decimals>> decimals,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> options,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Trust> trust) {
  public static final FileConventions NONE = new FileConventions(Map.of(), Map.of());

  public FileConventions {
    headings = Map.copyOf(headings);
    durationUnits = Map.copyOf(durationUnits);
    decimals = decimals == null ? Map.of() : Map.copyOf(decimals);
    options = options == null ? Map.of() : Map.copyOf(options);
    trust = trust == null ? List.of() : trust.stream().distinct().sorted().toList();
  }

  public FileConventions(Map<String, String> headings, Map<String, String> durationUnits) {
    this(headings, durationUnits, Map.of(), Map.of(), List.of());
  }

  public FileConventions withTrust(List<Trust> promises) {
    return new FileConventions(headings, durationUnits, decimals, options, promises);
  }

  public FileConventions withDecimals(Map<String, List<Decimals>> ways) {
    return new FileConventions(headings, durationUnits, ways, options, trust);
  }

  /** Adds these values to those that the option has had. */
  public FileConventions withOption(String key, List<String> values) {
    var all = new TreeMap<>(options);
    all.merge(key, values, FileConventions::union);
    return new FileConventions(headings, durationUnits, decimals, all, trust);
  }

  /** The 1.50 of a price has two decimals, of which one is significant. */
  public record Decimals(int significant, int written) {
    /** Whether a number that is written in this way could equal one that is written in that. */
    public boolean clashesWith(Decimals other) {
      return significant == other.significant && written != other.written;
    }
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
    var allDecimals = new TreeMap<>(decimals);
    new TreeMap<>(next.decimals)
        .forEach(
            (column, ways) ->
                allDecimals.merge(
                    column, ways, (earlier, own) -> joined(earlier, own, column, files)));
    List<Trust> allTrust = Stream.concat(trust.stream(), next.trust.stream()).toList();
    var allOptions = new TreeMap<>(options);
    next.options.forEach((key, values) -> allOptions.merge(key, values, FileConventions::union));
    return new FileConventions(allHeadings, allUnits, allDecimals, allOptions, allTrust);
  }

  private static <T> List<T> union(List<T> earlier, List<T> next) {
    return Stream.concat(earlier.stream(), next.stream()).distinct().toList();
  }

  private static List<Decimals> joined(
      List<Decimals> earlier, List<Decimals> next, String column, String files) {
    if (next.stream().anyMatch(it -> earlier.stream().anyMatch(it::clashesWith))) {
      throw new UserError(
          ("%s and earlier files differ in the trailing zeros of the column %s, so values such as"
                  + " 1.1 and 1.10 could become one. If they are the same number, state the types"
                  + " with --schema; if not, load the table anew with that column as a STRING")
              .formatted(files, column));
    }
    return union(earlier, next);
  }
}
