package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappersTest {
  private final Pod pod = Pod.DEFAULT;
  private final Layout grid = Layout.grid(pod.members(), 4);
  private final List<Cut> cuts = Chunking.cut(grid, 1_000_000, 25_000_000, 7);

  @ParameterizedTest
  @CsvSource({"1, 1.05", "2, 1.05", "3, 1.15"})
  void aLowerRFromTheGridKeepsNearlyAllItsGainAndBalancesWork(int r, double mostImbalance) {
    List<Batch> mapped = pod.mapped(cuts, r);

    assertThat(Pod.computedLoad(grid, mapped, pod.shares()))
        .isLessThan(1.06 * grid.theoryLoad(r, pod.shares()));
    assertThat(pod.imbalance(mapped)).isLessThan(mostImbalance);
    assertThat(mapped).isEqualTo(pod.mapped(cuts, r));
    for (int chunk = 0; chunk < cuts.size(); chunk++) {
      assertThat(mapped.get(chunk).holders()).hasSize(r).isSubsetOf(cuts.get(chunk).holders());
    }
  }

  @Test
  void survivorsShareADeadNodesWork() {
    Pod survivors = new Pod(pod.members().subList(0, 14));
    List<Cut> left =
        cuts.stream()
            .map(cut -> new Cut(cut.rows(), cut.holders().stream().filter(n -> n != 14).toList()))
            .toList();
    assertThat(survivors.imbalance(survivors.mapped(left, 2))).isLessThan(1.1);
  }

  @Test
  void aChunkWithTooFewHoldersKeepsThemAll() {
    List<List<Integer>> holders = List.of(List.of(2, 0), List.of(1), List.of());
    Map<Integer, Double> capacity = Map.of(0, 1.0, 1, 1.0, 2, 1.0);
    assertThat(Mappers.choose(holders, new long[] {5, 0, 5}, 3, capacity))
        .containsExactly(List.of(0, 2), List.of(1), List.of());
  }
}
