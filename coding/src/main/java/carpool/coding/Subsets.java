package carpool.coding;

import java.util.ArrayList;
import java.util.List;

/** Enumerations whose size the caller has already checked. */
final class Subsets {
  private Subsets() {}

  /** The number of ways to take {@code size} of {@code items}; a double, as it may be vast. */
  static double count(int items, int size) {
    double count = 1;
    for (int taken = 0; taken < size; taken++) {
      count = count * (items - taken) / (taken + 1);
    }
    return count;
  }

  /** Every way to take {@code size} of the items, each keeping their order. */
  static <T> List<List<T>> of(List<T> items, int size) {
    List<List<T>> subsets = new ArrayList<>();
    extend(new ArrayList<>(), items, size, subsets);
    return subsets;
  }

  /** Every way to take one item from each lane. */
  static <T> List<List<T>> oneFromEach(List<List<T>> lanes) {
    List<List<T>> picks = List.of(List.of());
    for (List<T> lane : lanes) {
      List<List<T>> longer = new ArrayList<>();
      for (List<T> pick : picks) {
        for (T item : lane) {
          List<T> extended = new ArrayList<>(pick);
          extended.add(item);
          longer.add(extended);
        }
      }
      picks = longer;
    }
    return picks;
  }

  private static <T> void extend(List<T> taken, List<T> rest, int missing, List<List<T>> subsets) {
    if (missing == 0) {
      subsets.add(List.copyOf(taken));
      return;
    }
    for (int next = 0; next + missing <= rest.size(); next++) {
      taken.add(rest.get(next));
      extend(taken, rest.subList(next + 1, rest.size()), missing - 1, subsets);
      taken.remove(taken.size() - 1);
    }
  }
}
