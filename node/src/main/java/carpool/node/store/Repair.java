package carpool.node.store;

import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds new holders for blobs, given who is there at one moment.
 *
 * @param copy gives a node a verified, synced copy from the file's holders, or returns false
 * @param gone absent for long enough to worry about a last copy
 * @param longGone those of them that are not expected back
 */
public record Repair(
    Placement placement,
    BiPredicate<Integer, StoredFile> copy,
    Set<Integer> live,
    Set<Integer> gone,
    Set<Integer> longGone) {
  /**
   * A blob wants so many copies within its scope, and to be safe among all its holders.
   *
   * @param lanes of a chunk's layout; none for an output file
   * @param scope a chunk's pod. Holders outside it are sources, and are never struck off.
   * @param isShipped if so, it is safe only in two pods
   */
  public record Need(
      StoredFile file,
      int copies,
      List<List<Integer>> lanes,
      Predicate<Integer> scope,
      boolean isShipped) {
    public Need(StoredFile file, int copies, List<List<Integer>> lanes, Predicate<Integer> scope) {
      this(file, copies, lanes, scope, false);
    }

    /** Anywhere in the pool. */
    public Need(StoredFile file, int copies, List<List<Integer>> lanes) {
      this(file, copies, lanes, node -> true);
    }

    public static Need ofShipped(StoredFile file) {
      return new Need(file, 2, List.of(), node -> true, true);
    }

    /** Whether these holders would be enough, and far enough apart. */
    public boolean isMetBy(List<Integer> holders, Placement placement) {
      return !isShort(holders) && (isShipped ? placement.acrossPods() : placement).isSafe(holders);
    }

    private boolean isShort(List<Integer> holders) {
      return holders.stream().filter(scope).count() < copies;
    }
  }

  /** Whether the copies that are left would outlive another fault, and one of them is in scope. */
  public boolean lacksOnlySpareCopies(Need need) {
    List<Integer> left = need.file().holders().stream().filter(live::contains).toList();
    return left.size() >= 2 && left.stream().anyMatch(need.scope()) && isSafe(need, left);
  }

  public boolean isDue(Need need) {
    List<Integer> holders = need.file().holders();
    List<Integer> present = present(holders);
    boolean wanted =
        present.size() < 2
            || present.stream().noneMatch(need.scope())
            || !isSafe(need, present) && live.stream().anyMatch(n -> makesSafe(need, n, present))
            || need.isShort(holders)
            || holders.stream().filter(need.scope()).anyMatch(longGone::contains);
    return wanted
        && present.stream().anyMatch(live::contains)
        && nextHolder(need, present, live).isPresent();
  }

  /**
   * Makes copies, and returns who has them. Holders that are gone stay on the list, unless others
   * have taken their places and the copies that were verified just now are safe without them.
   */
  public List<Integer> newHolders(Need need) {
    StoredFile file = need.file();
    List<Integer> holders = present(file.holders());
    List<Integer> verified = verify(need, holders);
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
    boolean replaced = !need.isShort(holders) && isSafe(need, verified);
    file.holders().stream()
        .filter(node -> gone.contains(node) && !(replaced && need.scope().test(node)))
        .forEach(holders::add);
    holders.sort(null);
    return holders;
  }

  /**
   * Completes a move. If all of a file's copies were there but in one failure domain, one of them
   * gives way to the new copy, once the rest are verified. A chunk's does so only for a node of the
   * same lane, so that the chunk can still be coded.
   *
   * @param holders as {@link #newHolders} returned them
   */
  public List<Integer> withoutSurplus(Need need, List<Integer> holders) {
    List<Integer> before = need.file().holders();
    if (need.isShort(before) || isSafe(need, before) || !live.containsAll(before)) {
      return holders;
    }
    for (int old : before.stream().filter(need.scope()).toList()) {
      List<Integer> rest = holders.stream().filter(node -> node != old).toList();
      if (rest.stream().anyMatch(node -> !before.contains(node) && inOneLane(need, old, node))
          && need.isMetBy(verify(need, rest), placement)) {
        return rest;
      }
    }
    return holders;
  }

  private static boolean inOneLane(Need need, int one, int other) {
    return need.lanes().stream().allMatch(lane -> lane.contains(one) == lane.contains(other));
  }

  /** Those in scope with an intact copy, and as few of the others as make that safe. */
  private List<Integer> verify(Need need, List<Integer> holders) {
    StoredFile source = need.file().withHolders(holders);
    List<Integer> verified = new ArrayList<>(holders);
    verified.removeIf(holder -> !need.scope().test(holder) || !copy.test(holder, source));
    List<Integer> others = new ArrayList<>(holders);
    others.removeIf(need.scope());
    Collections.shuffle(others);
    for (int other : others) {
      if ((verified.isEmpty() || makesSafe(need, other, verified)) && copy.test(other, source)) {
        verified.add(other);
      }
    }
    return verified;
  }

  /** Empty if the blob has enough holders, or no candidate would help. */
  private Optional<Integer> nextHolder(Need need, List<Integer> holders, Set<Integer> candidates) {
    boolean tooFew = need.isShort(holders);
    if (!tooFew && isSafe(need, holders)) {
      return Optional.empty();
    }
    List<Integer> helpful =
        candidates.stream()
            .filter(node -> tooFew && need.scope().test(node) || makesSafe(need, node, holders))
            .toList();
    return placementOf(need)
        .rank(need.file().digest(), holders, helpful, vacancies(need, holders))
        .stream()
        .findFirst();
  }

  private Placement placementOf(Need need) {
    return need.isShipped() ? placement.acrossPods() : placement;
  }

  private boolean isSafe(Need need, List<Integer> holders) {
    return placementOf(need).isSafe(holders);
  }

  private boolean makesSafe(Need need, int node, List<Integer> holders) {
    return !holders.contains(node)
        && !isSafe(need, holders)
        && isSafe(need, Stream.concat(holders.stream(), Stream.of(node)).toList());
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
