package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The loads that the codes come to, against the closed forms and the design's predictions. */
class LoadTest {
  /** The design's gains include 2% of framing, and the noise in real units' sizes. */
  private static final double FRAMING = 1.02;

  @Test
  void equalWeightsReproduceTheClassicLoad() {
    for (int nodes = 2; nodes <= 12; nodes++) {
      for (int r = 1; r <= Math.min(5, nodes); r++) {
        Pod pod = Pod.of(0, nodes, 0);
        Layout layout = Layout.complete(pod.members(), r);
        double classic = (1 - (double) r / nodes) / r;
        assertThat(layout.theoryLoad(r, pod.shares())).isCloseTo(classic, within(1e-9));
        assertThat(Pod.computedLoad(layout, layout.batches(), pod.shares()))
            .isCloseTo(classic, within(1e-9));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, 10, 3, COMPLETE, 2, 105, 2.1",
    "2, 10, 3, COMPLETE, 3, 455, 3.5",
    "2, 10, 3, GRID, 4, 192, 4.1",
    "2, 10, 3, COMPLETE, 4, 1365, 5.2",
    "4, 20, 6, GRID, 4, 3136, 3.4"
  })
  void realGroupsGiveTheGainsOfTheDesign(
      int small, int mid, int large, Family family, int r, int batches, double gain) {
    Pod pod = Pod.of(small, mid, large);
    Layout layout = layout(pod, family, r);
    assertThat(layout.batches()).hasSize(batches);
    assertThat(pod.gain(layout, layout.batches()) / FRAMING).isCloseTo(gain, withinPercentage(5));
  }

  @ParameterizedTest
  @CsvSource({
    "8, 40, 12, COMPLETE, 4, 487635, 4.2",
    "20, 100, 30, GRID, 4, 2000000, 3.0",
    "80, 400, 120, COMPLETE, 2, 179700, 2.0"
  })
  void theClosedFormGivesTheGainsOfTheDesignForLargePods(
      int small, int mid, int large, Family family, int r, double batches, double gain) {
    Pod pod = Pod.of(small, mid, large);
    Layout layout = layout(pod, family, r);
    assertThat(layout.batchCount()).isCloseTo(batches, withinPercentage(2));
    assertThat(pod.uncodedLoad() / layout.theoryLoad(r, pod.shares()) / FRAMING)
        .isCloseTo(gain, withinPercentage(3));
  }

  @Test
  void aHotKeyCostsTheGridWhatTheDesignSays() {
    Pod pod = Pod.DEFAULT;
    Layout grid = Layout.grid(pod.members(), 4);
    // The design's row has keys owned by a/(1-a), and the hot key on the first large node.
    Map<Integer, Double> keyShare = new HashMap<>(grid.heldShares());
    keyShare.replaceAll((node, held) -> held / (1 - held));
    double total = keyShare.values().stream().mapToDouble(odds -> odds).sum();
    keyShare.replaceAll((node, odds) -> 0.8 * odds / total + (node == 12 ? 0.2 : 0));
    double gain = pod.uncodedLoad() / Pod.computedLoad(grid, grid.batches(), keyShare);
    assertThat(gain / FRAMING).isCloseTo(3.4, withinPercentage(5));
  }

  @ParameterizedTest
  @CsvSource({"GRID, 1", "GRID, 2", "GRID, 3", "GRID, 4", "COMPLETE, 2", "COMPLETE, 3"})
  void theClosedFormHoldsAtALowerR(Family family, int r) {
    Pod pod = Pod.of(0, 12, 0);
    Layout layout = layout(pod, family, 4);
    List<Batch> evenly = new ArrayList<>();
    for (Batch batch : layout.batches()) {
      List<List<Integer>> sets = Subsets.of(batch.holders(), r);
      sets.forEach(mappers -> evenly.add(new Batch(mappers, batch.share() / sets.size())));
    }
    assertThat(Pod.computedLoad(layout, evenly, pod.shares()))
        .isCloseTo(layout.theoryLoad(r, pod.shares()), within(1e-9));
  }

  @Test
  void anOwnerOutsideTheLayoutIsServedUncoded() {
    Layout grid = Layout.grid(Pod.DEFAULT.members(), 4);
    Map<Integer, Double> newcomer = Map.of(99, 1.0);
    assertThat(grid.theoryLoad(4, newcomer)).isEqualTo(1);
    assertThat(Pod.computedLoad(grid, grid.batches(), newcomer)).isCloseTo(1, within(1e-9));
  }

  private static Layout layout(Pod pod, Family family, int r) {
    return family == Family.GRID
        ? Layout.grid(pod.members(), r)
        : Layout.complete(pod.members(), r);
  }
}
