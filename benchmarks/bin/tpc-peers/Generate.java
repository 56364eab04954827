import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import io.trino.tpch.TpchTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.Function;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;

/** `h|ds SCALE`: writes a benchmark's tables into data/, as Parquet. */
public class Generate {
  private static final int PARTS = 8;

  /** The generator's names that differ from the queries'. */
  private static final Map<String, String> NAMES = Map.of("c_last_review_date_sk", "c_last_review_date");

  record Field(String name, String type) {}

  public static void main(String[] args) throws Exception {
    double scale = Double.parseDouble(args[1]);
    try (SparkSession spark = SparkSession.builder().getOrCreate()) {
      if (args[0].equals("h")) {
        TpchTable.getTables().forEach(table -> tpch(spark, table.getTableName(), scale));
      } else {
        Arrays.stream(Table.values()).filter(table -> !table.getName().matches("dbgen_.*|s_.*"))
            .forEach(table -> tpcds(spark, table, scale));
      }
    }
  }

  static void tpch(SparkSession spark, String name, double scale) {
    List<Field> fields = TpchTable.getTable(name).getColumns().stream()
        .map(column -> new Field(column.getColumnName(), switch (column.getType().getBase()) {
          case IDENTIFIER -> "BIGINT";
          case INTEGER -> "INT";
          case DATE -> "DATE";
          case DOUBLE -> "DECIMAL(15, 2)";
          case VARCHAR -> "STRING";
        })).toList();
    write(spark, name, fields, part ->
        StreamSupport.stream(TpchTable.getTable(name).createGenerator(scale, part, PARTS).spliterator(), false)
            .map(row -> List.of(row.toLine().split("\\|"))));
  }

  static void tpcds(SparkSession spark, Table table, double scale) {
    List<Field> fields = Arrays.stream(table.getColumns())
        .map(column -> new Field(NAMES.getOrDefault(column.getName(), column.getName()), type(column.getType()))).toList();
    write(spark, table.getName(), fields, part -> {
      Session session = Session.getDefaultSession().withScale(scale).withTable(table).withParallelism(PARTS).withChunkNumber(part);
      return StreamSupport.stream(Results.constructResults(table, session).spliterator(), false).map(rows -> rows.get(0));
    });
  }

  static String type(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER, INTEGER -> "INT";
      case DATE -> "DATE";
      case DECIMAL -> "DECIMAL(%d, %d)".formatted(type.getPrecision().get(), type.getScale().get());
      case CHAR, VARCHAR, TIME -> "STRING";
    };
  }

  static void write(SparkSession spark, String name, List<Field> fields, Function<Integer, Stream<List<String>>> rowsOfPart) {
    StructType strings = new StructType();
    for (Field field : fields) strings = strings.add(field.name, "STRING");
    var rows = JavaSparkContext.fromSparkContext(spark.sparkContext())
        .parallelize(IntStream.rangeClosed(1, PARTS).boxed().toList(), PARTS)
        .flatMap(part -> rowsOfPart.call(part).map(values -> RowFactory.create(values.toArray())).iterator());
    spark.createDataFrame(rows, strings)
        .selectExpr(fields.stream().map(field -> "CAST(%s AS %s) AS %1$s".formatted(field.name, field.type)).toArray(String[]::new))
        .write().mode("overwrite").parquet("data/" + name);
  }
}
