package carpool.spark.columnar.codebook;

import carpool.link.WireWriter;
import carpool.spark.columnar.codebook.ColumnValues.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes a codebook from a sample of a stage's rows, and always the same one from the same sample.
 * It knows nothing of any table. Each choice is the one that takes the fewest bits on a quarter of
 * the sampled inputs, with the probabilities of the other three quarters.
 */
public final class CodebookTrainer {
  /** One in so many inputs is held out, so a sample needs at least as many. */
  public static final int MIN_INPUTS = 4;

  /** A column's contexts are sought among so many of the columns before it. */
  private static final int MAX_CONTEXT_DISTANCE = 16;

  /** Contexts make a codebook larger and slower, so they must save so many bits a row. */
  private static final double MIN_SAVED_BITS = 0.25;

  private CodebookTrainer() {}

  /**
   * @param inputs for each sampled input, its sections, of which it has at least one
   * @param ordinaryBytes what all those rows took in ordinary blocks
   */
  public static Codebook train(
      List<Kind> kinds, List<List<ColumnValues[]>> inputs, long ordinaryBytes) {
    List<ColumnSample> samples = columnSamples(kinds.size(), inputs);
    List<TrainedColumn> trained =
        IntStream.range(0, kinds.size())
            .parallel()
            .mapToObj(
                column ->
                    kinds.get(column) == Kind.STRING
                        ? StringTrainer.train(samples.get(column))
                        : NumberTrainer.train(
                            samples.get(column), kinds.get(column) == Kind.DOUBLE))
            .toList();
    ColumnSample sample = samples.get(0);
    int[] contextColumns =
        IntStream.range(0, kinds.size())
            .parallel()
            .map(column -> chooseContextColumn(sample, trained, column))
            .toArray();
    WireWriter out = new WireWriter().varint(Byte.SIZE * ordinaryBytes / sample.rows());
    out.varint(kinds.size());
    for (int column = 0; column < kinds.size(); column++) {
      TrainedColumn own = trained.get(column);
      int source = contextColumns[column];
      int[] contexts = source == Codebook.NO_COLUMN ? null : trained.get(source).symbols();
      out.u8(kinds.get(column).ordinal()).raw(own.written(), 0, own.written().length);
      ColumnSample.count(own.symbols(), contexts, 0, sample.rows()).write(own.alphabet(), out);
      out.varint(source - Codebook.NO_COLUMN);
    }
    return Codebook.of(out.toBytes());
  }

  private static List<ColumnSample> columnSamples(int columns, List<List<ColumnValues[]>> inputs) {
    List<ColumnValues[]> sections = new ArrayList<>();
    IntStream.Builder inputOfSection = IntStream.builder();
    int[] rows = new int[2];
    for (int heldOut = 0; heldOut < 2; heldOut++) {
      for (int input = 0; input < inputs.size(); input++) {
        if ((input % MIN_INPUTS == 1 ? 1 : 0) == heldOut) {
          for (ColumnValues[] section : inputs.get(input)) {
            sections.add(section);
            inputOfSection.add(input);
            rows[heldOut] += section[0].count;
          }
        }
      }
    }
    int[] sources = inputOfSection.build().toArray();
    return IntStream.range(0, columns)
        .mapToObj(column -> sections.stream().map(section -> section[column]).toList())
        .map(column -> new ColumnSample(column, sources, rows[0] + rows[1], rows[0]))
        .toList();
  }

  private static int chooseContextColumn(ColumnSample sample, List<TrainedColumn> all, int column) {
    TrainedColumn own = all.get(column);
    int best = Codebook.NO_COLUMN;
    double bestBits = sample.heldOutBits(own.alphabet(), own.symbols(), null) - MIN_SAVED_BITS;
    for (int other = Math.max(0, column - MAX_CONTEXT_DISTANCE); other < column; other++) {
      double bits = sample.heldOutBits(own.alphabet(), own.symbols(), all.get(other).symbols());
      if (bits < bestBits) {
        best = other;
        bestBits = bits;
      }
    }
    return best;
  }
}
