package carpool.node;

import carpool.pool.StoredFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Finds new holders for blobs, given who is there at one moment.
 *
 * @param copy gives a node a verified, synced copy from the file's holders, or returns false
 * @param gone absent for long enough to worry about a last copy
 * @param longGone those of them that are not expected back
 */
record Repair(
    Placement placement,
    BiPredicate<Integer, StoredFile> copy,
    Set<Integer> live,
    Set<Integer> gone,
    Set<Integer> longGone) {

  /**
   * @param lanes of a chunk's layout; none for an output file
   */
  record Need(StoredFile file, int copies, List<List<Integer>> lanes) {}

  boolean isDue(Need need) {
    List<Integer> holders = need.file().holders();
    List<Integer> present = present(holders);
    boolean wanted =
        !placement.isSafe(present)
            || holders.size() < need.copies()
            || holders.stream().anyMatch(longGone::contains);
    return wanted
        && present.stream().anyMatch(live::contains)
        && nextHolder(need, present, live).isPresent();
  }

  /**
   * Makes copies, and returns who has them. Holders that are gone stay on the list, unless others
   * have taken their places and the copies that were verified just now are safe without them.
   */
  List<Integer> newHolders(Need need) {
    StoredFile file = need.file();
    List<Integer> holders = present(file.holders());
    StoredFile source = file.withHolders(holders);
    List<Integer> verified = new ArrayList<>(holders);
    verified.removeIf(holder -> !copy.test(holder, source));
    Set<Integer> untried = new HashSet<>(live);
    while (!verified.isEmpty()) {
      Optional<Integer> next = nextHolder(need, holders, untried);
      if (next.isEmpty()) {
        break;
      }
      untried.remove(next.get());
      if (copy.test(next.get(), file.withHolders(verified))) {
        holders.add(next.get());
        verified.add(next.get());
      }
    }
    if (holders.size() < need.copies() || !placement.isSafe(verified)) {
      file.holders().stream().filter(gone::contains).forEach(holders::add);
    }
    holders.sort(null);
    return holders;
  }

  /** Empty if the blob has enough holders, or no candidate would help. */
  private Optional<Integer> nextHolder(Need need, List<Integer> holders, Set<Integer> candidates) {
    boolean tooFew = holders.size() < need.copies();
    if (!tooFew && placement.isSafe(holders)) {
      return Optional.empty();
    }
    return placement
        .rank(need.file().digest(), holders, candidates, vacancies(need, holders))
        .stream()
        .findFirst()
        .filter(
            n ->
                tooFew || placement.isSafe(Stream.concat(holders.stream(), Stream.of(n)).toList()));
  }

  /** The nodes of the lanes that have no holder: a chunk with one in each can still be coded. */
  private static List<Integer> vacancies(Need need, List<Integer> holders) {
    return need.lanes().stream()
        .filter(lane -> need.lanes().size() == 1 || lane.stream().noneMatch(holders::contains))
        .flatMap(List::stream)
        .toList();
  }

  private List<Integer> present(List<Integer> holders) {
    List<Integer> present = new ArrayList<>(holders);
    present.removeAll(gone);
    return present;
  }
}
