package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardsTest {
  @Test
  void twoHundredLoadersGiveEachBatchOfThreeHundredPairsItsShareInAboutOneChunk() {
    List<Member> members =
        IntStream.range(0, 600).mapToObj(n -> new Member(n, n < 80 ? 1 : n < 480 ? 2 : 4)).toList();
    Layout layout = Layout.mirrored(Pairing.of(members, List.of()));
    long rows = 3_000_000_000L;
    List<Cut> whole = Chunking.cut(layout, rows, 23 * rows, 1);
    List<Cut> cuts = new ArrayList<>();
    for (int shard = 0; shard < 200; shard++) {
      long itsRows = rows / 200 + (shard % 2 == 0 ? 100_000 : -100_000);
      List<Cut> its = Shards.stretch(whole, shard, 200, itsRows);
      assertThat(its.stream().mapToLong(Cut::rows).sum()).isEqualTo(itsRows);
      cuts.addAll(its);
    }

    assertThat(cuts.size()).isBetween(whole.size(), whole.size() + 199);
    Map<List<Integer>, Long> byBatch =
        cuts.stream()
            .collect(Collectors.groupingBy(Cut::holders, Collectors.summingLong(Cut::rows)));
    assertThat(byBatch).hasSize(44_850);
    for (Batch batch : layout.batches()) {
      assertThat((double) byBatch.get(batch.holders()))
          .isCloseTo(batch.share() * rows, withPercentage(1));
    }
  }

  @Test
  void aShardOfAnySizeGetsExactlyItsRows() {
    List<Cut> whole = List.of(new Cut(5, List.of(0, 1)), new Cut(4, List.of(1, 2)));
    assertThat(Shards.stretch(whole, 1, 3, 0)).isEmpty();
    assertThat(Shards.stretch(whole, 1, 3, 1)).containsExactly(new Cut(1, List.of(0, 1)));
    assertThat(Shards.stretch(whole, 1, 3, 300))
        .containsExactly(new Cut(200, List.of(0, 1)), new Cut(100, List.of(1, 2)));
    assertThat(Shards.stretch(List.of(), 1, 3, 0)).isEmpty();
  }
}
