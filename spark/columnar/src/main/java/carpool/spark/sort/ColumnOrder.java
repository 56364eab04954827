package carpool.spark.sort;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BaseOrdering;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Descending$;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NullsFirst$;
import org.apache.spark.sql.catalyst.expressions.NullsLast$;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Spark's order on the rows of {@link Page}s. Numbers, decimals and binary strings are sorted by
 * their bits. Spark's generated ordering compares the others: collated strings and nested types.
 * Not thread-safe.
 */
public final class ColumnOrder {
  private static final int ROW_MASK = Page.MAX_ROWS - 1;

  private final StructType schema;
  private final List<SortKey> keys;
  private final boolean hasOnlyIntegers;
  private final PageRow left;
  private final PageRow right;

  /** Most sorts never compare two rows, and need not generate the code for it. */
  private final Map<List<SortKey>, BaseOrdering> orderings = new HashMap<>();

  private BaseOrdering byAllKeys;
  private long[][] reused = new long[2][0];

  public ColumnOrder(StructType schema, List<SortKey> keys) {
    this.schema = schema;
    this.keys = List.copyOf(keys);
    hasOnlyIntegers = keys.stream().allMatch(key -> kindOf(key) == ColumnKind.INTEGER);
    left = new PageRow(schema);
    right = new PageRow(schema);
  }

  private ColumnKind kindOf(SortKey key) {
    return ColumnKind.of(schema.apply(key.ordinal()).dataType());
  }

  public StructType schema() {
    return schema;
  }

  /** The order by the first few keys. */
  public ColumnOrder prefix(int keyCount) {
    return new ColumnOrder(schema, keys.subList(0, keyCount));
  }

  /**
   * The first row of a sorted page, from {@code from} on, that comes after {@code bound}'s row
   * {@code boundRow}; or the page's size if none does.
   *
   * @param tiesComeAfter whether a row with the bound's keys counts as coming after it
   */
  int firstAfter(Page page, int from, Page bound, int boundRow, boolean tiesComeAfter) {
    int low = from;
    int high = page.size;
    while (low < high) {
      int middle = low + high >>> 1;
      int sign = compare(page, middle, bound, boundRow);
      if (sign > 0 || sign == 0 && tiesComeAfter) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  int compare(Page page, int row, Page otherPage, int otherRow) {
    if (hasOnlyIntegers) {
      return compareIntegers(page, row, otherPage, otherRow);
    }
    if (byAllKeys == null) {
      byAllKeys = ordering(keys);
    }
    return byAllKeys.compare(left.at(page, row), right.at(otherPage, otherRow));
  }

  private int compareIntegers(Page page, int row, Page otherPage, int otherRow) {
    left.at(page, row);
    right.at(otherPage, otherRow);
    for (SortKey key : keys) {
      boolean isNull = left.isNullAt(key.ordinal());
      if (isNull != right.isNullAt(key.ordinal())) {
        return isNull == key.nullsFirst() ? -1 : 1;
      }
      int sign = Long.compare(left.getLong(key.ordinal()), right.getLong(key.ordinal()));
      if (sign != 0) {
        return key.ascending() ? sign : -sign;
      }
    }
    return 0;
  }

  /** The numbers of the rows in sorted order. All pages but the last are full, and share texts. */
  int[] sort(Page[] pages, int size) {
    RadixSort sort = newSort(size);
    for (int i = 0; i < keys.size() && sort.hasTies(); i++) {
      sortBy(keys.get(i), pages, sort);
    }
    return sort.order();
  }

  private RadixSort newSort(int size) {
    if (size > RadixSort.MAX_REUSED_ROWS) {
      return new RadixSort(size);
    }
    if (reused[0].length < size) {
      reused = new long[2][size + size / 4];
    }
    return new RadixSort(size, reused[0], reused[1]);
  }

  private void sortBy(SortKey key, Page[] pages, RadixSort sort) {
    int column = key.ordinal();
    byte[][] nulls = Arrays.stream(pages).map(page -> page.nulls[column]).toArray(byte[][]::new);
    if (Arrays.stream(nulls).anyMatch(flags -> flags != null)) {
      sort.by(nullFlags(nulls, key.nullsFirst() ? -1 : 0));
    }
    // From here on nulls tie only with each other, and their values are all 0.
    long[][] values = Arrays.stream(pages).map(page -> page.values[column]).toArray(long[][]::new);
    Text text = pages[0].texts[column];
    long flip = key.ascending() ? 0 : -1;
    switch (kindOf(key)) {
      case INTEGER -> sort.by(integers(values, flip));
      case FLOAT -> sort.by(floatingPoint(values, true, flip));
      case DOUBLE -> sort.by(floatingPoint(values, false, flip));
      case BYTES -> sort.by(StringKey.ofPages(values, text, key.ascending()));
      case WIDE_DECIMAL -> {
        sort.by(halfOfDecimals(values, text, Long.BYTES, flip));
        sort.by(halfOfDecimals(values, text, 0, flip ^ Long.MIN_VALUE));
      }
      case OPAQUE -> {
        BaseOrdering ordering = ordering(List.of(key));
        sort.byComparing(
            (a, b) ->
                ordering.compare(
                    left.at(pages[a >>> Page.ROW_BITS], a & ROW_MASK),
                    right.at(pages[b >>> Page.ROW_BITS], b & ROW_MASK)));
      }
    }
  }

  private static RadixSort.NumberKey nullFlags(byte[][] nulls, long flip) {
    return (rows, from, to, keys) -> {
      for (int i = from; i < to; i++) {
        byte[] flags = nulls[rows[i] >>> Page.ROW_BITS];
        keys[i] = (flags == null ? 0 : flags[rows[i] & ROW_MASK]) ^ flip;
      }
    };
  }

  private static RadixSort.NumberKey integers(long[][] values, long flip) {
    return (rows, from, to, keys) -> {
      for (int i = from; i < to; i++) {
        keys[i] = values[rows[i] >>> Page.ROW_BITS][rows[i] & ROW_MASK] ^ flip;
      }
    };
  }

  /** As in Spark, the two zeros tie, and so do all NaNs, above infinity. */
  private static RadixSort.NumberKey floatingPoint(long[][] values, boolean isFloat, long flip) {
    return (rows, from, to, keys) -> {
      for (int i = from; i < to; i++) {
        long stored = values[rows[i] >>> Page.ROW_BITS][rows[i] & ROW_MASK];
        long bits =
            Double.doubleToLongBits(
                isFloat ? Float.intBitsToFloat((int) stored) : Double.longBitsToDouble(stored));
        keys[i] = (bits >= 0 ? bits : -(bits & Long.MAX_VALUE)) ^ flip;
      }
    };
  }

  /** The eight bytes of each unscaled value that lie above its {@code lowBytes} lowest. */
  private static RadixSort.NumberKey halfOfDecimals(
      long[][] spans, Text text, int lowBytes, long flip) {
    return (rows, from, to, keys) -> {
      for (int i = from; i < to; i++) {
        long span = spans[rows[i] >>> Page.ROW_BITS][rows[i] & ROW_MASK];
        byte[] slab = text.slab(span);
        int start = text.offset(span);
        long half = (int) span == 0 ? 0 : slab[start] >> Byte.SIZE;
        for (int at = start; at < start + (int) span - lowBytes; at++) {
          half = half << Byte.SIZE | slab[at] & 0xff;
        }
        keys[i] = half ^ flip;
      }
    };
  }

  private BaseOrdering ordering(List<SortKey> wanted) {
    return orderings.computeIfAbsent(
        wanted,
        keys ->
            RowOrdering.create(
                seq(keys.stream().map(this::sortOrder).toList()), seq(List.<Attribute>of())));
  }

  private SortOrder sortOrder(SortKey key) {
    return new SortOrder(
        new BoundReference(key.ordinal(), schema.apply(key.ordinal()).dataType(), true),
        key.ascending() ? Ascending$.MODULE$ : Descending$.MODULE$,
        key.nullsFirst() ? NullsFirst$.MODULE$ : NullsLast$.MODULE$,
        seq(List.<Expression>of()));
  }

  private static <T> Seq<T> seq(List<T> list) {
    return CollectionConverters.asScala(list).toList();
  }
}
