package carpool.spark.columnar.codebook;

import static carpool.spark.columnar.codebook.ColumnSample.UNTABLED;
import static carpool.spark.columnar.codebook.NumberSymbols.NO_WHOLE;

import carpool.link.WireWriter;
import carpool.spark.columnar.codebook.NumberSymbols.Prediction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Chooses the scale, the prediction and the common residuals of a column of numbers. */
final class NumberTrainer {
  private static final int MAX_COMMON = 4096;
  private static final int MIN_COMMON_COUNT = 4;
  private static final long MAX_FACTOR = 1_000_000_000;
  private static final long[] NO_COMMON = new long[0];

  /** Of two choices, the later and less simple one must save so many bits a row. */
  private static final double MIN_SAVED_BITS = 0.1;

  private final ColumnSample sample;

  /** By row. It is defined only for the rows whose symbol is a bucket. */
  private final long[] residuals;

  private NumberTrainer(ColumnSample sample) {
    this.sample = sample;
    residuals = new long[sample.rows()];
  }

  static TrainedColumn train(ColumnSample sample, boolean isDouble) {
    return new NumberTrainer(sample).train(isDouble);
  }

  private TrainedColumn train(boolean isDouble) {
    NumberSymbols scaled = chooseScale(isDouble);
    TrainedColumn best = null;
    double bestBits = Double.MAX_VALUE;
    for (Prediction prediction : Prediction.values()) {
      NumberSymbols plain = scaled.with(prediction, scaled.origin, NO_COMMON);
      int[] buckets = buckets(plain);
      for (NumberSymbols tried :
          List.of(plain, scaled.with(prediction, scaled.origin, common(buckets)))) {
        int[] symbols = new int[buckets.length];
        Arrays.setAll(
            symbols, row -> isBucket(buckets[row]) ? tried.symbolOf(residuals[row]) : buckets[row]);
        double bits = sample.heldOutBits(tried.alphabet(), symbols, null) + plainBits(symbols);
        if (bits < bestBits - MIN_SAVED_BITS) {
          WireWriter written = new WireWriter();
          tried.write(written);
          best = new TrainedColumn(written.toBytes(), tried.alphabet(), symbols);
          bestBits = bits;
        }
      }
    }
    return best;
  }

  /** The power of ten that gives the smallest wholes, if 99% of the numbers then have one. */
  private NumberSymbols chooseScale(boolean isDouble) {
    long[] values =
        sample.sections().stream()
            .flatMapToLong(
                section ->
                    IntStream.range(0, section.count)
                        .filter(row -> section.nulls[row] == 0)
                        .mapToLong(row -> section.values[row]))
            .toArray();
    for (long power = 1; power <= MAX_FACTOR; power *= 10) {
      long factor = isDouble ? power : MAX_FACTOR / power;
      var scale = new NumberSymbols(isDouble, factor, Prediction.ORIGIN, 0, NO_COMMON);
      var wholes =
          LongStream.of(values)
              .map(scale::toWhole)
              .filter(whole -> whole != NO_WHOLE)
              .summaryStatistics();
      if (wholes.getCount() > 0 && wholes.getCount() >= values.length - values.length / 100) {
        return scale.with(Prediction.ORIGIN, wholes.getMin(), NO_COMMON);
      }
    }
    return new NumberSymbols(false, 1, Prediction.ORIGIN, 0, NO_COMMON);
  }

  /** Each row's symbol if no residual were common. Also fills {@link #residuals}. */
  private int[] buckets(NumberSymbols numbers) {
    int[] symbols = new int[sample.rows()];
    int next = 0;
    for (ColumnValues section : sample.sections()) {
      long predicted = numbers.origin;
      for (int row = 0; row < section.count; row++, next++) {
        long whole = section.nulls[row] != 0 ? NO_WHOLE : numbers.toWhole(section.values[row]);
        if (whole == NO_WHOLE) {
          symbols[next] = section.nulls[row] != 0 ? NumberSymbols.NULL : NumberSymbols.NOT_WHOLE;
        } else {
          residuals[next] = whole - predicted;
          symbols[next] = NumberSymbols.bucketOf(residuals[next]);
          predicted = numbers.predict(predicted, whole);
        }
        if (row < numbers.unpredictedRows()) {
          symbols[next] = UNTABLED;
        }
      }
    }
    return symbols;
  }

  /** The most frequent residuals of the rows that are not held out, in ascending order. */
  private long[] common(int[] buckets) {
    record Counted(long residual, int count) {}
    long[] sorted =
        IntStream.range(0, sample.firstHeldOutRow())
            .filter(row -> isBucket(buckets[row]))
            .mapToLong(row -> residuals[row])
            .sorted()
            .toArray();
    List<Counted> frequent = new ArrayList<>();
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      while (to < sorted.length && sorted[to] == sorted[from]) {
        to++;
      }
      if (to - from >= MIN_COMMON_COUNT) {
        frequent.add(new Counted(sorted[from], to - from));
      }
    }
    return frequent.stream()
        .sorted(Comparator.comparingInt(Counted::count).reversed())
        .limit(MAX_COMMON)
        .mapToLong(Counted::residual)
        .sorted()
        .toArray();
  }

  /** What follows a held-out row's symbol, on average. */
  private double plainBits(int[] symbols) {
    long bits = 0;
    for (int row = sample.firstHeldOutRow(); row < symbols.length; row++) {
      bits +=
          NumberSymbols.plainBits(
              symbols[row] == UNTABLED ? NumberSymbols.NOT_WHOLE : symbols[row]);
    }
    return (double) bits / sample.heldOutRows();
  }

  private static boolean isBucket(int symbol) {
    return symbol > NumberSymbols.NOT_WHOLE;
  }
}
