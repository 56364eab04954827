package carpool.system.sqltests.stock;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ParsedStatement;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.VariantVal;
import scala.Option;

/** A query's columns, and its rows as text, in the order in which they came. */
record Answer(List<String> names, List<String> types, List<String> rows) {
  /** A sum of doubles differs in its last digits with the order of the rows. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(12);

  static Answer of(Dataset<?> query) {
    StructType schema = query.schema();
    return new Answer(
        List.of(schema.fieldNames()),
        Arrays.stream(schema.fields()).map(field -> field.dataType().catalogString()).toList(),
        Arrays.stream(collect(query)).map(row -> text(row, schema)).toList());
  }

  /** Without the conversion to Java's types, which cannot hold every date and interval. */
  static InternalRow[] collect(Dataset<?> query) {
    var execution = query.queryExecution();
    return SQLExecution.withNewExecutionId(
        execution, Option.empty(), () -> execution.executedPlan().executeCollect());
  }

  static boolean isQuery(LogicalPlan parsed) {
    return !(parsed instanceof Command || parsed instanceof ParsedStatement)
        && asJava(parsed.children()).stream().allMatch(Answer::isQuery);
  }

  /**
   * Whether both have the same rows in the same order, apart from the order within each run of
   * ties.
   *
   * @param ties the lengths of those runs
   */
  boolean hasRowsOf(Answer other, List<Integer> ties) {
    return rows.size() == other.rows.size() && sortedWithin(ties).equals(other.sortedWithin(ties));
  }

  private List<String> sortedWithin(List<Integer> ties) {
    var sorted = new ArrayList<>(rows);
    int start = 0;
    for (int length : ties) {
      sorted.subList(start, start + length).sort(null);
      start += length;
    }
    return sorted;
  }

  private static String text(Object value, DataType type) {
    if (value instanceof InternalRow row) {
      StructField[] fields = ((StructType) type).fields();
      return IntStream.range(0, fields.length)
          .mapToObj(
              i ->
                  row.isNullAt(i)
                      ? "null"
                      : text(row.get(i, fields[i].dataType()), fields[i].dataType()))
          .toList()
          .toString();
    } else if (value instanceof ArrayData array) {
      return elements(array, ((ArrayType) type).elementType());
    } else if (value instanceof MapData map) {
      return elements(map.keyArray(), ((MapType) type).keyType())
          + elements(map.valueArray(), ((MapType) type).valueType());
    } else if (value instanceof VariantVal variant) {
      return text(variant.getMetadata(), type) + " " + text(variant.getValue(), type);
    } else if (value instanceof byte[] bytes) {
      return HexFormat.of().formatHex(bytes);
    } else if (value instanceof Double number && Double.isFinite(number) && number != 0) {
      return new BigDecimal(number).round(DOUBLE_DIGITS).stripTrailingZeros().toString();
    }
    return "'" + value + "'";
  }

  private static String elements(ArrayData array, DataType type) {
    return IntStream.range(0, array.numElements())
        .mapToObj(i -> array.isNullAt(i) ? "null" : text(array.get(i, type), type))
        .toList()
        .toString();
  }
}
