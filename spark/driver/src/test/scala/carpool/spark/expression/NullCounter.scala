package carpool.spark.expression

import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.FunctionIdentifier
import org.apache.spark.sql.catalyst.expressions.{Expression, ExpressionInfo, ScalaUDF}
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.util.MapData
import org.apache.spark.sql.types.IntegerType

/** Gives each session a Scala UDF over arrays, and a function that reads a map as Hive's functions do. */
class NullCounter extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    def add(name: String)(call: Seq[Expression] => Expression) =
      extensions.injectFunction((FunctionIdentifier(name), new ExpressionInfo("", name), call))
    add("nulls_in_array")(ScalaUDF(NullCounter.inArray, IntegerType, _))
    add("nulls_in_map")(StaticInvoke(NullCounter.getClass, IntegerType, "inValues", _))
  }
}

/** It is public because generated code calls it. */
object NullCounter {
  private val inArray = (values: collection.Seq[Any]) => values.count(_ == null)

  def inValues(map: MapData): Int = {
    var count = 0
    map.foreach(IntegerType, IntegerType, (_, value) => if (value == null) count += 1)
    count
  }
}
