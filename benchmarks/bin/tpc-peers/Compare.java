import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.logical.*;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * `OUTPUTS JOB.sql...`: compares each output with stock Spark's rows, types and order.
 *
 * <p>Rows that tie in ORDER BY may come in any order, and LIMIT may keep any of them. So where the rows differ, Spark is asked again,
 * for its sort keys too and without the limit, and each row of ours must be one of those with the key that belongs at its place.
 */
public class Compare {
  private static final int MOST_TIES = 200_000;
  private static final double ROUNDING = 1e-9;

  public static void main(String[] args) throws Exception {
    SparkSession spark = SparkSession.builder().getOrCreate();
    for (File table : new File("data").listFiles()) spark.read().parquet(table.getPath()).createTempView(table.getName());
    ExecutorService threads = Executors.newFixedThreadPool(4);
    List<Future<String>> verdicts = Arrays.stream(args).skip(1).map(job -> threads.submit(() -> {
      String name = Path.of(job).getFileName().toString().replace(".sql", "");
      try {
        return name + ": " + verdict(spark, spark.sql(Files.readString(Path.of(job))), new File(args[0], name));
      } catch (Exception e) {
        return name + ": wrong, " + e.toString().lines().findFirst().get();
      }
    })).toList();
    threads.shutdown();
    for (Future<String> verdict : verdicts) System.out.println(verdict.get());
    spark.stop();
  }

  static String verdict(SparkSession spark, Dataset<Row> query, File output) {
    List<Row> ours = new ArrayList<>();
    for (File part : Arrays.stream(output.listFiles((dir, name) -> name.endsWith(".parquet"))).sorted().toList()) {
      Dataset<Row> rows = spark.read().parquet(part.getPath());
      if (!types(rows.schema()).equals(types(query.schema()))) return "wrong, in its types";
      ours.addAll(rows.collectAsList());
    }
    List<Row> stock = query.collectAsList();
    int width = query.schema().size();
    if (ours.size() != stock.size()) return "wrong, with %d rows for %d".formatted(ours.size(), stock.size());
    if (IntStream.range(0, ours.size()).allMatch(i -> same(ours.get(i), stock.get(i), 0, width))) {
      return ours.isEmpty() ? "empty" : "equal";
    }
    List<Row> keyed = Dataset.ofRows(spark, withKeys(query.queryExecution().analyzed())).limit(ours.size() + MOST_TIES).collectAsList();
    for (int at = 0; at < ours.size(); ) {
      List<Row> ties = new ArrayList<>();
      Row first = keyed.get(at);
      for (int i = at; i < keyed.size() && same(first, keyed.get(i), width, first.size()); i++) ties.add(keyed.get(i));
      for (; at < ours.size() && !ties.isEmpty(); at++) {
        Row row = ours.get(at);
        int match = IntStream.range(0, ties.size()).filter(i -> same(row, ties.get(i), 0, width)).findFirst().orElse(-1);
        if (match < 0) return "wrong, at row %d: %s for %s".formatted(at, row, stock.get(at));
        ties.remove(match);
      }
    }
    return "equal but for ties";
  }

  /** The query without its limit, and with its sort keys as further columns. */
  static LogicalPlan withKeys(LogicalPlan plan) {
    if (plan instanceof WithCTE with) return with.withNewPlan(withKeys(with.plan()));
    if (plan instanceof GlobalLimit || plan instanceof LocalLimit) return withKeys(plan.children().head());
    LogicalPlan below = plan instanceof Project project ? project.child() : plan;
    if (!(below instanceof Sort sort)) return plan;
    List<NamedExpression> columns = new ArrayList<>(plan instanceof Project project ? asJava(project.projectList()) : asJava(plan.output()));
    for (SortOrder key : asJava(sort.order())) columns.add(named(key.child()));
    return new Project(asScala(columns).toSeq(), sort);
  }

  static Alias named(Expression key) {
    return new Alias(key, "key", NamedExpression.newExprId(), asScala(List.<String>of()).toSeq(), Option.empty(), asScala(List.<String>of()).toSeq());
  }

  static List<String> types(StructType schema) {
    return Arrays.stream(schema.fields()).map(field -> field.dataType().sql()).toList();
  }

  static boolean same(Row one, Row other, int from, int to) {
    return IntStream.range(from, to).allMatch(i -> Objects.equals(one.get(i), other.get(i))
        || one.get(i) instanceof Double a && other.get(i) instanceof Double b && Math.abs(a - b) <= ROUNDING * Math.abs(b));
  }
}
