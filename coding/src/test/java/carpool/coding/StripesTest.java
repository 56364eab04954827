package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class StripesTest {
  private static final long DAY_ROWS = 1_000_000;
  private static final long MB = 1_000_000;

  /** Two small, ten mid and three large nodes: 192 batches. */
  private static final Layout GRID =
      Layout.grid(
          IntStream.range(0, 15).mapToObj(n -> new Member(n, n < 2 ? 1 : n < 12 ? 2 : 4)).toList(),
          4);

  @Property(tries = 100)
  void everyRowIsCutOnce(
      @ForAll @Size(min = 1, max = 40) List<@LongRange(min = 1, max = 5_000_000) Long> folders,
      @ForAll @LongRange(min = 1, max = 300) long rowBytes,
      @ForAll boolean appended) {
    long[] folderRows = folders.stream().mapToLong(rows -> rows).toArray();
    long rows = Arrays.stream(folderRows).sum();
    List<Cut> cuts =
        appended
            ? Stripes.cutAppended(GRID, folderRows, rows * rowBytes, 1)
            : Stripes.cut(GRID, folderRows, rows * rowBytes, 1);
    assertThat(cuts).allMatch(cut -> cut.rows() > 0 && cut.holders().size() == 4);
    assertThat(cuts.stream().mapToLong(Cut::rows).sum()).isEqualTo(rows);
  }

  @Test
  void aLargeDayIsInChunksOfItsOwnAndEveryNodeHasItsShare() {
    List<Cut> cuts = Stripes.cut(GRID, days(30), 30 * 10_000 * MB, 1);
    assertThat(worstLoad(cuts, 11, 1)).isLessThan(1.001);
  }

  @Test
  void anyWeekOfSmallDaysIsEvenWithoutAStripeForEachDay() {
    List<Cut> cuts = Stripes.cut(GRID, days(365), 365 * 30 * MB, 1);
    assertThat(cuts.size()).isLessThan(365 * 192 / 10);
    for (int first = 0; first <= 365 - 7; first++) {
      assertThat(worstLoad(cuts, first, 7)).isLessThan(1.25);
    }
  }

  @Test
  void manyTinyFoldersMakeFewChunks() {
    assertThat(Stripes.cut(GRID, days(5_000), 20 * MB, 1)).hasSizeLessThanOrEqualTo(192);
    assertThat(Stripes.cutAppended(GRID, days(1), 100_000, 1)).hasSize(3);
  }

  private static long[] days(int count) {
    return IntStream.range(0, count).mapToLong(day -> DAY_ROWS).toArray();
  }

  /**
   * The most that a node holds of the chunks that those days are in, over its share of the days.
   */
  private static double worstLoad(List<Cut> cuts, int firstDay, int days) {
    List<Cut> read = new ArrayList<>();
    long start = 0;
    for (Cut cut : cuts) {
      if (start + cut.rows() > firstDay * DAY_ROWS && start < (firstDay + days) * DAY_ROWS) {
        read.add(cut);
      }
      start += cut.rows();
    }
    Map<Integer, Long> held = new HashMap<>();
    read.forEach(cut -> cut.holders().forEach(node -> held.merge(node, cut.rows(), Long::sum)));
    return GRID.heldShares().entrySet().stream()
        .mapToDouble(e -> held.getOrDefault(e.getKey(), 0L) / (e.getValue() * days * DAY_ROWS))
        .max()
        .orElseThrow();
  }
}
