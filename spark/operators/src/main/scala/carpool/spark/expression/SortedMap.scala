package carpool.spark.expression

import org.apache.spark.sql.catalyst.expressions.{Expression, MapSort, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.{ArrayBasedMapData, MapData, TypeUtils}
import org.apache.spark.sql.types.MapType

/**
 * A map with its entries in the order of their keys. It stands for the `MapSort` that Spark puts around
 * a map by which rows are grouped, whose generated code turns a null value into 0 or false.
 */
final case class SortedMap(child: Expression) extends UnaryExpression {
  @transient override lazy val dataType: MapType = child.dataType.asInstanceOf[MapType]
  override def nullIntolerant: Boolean = true

  @transient private lazy val byKey = TypeUtils.getInterpretedOrdering(dataType.keyType)

  /** It is public because generated code calls it. */
  def sorted(map: MapData): MapData = {
    val (keys, values) = (map.keyArray().toObjectArray(dataType.keyType), map.valueArray())
    val places = Array.range(0, keys.length).sortBy[Any](keys(_))(byKey)
    ArrayBasedMapData(
      places.map(keys(_)),
      places.map(at => if (values.isNullAt(at)) null else values.get(at, dataType.valueType))
    )
  }

  override protected def nullSafeEval(map: Any): Any = sorted(map.asInstanceOf[MapData])

  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode =
    defineCodeGen(ctx, ev, map => s"${ctx.addReferenceObj("sortedMap", this)}.sorted($map)")

  override protected def withNewChildInternal(newChild: Expression): SortedMap = copy(newChild)
}

object SortedMaps extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    plan.transformAllExpressions { case MapSort(map) => SortedMap(map) }
}
