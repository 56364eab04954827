package carpool.spark.sort;

import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;

/**
 * An order on rows, told twice: by a comparator, which defines it, and by as many of its leading
 * keys as can be sorted without one. Not thread-safe.
 *
 * @param keyRow gives the row in which {@code keys} are found; it may reuse its result
 * @param complete whether {@code keys} are all the keys
 */
public record RowOrder(
    StructType schema,
    Comparator<InternalRow> comparator,
    UnaryOperator<UnsafeRow> keyRow,
    List<SortKey> keys,
    boolean complete) {
  int fields() {
    return schema.size();
  }
}
