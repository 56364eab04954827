package carpool.shuffle.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Cuts a stage's inputs into rounds, so that the first are sent while the last are being mapped. A
 * round codes well only if it has the same part of every batch. So each batch is cut into equal
 * slices, in the order in which its inputs are mapped, and a stage with few inputs in a batch has
 * just one round.
 */
final class RoundCutter {
  /** With fewer inputs in a slice, rounding would make a group's units unequal. */
  private static final int MIN_INPUTS_IN_A_SLICE = 8;

  private static final int MAX_ROUNDS = 16;

  private RoundCutter() {}

  /** The inputs of each round, ascending. */
  static List<List<Integer>> cut(SortedMap<Integer, List<Integer>> mappersByInput) {
    Map<List<Integer>, Integer> batchSizes = new HashMap<>();
    mappersByInput.values().forEach(mappers -> batchSizes.merge(mappers, 1, Integer::sum));
    int slices = mappersByInput.size() / Math.max(1, batchSizes.size() * MIN_INPUTS_IN_A_SLICE);
    int count = Math.max(1, Math.min(MAX_ROUNDS, slices));
    List<List<Integer>> rounds = new ArrayList<>();
    while (rounds.size() < count) {
      rounds.add(new ArrayList<>());
    }
    Map<List<Integer>, Integer> seen = new HashMap<>();
    mappersByInput.forEach(
        (input, mappers) -> {
          double middle = seen.merge(mappers, 1, Integer::sum) - 0.5;
          rounds.get((int) (middle * count / batchSizes.get(mappers))).add(input);
        });
    rounds.removeIf(List::isEmpty);
    return rounds;
  }
}
