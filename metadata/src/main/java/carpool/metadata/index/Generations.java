package carpool.metadata.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * How often the kept runs or results of one family have been given up. A job on some partition
 * folders gives up only those, so that jobs on other folders keep theirs.
 *
 * @param ofFamily is part of the family's name, unless it is the first
 * @param ofFolders each is part of the names of its folders' chunks. No two have the same folder.
 */
public record Generations(Generation ofFamily, List<Generation> ofFolders, long usedAtMillis) {
  /** The id of the generation of what has never been given up. */
  public static final String FIRST = "";

  static final Generations NONE =
      new Generations(new Generation(FIRST, null, List.of()), List.of(), 0);

  /** With more the record would be large, and the whole family is given up instead. */
  private static final int MAX_FOLDERS = 2000;

  /**
   * @param cause what gave up the generation before it
   * @param folders their hashes
   */
  public record Generation(String id, String cause, List<Integer> folders) {
    static Generation begun(String cause, List<Integer> folders) {
      return new Generation(UUID.randomUUID().toString(), cause, folders);
    }
  }

  /** Those of the folders that have one. */
  public Map<Integer, Generation> byFolder() {
    Map<Integer, Generation> all = new HashMap<>();
    ofFolders.forEach(it -> it.folders.forEach(folder -> all.put(folder, it)));
    return all;
  }

  /** Gives up all of the family, unless that cause has just done so. */
  public Generations withoutFamily(String cause) {
    return cause.equals(ofFamily.cause) && ofFolders.isEmpty()
        ? this
        : new Generations(Generation.begun(cause, List.of()), List.of(), usedAtMillis);
  }

  /** Gives up these folders, but for those that were last given up for the same cause. */
  public Generations withoutFolders(Set<Integer> folders, String cause) {
    Map<Integer, Generation> before = byFolder();
    Set<Integer> due =
        folders.stream()
            .filter(it -> !cause.equals(before.getOrDefault(it, ofFamily).cause))
            .collect(Collectors.toSet());
    if (due.isEmpty()) {
      return this;
    }
    List<Generation> next = new ArrayList<>(List.of(Generation.begun(cause, List.copyOf(due))));
    for (Generation old : ofFolders) {
      List<Integer> left = old.folders.stream().filter(it -> !due.contains(it)).toList();
      if (!left.isEmpty()) {
        next.add(new Generation(old.id, old.cause, left));
      }
    }
    return next.stream().mapToInt(it -> it.folders.size()).sum() > MAX_FOLDERS
        ? withoutFamily(cause)
        : new Generations(ofFamily, next, usedAtMillis);
  }

  Generations usedAt(long nowMillis) {
    return new Generations(ofFamily, ofFolders, nowMillis);
  }
}
