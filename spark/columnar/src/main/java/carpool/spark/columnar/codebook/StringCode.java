package carpool.spark.columnar.codebook;

import carpool.link.WireReader;

/** Writes a column of strings as tokens. The context of each but the first is the one before it. */
final class StringCode implements ColumnCode {
  private final Tokens tokens;
  private final SymbolTable later;
  private final SymbolTable leading;

  StringCode(WireReader in) {
    tokens = Tokens.read(in);
    later = new SymbolTable(in);
    leading = new SymbolTable(in);
  }

  @Override
  public void write(ColumnValues column, int[] contexts, int[] symbols, RangeEncoder out) {
    for (int row = 0; row < column.count; row++) {
      int at = column.start(row);
      int end = column.end(row);
      int symbol = column.nulls[row] != 0 ? Tokens.NULL : tokens.match(column.text, at, end);
      symbols[row] = symbol;
      leading.write(contexts[row], symbol, out);
      while (!tokens.ends(symbol)) {
        int before = symbol;
        at += tokens.bytes(before).length;
        symbol = tokens.match(column.text, at, end);
        later.write(before, symbol, out);
      }
    }
  }

  @Override
  public void read(ColumnValues column, int[] contexts, int[] symbols, RangeDecoder in) {
    for (int row = 0; row < column.count; row++) {
      int symbol = leading.read(contexts[row], in);
      symbols[row] = symbol;
      column.nulls[row] = (byte) (symbol == Tokens.NULL ? 1 : 0);
      int start = column.textSize;
      append(symbol, column);
      while (!tokens.ends(symbol)) {
        symbol = later.read(symbol, in);
        append(symbol, column);
      }
      column.values[row] = (long) start << 32 | column.textSize - start;
    }
  }

  private void append(int symbol, ColumnValues column) {
    byte[] token = tokens.bytes(symbol);
    RangeDecoder.require(column.textSize <= Codebook.MAX_TEXT_BYTES, "a column has too much text");
    System.arraycopy(token, 0, column.reserveText(token.length), column.textSize, token.length);
    column.textSize += token.length;
  }
}
