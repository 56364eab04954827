package carpool.spark.expression

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.NormalizeNaNAndZero
import org.apache.spark.sql.types._

/**
 * The one list of expressions that may leave their Spark operator. Each has a value for every row, is
 * deterministic, has generated code, and reads no setting as it runs. So nobody can tell on which rows,
 * how often or in which order it was evaluated.
 *
 * Any other expression depends on its operator, which decides what rows it is spared and what class
 * of values it is given. It stays there, or is moved as an [[Unshared]].
 */
object Total {

  def apply(expression: Expression): Boolean = !expression.exists(!isListed(_))

  /** Whether this node is listed, whatever its children are. */
  def isListed(node: Expression): Boolean = node match {
    // Its elements may be dates that become timestamps.
    case cast: Cast if isNested(cast.dataType) => false
    case _: BoundReference | _: StringPredicate | _: Length | _: Substring | _: IsNaN => true
    case _: Year | _: Quarter | _: Month | _: DayOfMonth | _: DayOfWeek => true
    // A distant date overflows a timestamp, although Spark counts that cast as a widening.
    case Cast(_, TimestampType | TimestampNTZType, _, _) => false
    case cast: Cast => Cast.canUpCast(cast.child.dataType, cast.dataType)
    case _: Attribute | _: Literal | _: Alias | _: GetStructField => true
    case _: BinaryComparison | _: In | _: InSet | _: IsNull | _: IsNotNull => true
    case _: And | _: Or | _: Not | _: If | _: CaseWhen | _: Coalesce => true
    case _: Least | _: Greatest | _: KnownFloatingPointNormalized | _: NormalizeNaNAndZero => true
    case _ => false
  }

  def isNested(dataType: DataType): Boolean = dataType match {
    case _: ArrayType | _: MapType | _: StructType => true
    case user: UserDefinedType[_] => isNested(user.sqlType)
    case _ => false
  }
}
