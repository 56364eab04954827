package carpool.spark.columnar.codebook;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The probabilities of one kind of symbol, given another symbol as its <em>context</em>. A context
 * that the sample had often has a distribution of its own, with an escape to the fallback, in which
 * every symbol has a part. Only integer arithmetic leads from counts to parts, so all nodes agree
 * on them. Immutable.
 */
final class SymbolTable {
  static final int NO_CONTEXT = -1;

  /** Symbols and contexts have at most so many bits. */
  static final int SYMBOL_BITS = 13;

  /** A distribution has {@code 2^PART_BITS} parts. */
  private static final int PART_BITS = 18;

  private static final int FIELD_BITS = PART_BITS + 1;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int ESCAPE = -1;
  private static final int SHIFT_BITS = 5;

  /**
   * The distributions end to end, the fallback first. An entry is a symbol, a start and a width.
   */
  private final long[] entries;

  /** Cuts each distribution into equal cells, and has the first entry that reaches into each. */
  private final int[] cells;

  /** By context + 1: where its cells start, and the logarithm of their width. */
  private final int[] cellsOfContext;

  /** For the encoder: a hash table of the contexts' entries, keyed by context and symbol. */
  private final long[] entryOfPair;

  private record Distribution(int context, int[] symbols, int[] counts) {
    int cellCount() {
      return Math.min(4096, 2 * Integer.highestOneBit(symbols.length));
    }
  }

  /** Reads what {@link SymbolCounts} wrote. */
  SymbolTable(WireReader in) {
    List<Distribution> all = readDistributions(in);
    entries = new long[all.stream().mapToInt(each -> each.symbols.length).sum()];
    cells = new int[all.stream().mapToInt(Distribution::cellCount).sum()];
    cellsOfContext = new int[all.get(all.size() - 1).context + 2];
    entryOfPair = new long[Integer.highestOneBit(3 * (entries.length - alphabetOf(all)) + 1)];
    int firstEntry = 0;
    int firstCell = 0;
    for (Distribution each : all) {
      addEntries(each, firstEntry);
      addCells(each, firstEntry, firstCell);
      firstEntry += each.symbols.length;
      firstCell += each.cellCount();
    }
  }

  static SymbolTable of(WireWriter counts) {
    return new SymbolTable(new WireReader(counts.toBytes()));
  }

  void write(int context, int symbol, RangeEncoder out) {
    int firstCell = firstCell(context);
    if (firstCell != 0) {
      long entry = entryOfPair[slotOf(context << SYMBOL_BITS | symbol)];
      if (entry != 0) {
        out.put(start(entry), width(entry), PART_BITS);
        return;
      }
      out.put(0, width(entries[cells[firstCell]]), PART_BITS);
    }
    out.put(start(entries[symbol]), width(entries[symbol]), PART_BITS);
  }

  int read(int context, RangeDecoder in) {
    int symbol = readFrom(cellsOf(context), in);
    return symbol == ESCAPE ? readFrom(cellsOfContext[0], in) : symbol;
  }

  /** What {@link #write} would take. */
  double bits(int context, int symbol) {
    int firstCell = firstCell(context);
    if (firstCell == 0) {
      return bits(entries[symbol]);
    }
    long entry = entryOfPair[slotOf(context << SYMBOL_BITS | symbol)];
    return entry != 0 ? bits(entry) : bits(entries[cells[firstCell]]) + bits(entries[symbol]);
  }

  private int readFrom(int cellsAndShift, RangeDecoder in) {
    int part = in.peek(PART_BITS);
    int shift = cellsAndShift & (1 << SHIFT_BITS) - 1;
    int index = cells[(cellsAndShift >>> SHIFT_BITS) + (part >>> shift)];
    long entry = entries[index];
    while (start(entry) + width(entry) <= part) {
      entry = entries[++index];
    }
    in.take(start(entry), width(entry));
    return (int) (entry >> 2 * FIELD_BITS);
  }

  private int cellsOf(int context) {
    return cellsOfContext[context + 1 < cellsOfContext.length ? context + 1 : 0];
  }

  /** It is 0 for a context that has only the fallback. */
  private int firstCell(int context) {
    return cellsOf(context) >>> SHIFT_BITS;
  }

  private int slotOf(long pair) {
    int mask = entryOfPair.length - 1;
    int slot = (int) (pair * 0x9e3779b97f4a7c15L >>> 40) & mask;
    while (entryOfPair[slot] >>> 2 * FIELD_BITS != pair && entryOfPair[slot] != 0) {
      slot = slot + 1 & mask;
    }
    return slot;
  }

  private static List<Distribution> readDistributions(WireReader in) {
    int[] everySymbol = IntStream.range(0, in.varint32()).toArray();
    int[] fallback = Arrays.stream(everySymbol).map(symbol -> in.varint32()).toArray();
    List<Distribution> all = new ArrayList<>();
    all.add(new Distribution(NO_CONTEXT, everySymbol, fallback));
    for (int left = in.varint32(); left > 0; left--) {
      int context = in.varint32();
      int[] symbols = new int[1 + in.varint32()];
      int[] counts = new int[symbols.length];
      symbols[0] = ESCAPE;
      counts[0] = in.varint32();
      for (int i = 1; i < symbols.length; i++) {
        symbols[i] = Math.max(0, symbols[i - 1]) + in.varint32();
        counts[i] = in.varint32();
      }
      all.add(new Distribution(context, symbols, counts));
    }
    return all;
  }

  private static int alphabetOf(List<Distribution> all) {
    return all.get(0).symbols.length;
  }

  /** Each symbol gets one part, and the other parts are dealt by the counts. */
  private void addEntries(Distribution of, int firstEntry) {
    long total = Math.max(1, Arrays.stream(of.counts).asLongStream().sum());
    int size = of.symbols.length;
    long spare = (1 << PART_BITS) - size;
    long seen = 0;
    for (int i = 0, start = 0; i < size; i++) {
      seen += of.counts[i];
      int end = i == size - 1 ? 1 << PART_BITS : i + 1 + (int) (seen * spare / total);
      entries[firstEntry + i] = entry(of.symbols[i], start, end - start);
      if (of.context != NO_CONTEXT && of.symbols[i] != ESCAPE) {
        int pair = of.context << SYMBOL_BITS | of.symbols[i];
        entryOfPair[slotOf(pair)] = entry(pair, start, end - start);
      }
      start = end;
    }
  }

  private void addCells(Distribution of, int firstEntry, int firstCell) {
    int shift = PART_BITS - Integer.numberOfTrailingZeros(of.cellCount());
    for (int cell = 0, index = firstEntry; cell < of.cellCount(); cell++) {
      while (start(entries[index]) + width(entries[index]) <= cell << shift) {
        index++;
      }
      cells[firstCell + cell] = index;
    }
    if (of.context == NO_CONTEXT) {
      Arrays.fill(cellsOfContext, shift);
    } else {
      cellsOfContext[of.context + 1] = firstCell << SHIFT_BITS | shift;
    }
  }

  private static long entry(long key, int start, int width) {
    return (key << FIELD_BITS | start) << FIELD_BITS | width;
  }

  private static int start(long entry) {
    return (int) (entry >>> FIELD_BITS) & FIELD_MASK;
  }

  private static int width(long entry) {
    return (int) entry & FIELD_MASK;
  }

  /** By StrictMath, so that the same sample gives the same codebook on every machine. */
  private static double bits(long entry) {
    return PART_BITS - StrictMath.log(width(entry)) / StrictMath.log(2);
  }
}
