package carpool.coding;

import static carpool.coding.MirroredCost.bytesPerRow;
import static carpool.coding.MirroredCost.imbalance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class MirroredChunkingTest {
  private static final int ROW_BYTES = 25;
  private static final long DAY_ROWS = 3_600_000;
  private static final Layout WIDE = mirrored(20, 100, 30);

  @Property(tries = 200)
  void everyRowIsCutOnceIntoABatchAndNoChunkIsTooLarge(
      @ForAll @IntRange(min = 4, max = 20) int nodes,
      @ForAll @LongRange(max = 30_000_000) long storedRows,
      @ForAll @LongRange(max = 30_000_000) long rows,
      @ForAll @IntRange(min = 1, max = 500) int rowBytes) {
    Layout layout = mirrored(1, nodes - 2, 1);
    List<Cut> stored = Chunking.cut(layout, storedRows, storedRows * rowBytes, 1);

    List<Cut> cuts = new MirroredChunking(layout, rows, rows * rowBytes).cutAppended(stored, 2);

    assertThat(cuts.stream().mapToLong(Cut::rows).sum()).isEqualTo(rows);
    assertThat(cuts).allMatch(it -> it.rows() > 0 && (it.rows() - 1) * rowBytes <= 48 << 20);
    assertThat(layout.batches().stream().map(Batch::holders))
        .containsAll(cuts.stream().map(Cut::holders).toList());
  }

  @Test
  void aHundredMillionRowsOn150NodesAreOneChunkForEachBatch() {
    List<Cut> cuts = loaded(WIDE, 100_000_000);

    assertThat(cuts.stream().map(Cut::holders)).hasSize(2_775).doesNotHaveDuplicates();
    assertThat(Chunking.estimateCount(WIDE, 100_000_000L * ROW_BYTES)).isEqualTo(2_775);
    assertThat(imbalance(WIDE, cuts)).isLessThan(1.001);
    assertThat(imbalance(WIDE, cuts.subList(1_000, 1_500))).isLessThan(1.6);
  }

  @Test
  void thePaddingOfSomeChunksIsForeseenWithoutListingTheirGroups() {
    Layout widest = mirrored(80, 400, 120);

    assertThat(padding(WIDE, loaded(WIDE, 100_000_000))).isBetween(1.0, 1.001);
    assertThat(padding(WIDE, appended(WIDE, 28, 28))).isBetween(1.0, 1.1);
    assertThat(padding(widest, loaded(widest, 30_000_000))).isBetween(1.95, 2.0);
  }

  private static double padding(Layout layout, List<Cut> cuts) {
    return MirroredPadding.of(
        layout, cuts.stream().map(cut -> new Batch(cut.holders(), cut.rows())).toList());
  }

  @Test
  void aTableTooSmallForEveryBatchHasAFewLargeChunksOnAllNodes() {
    Layout layout = mirrored(80, 400, 120);

    List<Cut> cuts = loaded(layout, 30_000_000);

    assertThat(cuts).hasSize(600);
    assertThat(cuts.stream().flatMap(cut -> cut.holders().stream()).distinct()).hasSize(600);
    assertThat(imbalance(layout, cuts)).isLessThan(2);
    assertThat(loaded(layout, 500)).hasSize(1);
  }

  @Test
  void aTableOf28AppendsCostsLittleMoreThanOneThatWasLoadedAtOnce() {
    List<Cut> cuts = appended(WIDE, 28, 28);

    assertThat(bytesPerRow(WIDE, cuts) / bytesPerRow(WIDE, loaded(WIDE, 28 * DAY_ROWS)))
        .isLessThan(1.1);
    assertThat(imbalance(WIDE, cuts)).isLessThan(1.15);
  }

  @Test
  void soDoesATableWhoseOldestDayIsDroppedEveryDay() {
    assertThat(bytesPerRow(WIDE, appended(WIDE, 70, 28)))
        .isLessThan(1.1 * bytesPerRow(WIDE, loaded(WIDE, 28 * DAY_ROWS)));
  }

  @Test
  void aLargeAppendCodesWellByItself() {
    long rows = 500_000_000;
    List<Cut> stored = loaded(WIDE, 10 * rows);

    List<Cut> day = new MirroredChunking(WIDE, rows, rows * ROW_BYTES).cutAppended(stored, 2);

    assertThat(bytesPerRow(WIDE, day))
        .isCloseTo(bytesPerRow(WIDE, loaded(WIDE, rows)), withinPercentage(0.1));
  }

  @Test
  void partitionFoldersAreStripedOnlyWhereThePiecesStayLarge() {
    assertThat(striped(28, DAY_ROWS)).hasSize(2_775);
    assertThat(striped(4, 450_000_000)).hasSize(4 * 2_775);
  }

  @Test
  void manyLoadsOfALargeTableLoseLittleByChance() {
    long rows = 200_000_000_000L;
    long chunkBytes = LargeTables.chunkBytes(WIDE, rows * ROW_BYTES);
    List<Cut> cuts = new ArrayList<>();
    for (int load = 0; load < 100; load++) {
      cuts.addAll(LargeTables.cut(WIDE, rows / 100, rows / 100 * ROW_BYTES, chunkBytes, load));
    }

    assertThat(cuts).hasSizeLessThan(9 * 2_775);
    assertThat(bytesPerRow(WIDE, cuts)).isLessThan(1.03 * bytesPerRow(WIDE, loaded(WIDE, rows)));
  }

  static Layout mirrored(int small, int mid, int large) {
    return Layout.mirrored(Pairing.of(Pod.of(small, mid, large).members(), List.of()));
  }

  static List<Cut> loaded(Layout layout, long rows) {
    return Chunking.cut(layout, rows, rows * ROW_BYTES, 1);
  }

  private static List<Cut> striped(int folders, long rowsOfEach) {
    long[] folderRows = new long[folders];
    Arrays.fill(folderRows, rowsOfEach);
    return Stripes.cut(WIDE, folderRows, folders * rowsOfEach * ROW_BYTES, 1);
  }

  private static List<Cut> appended(Layout layout, int days, int daysKept) {
    List<List<Cut>> segments = new ArrayList<>();
    for (int day = 0; day < days; day++) {
      List<Cut> stored = segments.stream().flatMap(List::stream).toList();
      segments.add(
          new MirroredChunking(layout, DAY_ROWS, DAY_ROWS * ROW_BYTES).cutAppended(stored, day));
      if (segments.size() > daysKept) {
        segments.remove(0);
      }
    }
    return segments.stream().flatMap(List::stream).toList();
  }
}
