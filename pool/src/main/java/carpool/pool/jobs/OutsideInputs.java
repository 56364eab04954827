package carpool.pool.jobs;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a program has read from outside the pool.
 *
 * @param listings for each path or glob, a digest of the names and versions of its files
 * @param incomparable something that it read and that has no such digest, such as a database; or
 *     null
 */
public record OutsideInputs(Map<String, String> listings, String incomparable) {
  public static final OutsideInputs NONE = new OutsideInputs(Map.of(), null);

  public static final OutsideInputs NEED_RAN_AGAIN =
      new OutsideInputs(Map.of(), "a job that it needs has since been run without it");

  static final OutsideInputs UNKNOWN =
      new OutsideInputs(Map.of(), "inputs that an earlier release did not record");

  static final OutsideInputs KEPT_ON_REQUEST =
      new OutsideInputs(Map.of(), "the inputs of a run that was kept with --keep");

  public OutsideInputs {
    listings = Map.copyOf(listings);
  }

  /**
   * Says why the program might read something else now. Empty if it would not.
   *
   * @param listingsNow of the paths that could be listed
   */
  Optional<String> doubt(Map<String, String> listingsNow) {
    if (incomparable != null) {
      return Optional.of("Nothing tells whether what it read has changed: " + incomparable + ".");
    }
    return changed(listingsNow)
        .map("It read %s, which has changed or is out of this machine's reach."::formatted);
  }

  /** The first of the listed paths that is not as it was. */
  Optional<String> changed(Map<String, String> listingsNow) {
    return new TreeMap<>(listings)
        .keySet().stream()
            .filter(path -> !listings.get(path).equals(listingsNow.get(path)))
            .findFirst();
  }
}
