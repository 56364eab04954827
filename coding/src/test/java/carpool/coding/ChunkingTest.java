package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class ChunkingTest {
  @Test
  void runsThatMustStayWholeFillEachBatchToWithinOneOfThem() {
    List<Member> members =
        List.of(new Member(0, 1), new Member(1, 2), new Member(2, 2), new Member(3, 4));
    Layout layout = Layout.complete(members, 2);
    long[] sizes = new Random(1).longs(200, 0, 100).toArray();
    long total = Arrays.stream(sizes).sum();

    List<Cut> cuts = Chunking.place(layout, sizes, 7);

    assertThat(cuts.stream().mapToLong(Cut::rows).toArray()).isEqualTo(sizes);
    for (Batch batch : layout.batches()) {
      long held =
          cuts.stream().filter(c -> c.holders().equals(batch.holders())).mapToLong(Cut::rows).sum();
      assertThat(Math.abs(held - batch.share() * total)).isLessThan(100);
    }
  }

  @Test
  void theCountOfChunksIsEstimatedWithoutCutting() {
    List<Member> members = IntStream.range(0, 15).mapToObj(n -> new Member(n, 1 << n % 3)).toList();
    for (long bytes = 100_000; bytes < 1e13; bytes *= 10) {
      Layout layout = Layout.choose(members, 4, bytes);

      assertThat(
              Chunking.estimateCount(layout, bytes)
                  / Chunking.cut(layout, 1L << 40, bytes, 1).size())
          .isBetween(0.7, 1.3);
    }
  }

  private final Layout grid = Layout.grid(Pod.DEFAULT.members(), 4);

  @Property(tries = 300)
  void everyRowIsInOneChunkOfBoundedSize(
      @ForAll @LongRange(max = 50_000_000) long rows,
      @ForAll @IntRange(max = 10_000) int rowBytes,
      @ForAll long seed) {
    List<Cut> cuts = Chunking.cut(grid, rows, rows * rowBytes, seed);

    assertThat(cuts.stream().mapToLong(Cut::rows).sum()).isEqualTo(rows);
    assertThat(cuts)
        .allMatch(cut -> cut.rows() > 0 && cut.holders().size() == 4)
        .allMatch(cut -> (cut.rows() - 1) * rowBytes <= Chunking.MAX_CHUNK_BYTES)
        .isEqualTo(Chunking.cut(grid, rows, rows * rowBytes, seed));
  }

  @Example
  void eachBatchGetsItsShare() {
    Map<List<Integer>, Long> rows =
        Chunking.cut(grid, 100_000_000, 2_500_000_000L, 1).stream()
            .collect(Collectors.groupingBy(Cut::holders, Collectors.summingLong(Cut::rows)));
    for (Batch batch : grid.batches()) {
      assertThat(rows.get(batch.holders()) / 1e8).isCloseTo(batch.share(), within(1e-6));
    }
  }

  @Example
  void everyNodeHoldsSomeOfTheTablesFirstQuarter() {
    List<Cut> cuts = Chunking.cut(grid, 1_000_000, 25_000_000, 1);
    assertThat(cuts.stream().limit(48).flatMap(cut -> cut.holders().stream()).distinct())
        .hasSize(15);
  }

  @Example
  void aSmallPoolGetsEnoughChunksForItsCores() {
    Layout fiveBatches = Layout.complete(Pod.of(1, 3, 1).members(), 4);
    assertThat(Chunking.cut(fiveBatches, 10_000_000, 200_000_000, 1)).hasSizeBetween(50, 60);
  }

  @Example
  void tinyTablesGetFewChunks() {
    assertThat(Chunking.cut(grid, 300, 10_000, 1)).hasSize(1);
    assertThat(Chunking.cut(grid, 5_000, 200_000, 1)).hasSize(5);
    assertThat(Chunking.cut(grid, 1_000_000, 50_000, 1)).hasSize(30);
  }

  @Test
  void aWeekOfAppendsIsEvenAndTinyOnesAreMoreSoIfTheirSeedsDiffer() {
    assertThat(imbalanceOfAWeek(day -> day, 200_000)).isLessThan(1.1);
    assertThat(imbalanceOfAWeek(day -> day, 30_000))
        .isLessThan(0.9 * imbalanceOfAWeek(day -> 1, 30_000));
  }

  private static double imbalanceOfAWeek(IntFunction<Integer> seedOfDay, long rows) {
    Layout layout = Layout.grid(Pod.DEFAULT.members(), 4);
    List<Cut> week =
        IntStream.range(0, 7)
            .boxed()
            .flatMap(day -> Chunking.cut(layout, rows, 20 * rows, seedOfDay.apply(day)).stream())
            .toList();
    return Pod.DEFAULT.imbalance(Pod.DEFAULT.mapped(week, 4));
  }
}
