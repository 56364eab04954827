package carpool.metadata.catalog;

import java.util.HashSet;
import java.util.Set;

/**
 * The ids of the segments that an overwrite of some partitions removes.
 *
 * @param stored those that the latest table must still have, or the overwrite is refused
 * @param dropped those that only the night's snapshot still has
 */
public record ReplacedSegments(Set<String> stored, Set<String> dropped) {
  /** For a plain append. */
  public static final ReplacedSegments NONE = new ReplacedSegments(Set.of(), Set.of());

  public ReplacedSegments {
    stored = Set.copyOf(stored);
    dropped = Set.copyOf(dropped);
  }

  public Set<String> all() {
    Set<String> all = new HashSet<>(stored);
    all.addAll(dropped);
    return all;
  }
}
