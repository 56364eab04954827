package carpool.spark.columnar.codebook;

import java.util.Arrays;
import java.util.List;

/** Writes or reads some rows as one range-coded stream, column by column. Not thread-safe. */
public final class SectionCodec {
  private final Codebook codebook;
  private final List<Codebook.Column> codes;
  private final RangeEncoder out = new RangeEncoder();
  private final RangeDecoder in = new RangeDecoder();
  private final int[][] symbols;
  private int[] noContexts = new int[0];

  public SectionCodec(Codebook codebook) {
    this.codebook = codebook;
    codes = codebook.columns();
    symbols = new int[codes.size()][0];
  }

  public Codebook codebook() {
    return codebook;
  }

  /**
   * Returns the length of the stream, which is in {@link #written} until the next call. No column
   * may have more than {@link Codebook#MAX_TEXT_BYTES}.
   */
  public int write(ColumnValues[] columns) {
    reserve(columns[0].count);
    out.start();
    for (int i = 0; i < columns.length; i++) {
      codes.get(i).code().write(columns[i], contextsOf(i), symbols[i], out);
    }
    return out.finish();
  }

  public byte[] written() {
    return out.bytes();
  }

  /** Fills as many of the first columns as are given. */
  public void read(byte[] stream, int offset, int length, int rows, ColumnValues[] columns) {
    reserve(rows);
    in.start(stream, offset, length);
    for (int i = 0; i < columns.length; i++) {
      columns[i].reset(rows);
      codes.get(i).code().read(columns[i], contextsOf(i), symbols[i], in);
    }
  }

  private int[] contextsOf(int column) {
    int source = codes.get(column).contextColumn();
    return source == Codebook.NO_COLUMN ? noContexts : symbols[source];
  }

  private void reserve(int rows) {
    if (noContexts.length < rows) {
      noContexts = new int[Math.max(rows, 2 * noContexts.length)];
      Arrays.fill(noContexts, SymbolTable.NO_CONTEXT);
      Arrays.setAll(symbols, column -> new int[noContexts.length]);
    }
  }
}
