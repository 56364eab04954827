package carpool.spark.columnar.codebook;

import static carpool.spark.columnar.codebook.NumberSymbols.BUCKET_BITS;
import static carpool.spark.columnar.codebook.NumberSymbols.NOT_WHOLE;
import static carpool.spark.columnar.codebook.NumberSymbols.NO_WHOLE;
import static carpool.spark.columnar.codebook.NumberSymbols.NULL;

import carpool.link.WireReader;

/** Writes a column of integers or doubles, as one symbol and some plain bits for each row. */
final class NumberCode implements ColumnCode {
  private final NumberSymbols numbers;
  private final SymbolTable table;

  NumberCode(WireReader in) {
    numbers = NumberSymbols.read(in);
    table = new SymbolTable(in);
  }

  @Override
  public void write(ColumnValues column, int[] contexts, int[] symbols, RangeEncoder out) {
    int unpredicted = numbers.unpredictedRows();
    long predicted = numbers.origin;
    for (int row = 0; row < column.count; row++) {
      long plain = column.values[row];
      int symbol = NULL;
      if (column.nulls[row] == 0) {
        long whole = numbers.toWhole(plain);
        symbol = NOT_WHOLE;
        if (whole != NO_WHOLE) {
          long residual = whole - predicted;
          symbol =
              row < unpredicted ? NumberSymbols.bucketOf(residual) : numbers.symbolOf(residual);
          plain = NumberSymbols.size(residual);
          predicted = numbers.predict(predicted, whole);
        }
      }
      symbols[row] = symbol;
      if (row < unpredicted) {
        out.putBits(symbol, BUCKET_BITS);
      } else {
        table.write(contexts[row], symbol, out);
      }
      out.putBits(plain, NumberSymbols.plainBits(symbol));
    }
  }

  @Override
  public void read(ColumnValues column, int[] contexts, int[] symbols, RangeDecoder in) {
    int unpredicted = numbers.unpredictedRows();
    long predicted = numbers.origin;
    for (int row = 0; row < column.count; row++) {
      int symbol = row < unpredicted ? (int) in.bits(BUCKET_BITS) : table.read(contexts[row], in);
      symbols[row] = symbol;
      column.nulls[row] = (byte) (symbol == NULL ? 1 : 0);
      if (symbol <= NOT_WHOLE) {
        column.values[row] = in.bits(NumberSymbols.plainBits(symbol));
      } else {
        long whole = predicted + numbers.readResidual(symbol, in);
        column.values[row] = numbers.fromWhole(whole);
        predicted = numbers.predict(predicted, whole);
      }
    }
  }
}
