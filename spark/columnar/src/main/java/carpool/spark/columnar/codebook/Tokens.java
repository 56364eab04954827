package carpool.spark.columnar.codebook;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Turns strings into symbols as FSST does (Boncz, Neumann and Leis, 2020): by the longest token
 * that matches, again and again. A token may also end its string, so a common string is one symbol.
 * Every single byte is a token, and so is the end alone. Immutable.
 */
final class Tokens {
  static final int NULL = 0;

  /** A token is spelled with a character for each byte, and then this one if it ends its string. */
  static final char END = 256;

  private static final int FIRST_LEARNED = END + 2;

  // The trie is one array. A node is these fields, its children by byte, and then its label: the
  // bytes that all the tokens under it have next.
  private static final int INNER_TOKEN = 0;
  private static final int LAST_TOKEN = 1;
  private static final int MIN_BYTE = 2;
  private static final int CHILDREN = 3;
  private static final int LABEL_LENGTH = 4;
  private static final int FIELDS = 5;

  private final List<String> spellings = new ArrayList<>();
  private final byte[][] bytes;
  private final boolean[] ends;
  private int[] trie = new int[1024];
  private int trieSize;

  /**
   * @param learned the spellings of distinct tokens of two characters or more
   */
  Tokens(List<String> learned) {
    spellings.add("");
    for (char single = 0; single <= END; single++) {
      spellings.add(String.valueOf(single));
    }
    spellings.addAll(learned);
    bytes = new byte[alphabet()][0];
    ends = new boolean[alphabet()];
    for (int symbol = NULL + 1; symbol < alphabet(); symbol++) {
      String spelling = spellings.get(symbol);
      int last = spelling.length() - 1;
      ends[symbol] = spelling.charAt(last) == END;
      bytes[symbol] = (ends[symbol] ? spelling.substring(0, last) : spelling).getBytes(ISO_8859_1);
    }
    ends[NULL] = true;
    addNode(
        IntStream.range(NULL + 1, alphabet())
            .boxed()
            .sorted((a, b) -> Arrays.compare(bytes[a], bytes[b]))
            .toList(),
        0);
  }

  static Tokens read(WireReader in) {
    return new Tokens(
        in.list(each -> new String(each.bytes(), ISO_8859_1) + (each.bool() ? END : "")));
  }

  void write(WireWriter out) {
    List<Integer> learned = IntStream.range(FIRST_LEARNED, alphabet()).boxed().toList();
    out.list(learned, (each, symbol) -> each.bytes(bytes[symbol]).bool(ends[symbol]));
  }

  int alphabet() {
    return spellings.size();
  }

  String spelling(int symbol) {
    return spellings.get(symbol);
  }

  byte[] bytes(int symbol) {
    return bytes[symbol];
  }

  /** Whether nothing follows the symbol in its row. */
  boolean ends(int symbol) {
    return ends[symbol];
  }

  /** The longest token at {@code at}, in a string that ends at {@code end}. */
  int match(byte[] text, int at, int end) {
    int[] trie = this.trie;
    int best = NULL;
    int node = 0;
    do {
      int length = trie[node + LABEL_LENGTH];
      if (length > end - at) {
        return best;
      }
      for (int i = 0, label = node + FIELDS + trie[node + CHILDREN]; i < length; i++) {
        if (trie[label + i] != text[at + i]) {
          return best;
        }
      }
      at += length;
      best = trie[node + INNER_TOKEN] != NULL ? trie[node + INNER_TOKEN] : best;
      if (at == end) {
        return trie[node + LAST_TOKEN] != NULL ? trie[node + LAST_TOKEN] : best;
      }
      int child = text[at++] - trie[node + MIN_BYTE];
      node = child >= 0 && child < trie[node + CHILDREN] ? trie[node + FIELDS + child] : 0;
    } while (node != 0);
    return best;
  }

  /** Adds a node for tokens that agree on their first {@code depth} bytes, and returns it. */
  private int addNode(List<Integer> sorted, int depth) {
    byte[] low = bytes[sorted.get(0)];
    byte[] high = bytes[sorted.get(sorted.size() - 1)];
    int shared = Arrays.equals(low, high) ? low.length : Arrays.mismatch(low, high);
    int from = 0;
    while (from < sorted.size() && bytes[sorted.get(from)].length == shared) {
      from++;
    }
    int minByte = from < sorted.size() ? bytes[sorted.get(from)][shared] : 0;
    int children = from < sorted.size() ? high[shared] - minByte + 1 : 0;
    int node = trieSize;
    trieSize += FIELDS + children + shared - depth;
    if (trieSize > trie.length) {
      trie = Arrays.copyOf(trie, 2 * trieSize);
    }
    trie[node + MIN_BYTE] = minByte;
    trie[node + CHILDREN] = children;
    trie[node + LABEL_LENGTH] = shared - depth;
    for (int i = depth; i < shared; i++) {
      trie[node + FIELDS + children + i - depth] = low[i];
    }
    for (int symbol : sorted.subList(0, from)) {
      trie[node + (ends[symbol] ? LAST_TOKEN : INNER_TOKEN)] = symbol;
    }
    for (int to = from; from < sorted.size(); from = to) {
      byte next = bytes[sorted.get(from)][shared];
      while (to < sorted.size() && bytes[sorted.get(to)][shared] == next) {
        to++;
      }
      int child = addNode(sorted.subList(from, to), shared + 1);
      trie[node + FIELDS + next - minByte] = child;
    }
    return node;
  }
}
