package carpool.spark.aggregate

import scala.util.Try

import carpool.spark.expression.Unshared
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{
  AggregateExpression,
  DeclarativeAggregate
}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, Partitioning}
import org.apache.spark.sql.catalyst.util.toPrettySQL
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, ShuffleExchangeExec}

/**
 * A partial aggregate of the copies that an `Expand` makes of each row, done the other way round. The
 * rows are aggregated by the <em>combination</em> of all values that any copy has as a key, and those
 * fewer rows are then copied. Merging them gives what merging the partial aggregate's rows gives, if
 * its functions ignore order.
 *
 * @param groups the keys that are the same in every copy, by which the rows are shuffled
 */
final class CombinedCopies private (
    partial: HashAggregateExec,
    expand: ExpandExec,
    groups: Seq[Expression]
) {
  private val keys = partial.groupingExpressions.map(_.toAttribute)

  private def valuesOf(column: Expression): Seq[Expression] =
    expand.projections.map(_(expand.output.indexWhere(_.semanticEquals(column))))

  /** The groups come first, so that a map's rows are sorted by them. */
  private val sources: Seq[Alias] = (groups ++ keys)
    .flatMap(valuesOf)
    .filterNot(_.foldable)
    .distinctBy(_.canonicalized)
    .map(value => Alias(value, toPrettySQL(value))())

  private val others =
    sources.filterNot(it => groups.exists(valuesOf(_).head.semanticEquals(it.child)))

  /** How many values a combination has besides the groups. */
  def valueCount: Int = others.size

  private def sourceOf(value: Expression): Expression =
    sources.find(_.child.semanticEquals(value)).fold(value)(_.toAttribute)

  private val inputs = partial.aggregateExpressions.flatMap(_.references).distinct

  private def isBlank(column: Expression, copy: Int) = CombinedCopies.isNull(valuesOf(column)(copy))

  /** Whether the copy has all the function's columns. */
  private def feeds(copy: Int, call: AggregateExpression) =
    !call.references.exists(isBlank(_, copy))

  /** Whether the copy leaves the function's buffers as they began. These functions skip nulls. */
  private def skips(copy: Int, call: AggregateExpression) = {
    def rejects(filter: Expression) = filter.references.forall(isBlank(_, copy)) &&
      filter.transform { case column: Attribute => Literal(null, column.dataType) }.eval() != true
    call.aggregateFunction.children.collect { case it: Attribute => it }.exists(isBlank(_, copy)) ||
    call.filter.exists(filter => Try(rejects(filter)).getOrElse(false))
  }

  private def inputOf(column: Attribute) =
    valuesOf(column).filterNot(CombinedCopies.isNull).distinctBy(_.canonicalized)

  private def isPossible: Boolean =
    partial.groupingExpressions.forall(_.isInstanceOf[Attribute]) &&
      groups.forall(valuesOf(_).distinct match {
        case Seq(value) => !value.foldable
        case _ => false
      }) &&
      inputs.forall(column => inputOf(column).size == 1) &&
      partial.aggregateExpressions.forall { call =>
        call.aggregateFunction.isInstanceOf[DeclarativeAggregate] &&
        expand.projections.indices.forall(copy => feeds(copy, call) || skips(copy, call))
      }

  /** Rows with the partial aggregate's columns, partitioned by the groups. */
  def shuffled(partitions: Int): SparkPlan = {
    val arguments = inputs.map(column => Alias(inputOf(column).head, column.name)(column.exprId))
    val (combination, buffers) = (sources.map(_.toAttribute), partial.output.drop(keys.size))
    val combinations = partial.copy(
      groupingExpressions = combination,
      resultExpressions = combination ++ buffers,
      child = ProjectExec(Unshared.columns(sources ++ arguments), expand.child)
    )
    val byGroup = HashPartitioning(groups.map(key => sourceOf(valuesOf(key).head)), partitions)
    val copies = expand.projections.indices.map { copy =>
      val states = partial.aggregateExpressions.flatMap { call =>
        val initial = call.aggregateFunction.asInstanceOf[DeclarativeAggregate].initialValues
        initial.map(Option.unless(feeds(copy, call))(_))
      }
      keys.map(key => sourceOf(valuesOf(key)(copy))) ++ states.lazyZip(buffers).map(_.getOrElse(_))
    }
    val exchange = ShuffleExchangeExec(byGroup, combinations, ENSURE_REQUIREMENTS)
    PartitionedExec(groups, partitions, ExpandExec(copies, partial.output, exchange))
  }

  /**
   * For a sample: each row's combination and the keys of its copies, with a test that tells which a
   * row is. The groups keep their columns.
   */
  def combinationsAndCopies(rows: SparkPlan): (SparkPlan, Expression) = {
    val copy = AttributeReference("copy", Literal(0).dataType, nullable = false)()
    val whole = groups.map(valuesOf(_).head) ++ others.map(_.child) :+ Literal(-1)
    val copies = expand.projections.indices.map { number =>
      val values = others.map { source =>
        val isKey = keys.exists(key => valuesOf(key)(number).semanticEquals(source.child))
        if (isKey) source.child else Literal(null, source.dataType)
      }
      whole.take(groups.size) ++ values :+ Literal(number)
    }
    val columns = groups.flatMap(_.references) ++ others.map(_.toAttribute.withNullability(true))
    ExpandExec((whole +: copies).map(Unshared.values), columns :+ copy, rows) -> LessThan(
      copy,
      Literal(0)
    )
  }
}

object CombinedCopies {
  def of(
      partial: HashAggregateExec,
      expand: ExpandExec,
      groups: Seq[Expression]
  ): Option[CombinedCopies] =
    Some(new CombinedCopies(partial, expand, groups)).filter(_.isPossible)

  private def isNull(value: Expression) = PartialFunction.cond(value) { case Literal(null, _) =>
    true
  }
}

/** Passes rows on, and says that they are still partitioned by keys of which Spark has lost track. */
case class PartitionedExec(keys: Seq[Expression], partitions: Int, child: SparkPlan)
    extends UnaryExecNode
    with CodegenSupport {
  override def output: Seq[Attribute] = child.output
  override def outputPartitioning: Partitioning = HashPartitioning(keys, partitions)

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override def inputRDDs(): Seq[RDD[InternalRow]] = child.asInstanceOf[CodegenSupport].inputRDDs()

  override protected def doProduce(ctx: CodegenContext): String =
    child.asInstanceOf[CodegenSupport].produce(ctx, this)

  override def doConsume(ctx: CodegenContext, input: Seq[ExprCode], row: ExprCode): String =
    consume(ctx, input)

  override protected def withNewChildInternal(newChild: SparkPlan): PartitionedExec =
    copy(child = newChild)
}
