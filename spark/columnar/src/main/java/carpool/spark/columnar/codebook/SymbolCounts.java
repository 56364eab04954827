package carpool.spark.columnar.codebook;

import static carpool.spark.columnar.codebook.SymbolTable.NO_CONTEXT;
import static carpool.spark.columnar.codebook.SymbolTable.SYMBOL_BITS;

import carpool.link.WireWriter;
import java.util.Arrays;

/** Counts symbols in their contexts, and writes what {@link SymbolTable} reads. */
final class SymbolCounts {
  /** A symbol that a context had less often than this is left to the fallback distribution. */
  private static final int MIN_COUNT = 4;

  private static final int SYMBOL_MASK = (1 << SYMBOL_BITS) - 1;

  private int[] pairs = new int[1024];
  private int size;

  void add(int context, int symbol) {
    if (size == pairs.length) {
      pairs = Arrays.copyOf(pairs, 2 * size);
    }
    pairs[size++] = context << SYMBOL_BITS | symbol;
  }

  /** What all of another sample's symbols would take, by these counts. */
  double bitsOf(SymbolCounts other, int alphabet) {
    SymbolTable table = SymbolTable.of(write(alphabet, new WireWriter()));
    Arrays.sort(other.pairs, 0, other.size);
    double bits = 0;
    for (int from = 0, to; from < other.size; from = to) {
      int pair = other.pairs[from];
      to = other.endOfRun(from);
      bits += (to - from) * table.bits(pair >> SYMBOL_BITS, pair & SYMBOL_MASK);
    }
    return bits;
  }

  WireWriter write(int alphabet, WireWriter out) {
    Arrays.sort(pairs, 0, size);
    int[] fallback = new int[alphabet];
    WireWriter contexts = new WireWriter();
    int contextCount = 0;
    for (int from = 0, to = 0; from < size; from = to) {
      int context = pairs[from] >> SYMBOL_BITS;
      WireWriter kept = new WireWriter();
      int keptCount = 0;
      int escapes = 0;
      for (int previous = 0; to < size && pairs[to] >> SYMBOL_BITS == context; ) {
        int symbol = pairs[to] & SYMBOL_MASK;
        int count = endOfRun(to) - to;
        to += count;
        if (context == NO_CONTEXT || count < MIN_COUNT) {
          fallback[symbol] += count;
          escapes += count;
        } else {
          // One use is given up, as in absolute discounting, for the symbols that were never seen.
          kept.varint(symbol - previous).varint(count - 1);
          fallback[symbol]++;
          previous = symbol;
          keptCount++;
        }
      }
      if (keptCount > 0) {
        contexts.varint(context).varint(keptCount).varint(1 + escapes + keptCount / 4);
        contexts.raw(kept.toBytes(), 0, kept.size());
        contextCount++;
      }
    }
    out.varint(alphabet);
    Arrays.stream(fallback).forEach(out::varint);
    return out.varint(contextCount).raw(contexts.toBytes(), 0, contexts.size());
  }

  private int endOfRun(int from) {
    int to = from;
    while (to < size && pairs[to] == pairs[from]) {
      to++;
    }
    return to;
  }
}
