package carpool.system.sqltests.stock;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAlias;
import org.apache.spark.sql.catalyst.expressions.InterpretedOrdering;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.types.StructField;
import scala.Option;

/** Finds which of a query's rows its ORDER BY leaves in no particular order. */
final class Ties {
  private Ties() {}

  /**
   * The lengths of the runs of rows with equal sort keys. With no ORDER BY, all rows are one run.
   */
  static List<Integer> of(Dataset<?> query, int rows) {
    Optional<LogicalPlan> plan = sortKeys(query.queryExecution().analyzed());
    if (plan.isEmpty() || rows < 2) {
      return List.of(rows);
    }
    Dataset<?> keys = Dataset.ofRows(query.sparkSession(), plan.get());
    var types = List.of(keys.schema().fields()).stream().map(StructField::dataType).toList();
    var order = InterpretedOrdering.forSchema(asScala(types).toList());
    InternalRow[] sorted = Answer.collect(keys);
    var lengths = new ArrayList<Integer>();
    int start = 0;
    for (int end = 1; end <= sorted.length; end++) {
      if (end == sorted.length || order.compare(sorted[start], sorted[end]) != 0) {
        lengths.add(end - start);
        start = end;
      }
    }
    return sorted.length == rows ? lengths : List.of(rows);
  }

  /** The same query, but giving its sort keys in place of its columns. */
  private static Optional<LogicalPlan> sortKeys(LogicalPlan plan) {
    if (plan instanceof Sort sort && sort.global()) {
      List<NamedExpression> keys =
          asJava(sort.order()).stream()
              .<NamedExpression>map(key -> new UnresolvedAlias(key.child(), Option.empty()))
              .toList();
      return Optional.of(new Project(asScala(keys).toList(), sort));
    } else if (plan instanceof Project project) {
      return sortKeys(project.child());
    } else if (plan instanceof WithCTE with) {
      return sortKeys(with.plan()).map(with::withNewPlan);
    } else if (plan instanceof GlobalLimit
        || plan instanceof LocalLimit
        || plan instanceof Offset) {
      return sortKeys(plan.children().head())
          .map(keys -> plan.withNewChildren(asScala(List.of(keys)).toList()));
    }
    return Optional.empty();
  }
}
