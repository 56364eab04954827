package carpool.spark.columnar.codebook;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One column of a sample. Its rows are numbered through all of its sections, and the last sections
 * are held out: choices are judged on those, by what was counted in the others.
 *
 * @param inputs by section, the number of the input that it came from
 * @param firstHeldOutRow is the first row of a section
 */
record ColumnSample(List<ColumnValues> sections, int[] inputs, int rows, int firstHeldOutRow) {
  /** In place of the leading symbol of a row that is written without a table. */
  static final int UNTABLED = -1;

  /** The counts of the leading symbols of some rows, in their contexts if there are any. */
  static SymbolCounts count(int[] symbols, int[] contexts, int from, int to) {
    SymbolCounts counts = new SymbolCounts();
    IntStream.range(from, to)
        .filter(row -> symbols[row] != UNTABLED)
        .forEach(
            row ->
                counts.add(
                    contexts == null || contexts[row] == UNTABLED
                        ? SymbolTable.NO_CONTEXT
                        : contexts[row],
                    symbols[row]));
    return counts;
  }

  /** What a held-out row's leading symbol takes on average. */
  double heldOutBits(int alphabet, int[] symbols, int[] contexts) {
    SymbolCounts heldOut = count(symbols, contexts, firstHeldOutRow, rows);
    return count(symbols, contexts, 0, firstHeldOutRow).bitsOf(heldOut, alphabet) / heldOutRows();
  }

  int heldOutRows() {
    return rows - firstHeldOutRow;
  }
}
