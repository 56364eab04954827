package carpool.spark.columnar.codebook;

import static carpool.spark.columnar.codebook.SymbolTable.SYMBOL_BITS;

import carpool.link.WireWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses the tokens of a column of strings, as FSST does. In each round the tokens that were used,
 * and each two that followed one another, compete by the bytes that they cover.
 */
final class StringTrainer {
  private static final int ROUNDS = 8;
  private static final int MAX_TOKENS = 4096;
  private static final int MAX_TOKEN_LENGTH = 48;
  private static final int MIN_USES = 12;

  /** The rounds look at one row in so many. */
  private static final int ROW_STRIDE = 3;

  /** A token that few inputs use is of their time or place, and of no use to the others. */
  private static final int MIN_INPUTS = 3;

  private static final int INPUT_BITS = 5;
  private static final int SYMBOL_MASK = (1 << SYMBOL_BITS) - 1;

  private interface Visitor {
    /** {@code before} is {@link Tokens#NULL} for a row's leading symbol. */
    void visit(int section, int before, int symbol);
  }

  private StringTrainer() {}

  static TrainedColumn train(ColumnSample sample) {
    Tokens tokens = new Tokens(List.of());
    for (int round = 0; round <= ROUNDS; round++) {
      tokens = improve(tokens, sample, round < ROUNDS);
    }
    IntStream.Builder leading = IntStream.builder();
    SymbolCounts later = new SymbolCounts();
    tokenize(
        tokens,
        sample,
        1,
        (section, before, symbol) -> {
          if (before == Tokens.NULL) {
            leading.add(symbol);
          } else {
            later.add(before, symbol);
          }
        });
    WireWriter written = new WireWriter();
    tokens.write(written);
    later.write(tokens.alphabet(), written);
    return new TrainedColumn(written.toBytes(), tokens.alphabet(), leading.build().toArray());
  }

  private static Tokens improve(Tokens tokens, ColumnSample sample, boolean mayJoin) {
    // A use is the token before, the token and the input. A token alone has NULL before it.
    IntStream.Builder uses = IntStream.builder();
    tokenize(
        tokens,
        sample,
        ROW_STRIDE,
        (section, before, symbol) -> {
          int alone = symbol << INPUT_BITS | sample.inputs()[section] % (1 << INPUT_BITS);
          uses.add(alone);
          if (mayJoin && before != Tokens.NULL) {
            uses.add(before << SYMBOL_BITS + INPUT_BITS | alone);
          }
        });
    int[] sorted = uses.build().sorted().toArray();
    Map<String, Integer> usesBySpelling = new HashMap<>();
    for (int from = 0, to = 0; from < sorted.length; from = to) {
      int pair = sorted[from] >>> INPUT_BITS;
      int inputs = 0;
      for (; to < sorted.length && sorted[to] >>> INPUT_BITS == pair; to++) {
        inputs += to == from || sorted[to] != sorted[to - 1] ? 1 : 0;
      }
      if (to - from >= MIN_USES && inputs >= MIN_INPUTS) {
        String spelling =
            tokens.spelling(pair >>> SYMBOL_BITS) + tokens.spelling(pair & SYMBOL_MASK);
        usesBySpelling.merge(spelling, to - from, Integer::sum);
      }
    }
    Comparator<String> byCover =
        Comparator.comparingLong(token -> (long) usesBySpelling.get(token) * token.length());
    return new Tokens(
        usesBySpelling.keySet().stream()
            .filter(token -> token.length() > 1 && token.length() <= MAX_TOKEN_LENGTH)
            .sorted(byCover.reversed().thenComparing(Comparator.naturalOrder()))
            .limit(MAX_TOKENS)
            .sorted()
            .toList());
  }

  private static void tokenize(Tokens tokens, ColumnSample sample, int stride, Visitor visitor) {
    for (int index = 0; index < sample.sections().size(); index++) {
      ColumnValues section = sample.sections().get(index);
      for (int row = index % stride; row < section.count; row += stride) {
        int at = section.start(row);
        int end = section.end(row);
        int symbol = section.nulls[row] != 0 ? Tokens.NULL : tokens.match(section.text, at, end);
        visitor.visit(index, Tokens.NULL, symbol);
        while (!tokens.ends(symbol)) {
          int before = symbol;
          at += tokens.bytes(before).length;
          symbol = tokens.match(section.text, at, end);
          visitor.visit(index, before, symbol);
        }
      }
    }
  }
}
