package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeTablesTest {
  private static final long TABLE_BYTES = 2_000_000_000_000L;
  private static final int LOADS = 100;

  private final List<Member> members =
      IntStream.range(0, 45).mapToObj(n -> new Member(n, n < 6 ? 1 : n < 36 ? 2 : 4)).toList();

  @Test
  void manyLoadsMakeNoMoreChunksThanOneAndStillCodeWell() {
    for (Layout layout : List.of(Layout.complete(members, 2), Layout.grid(members, 4))) {
      long chunkBytes = LargeTables.chunkBytes(layout, TABLE_BYTES);
      long loadBytes = TABLE_BYTES / LOADS;
      List<Cut> cuts = new ArrayList<>();
      for (int load = 0; load < LOADS; load++) {
        cuts.addAll(LargeTables.cut(layout, loadBytes, loadBytes, chunkBytes, load));
      }
      List<Cut> exact =
          layout.batches().stream()
              .map(batch -> new Cut(Math.round(batch.share() * TABLE_BYTES), batch.holders()))
              .toList();

      assertThat(cuts.stream().mapToLong(Cut::rows).sum()).isEqualTo(TABLE_BYTES);
      assertThat(cuts).hasSizeLessThanOrEqualTo((int) (TABLE_BYTES / chunkBytes) + LOADS);
      assertThat(load(layout, cuts) / load(layout, exact)).isLessThan(1.05);
    }
  }

  @Test
  void aLoadOfAFewRowsOrNoneHasNoEmptyChunk() {
    Layout layout = Layout.complete(members, 2);

    assertThat(LargeTables.cut(layout, 0, 0, 1 << 20, 1)).isEmpty();
    assertThat(LargeTables.cut(layout, 3, 9 << 20, 1 << 20, 1))
        .extracting(Cut::rows)
        .containsExactly(1L, 1L, 1L);
  }

  /** What the groups send, if each owner wants of every chunk in proportion to its capacity. */
  private double load(Layout layout, List<Cut> cuts) {
    Map<List<Integer>, long[]> groups = new HashMap<>();
    for (Cut cut : cuts) {
      for (Member owner : members) {
        if (!cut.holders().contains(owner.node())) {
          List<Integer> group = layout.group(cut.holders(), owner.node());
          long[] units = groups.computeIfAbsent(group, key -> new long[key.size()]);
          units[group.indexOf(owner.node())] += Math.round(cut.rows() * owner.capacity());
        }
      }
    }
    return groups.values().stream().mapToDouble(units -> Split.fit(units).length()).sum();
  }
}
