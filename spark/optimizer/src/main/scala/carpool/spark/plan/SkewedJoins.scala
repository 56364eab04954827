package carpool.spark.plan

import carpool.spark.expression.Total
import carpool.spark.task.{HotKeysExec, KeySampleExec, NumberedExec}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, SinglePartition}
import org.apache.spark.sql.execution
import org.apache.spark.sql.execution.{ScalarSubquery => _, _}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.joins._
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._

/**
 * Plans the hint `SKEW` as revision 0 did, so that the recorded plans of releases up to 0.3.0 still
 * give their bytes. No job on a pool uses it: see [[carpool.spark.adaptive.SplitJoins]].
 *
 * It spreads a join's hot keys over many partitions. One side's rows with such a key are dealt to
 * several lanes in turn, the other side's are repeated in each, and the lane becomes one more key.
 * Which keys are hot is the result of a stage like any other, so it depends on the tables' rows
 * alone and P1 holds. See journal/skew.md.
 *
 * @param isShared tells the operators whose rows must be the same for several readers. Their joins
 *   are left whole, since a reader in a subquery is planned separately and would not have the split.
 */
private[plan] final class SkewedJoins(partitions: Int, isShared: SparkPlan => Boolean) {
  import SkewedJoins._

  private val lanes = math.min(partitions, MaxLanes)

  /** The plan must not have its exchanges yet: a split join is no longer partitioned by its keys. */
  def split(plan: SparkPlan): SparkPlan = plan match {
    case _ if isShared(plan) => plan
    case join: SortMergeJoinExec =>
      splitJoin(join)((l, r) => join.copy(l.keys, r.keys, left = l.rows, right = r.rows))
    case join: ShuffledHashJoinExec =>
      splitJoin(join)((l, r) => join.copy(l.keys, r.keys, left = l.rows, right = r.rows))
    case _ => plan.mapChildren(split)
  }

  /** A side whose unmatched rows are kept can't be repeated: each lane would keep them. */
  private def splitJoin(join: BaseJoinExec)(rejoin: (Side, Side) => SparkPlan): SparkPlan = {
    val (left, right) = (Side(join.left, join.leftKeys), Side(join.right, join.rightKeys))
    def dealLeft = rejoin(dealt(left), repeated(right, left))
    def dealRight = rejoin(repeated(left, right), dealt(right))
    val joined = join.joinType match {
      case LeftOuter | LeftExistence(_) => dealLeft
      case RightOuter => dealRight
      case _: InnerLike => if (left.tableBytes >= right.tableBytes) dealLeft else dealRight
      case _ => join.mapChildren(split)
    }
    ProjectExec(join.output, joined)
  }

  private def dealt(side: Side): Side = {
    val number = AttributeReference("number", LongType, nullable = false)()
    val inTurn = Cast(Pmod(number, Literal(lanes.toLong)), IntegerType)
    val lane = Alias(If(isHot(side, side), inTurn, Literal(0)), "lane")()
    val rows = ProjectExec(side.rows.output :+ lane, NumberedExec(number, split(side.rows)))
    Side(rows, side.keys :+ lane.toAttribute)
  }

  private def repeated(side: Side, skewed: Side): Side = {
    def first(count: Int) = Literal(Array.range(0, count))
    val lane = AttributeReference("lane", IntegerType, nullable = false)()
    val each = Explode(If(isHot(side, skewed), first(lanes), first(1)))
    val rows = GenerateExec(each, side.rows.output, outer = false, Seq(lane), split(side.rows))
    Side(rows, side.keys :+ lane)
  }

  /** Both sides ask, and get one stage between them, since the two have the same fingerprint. */
  private def isHot(side: Side, skewed: Side): Expression = {
    val keys = ProjectExec(Seq(Alias(skewed.keyHash, "key")()), skewed.sourceOfKeys)
    val weight = AttributeReference("weight", DoubleType, nullable = false)()
    val sample = KeySampleExec(SamplesPerPartition * partitions, weight, keys)
    val hashes = AttributeReference("hot", ArrayType(IntegerType, false), nullable = false)()
    val hot = HotKeysExec(partitions, hashes, ShuffleExchangeExec(SinglePartition, sample))
    val value = SubqueryExec("hot keys", QueryExecution.prepareExecutedPlan(keys.session, hot))
    ArrayContains(execution.ScalarSubquery(value, NamedExpression.newExprId), side.keyHash)
  }
}

private[plan] object SkewedJoins {
  private val SamplesPerPartition = 30

  /** Bounds the repeats of the other side's rows. */
  private val MaxLanes = 64

  /** Spark itself drops hints that it does not know, so the same text runs there too. */
  private val Hint = """(?i)/\*\+[^*]*\bSKEW\b""".r

  def areHinted(sql: String): Boolean = Hint.findFirstIn(sql).nonEmpty

  /** In place of the query's own. */
  def executedPlan(query: QueryExecution, partitions: Int): SparkPlan = {
    // That rule fails on a projection that has no logical plan, as ours have not.
    query.sparkSession.conf.set(SQLConf.REMOVE_REDUNDANT_PROJECTS_ENABLED.key, false)
    val hasRandomCte = query.analyzed.collectWithSubqueries {
      case definition: CTERelationDef if !definition.deterministic => definition
    }.nonEmpty
    val isShared: SparkPlan => Boolean = {
      // Spark gives each reader of such a CTE a copy of it, beneath a repartition.
      case _: ShuffleExchangeExec | _: CoalesceExec => hasRandomCte
      case operator => CachedTables.isRoot(operator)
    }
    val split = new SkewedJoins(partitions, isShared).split(query.sparkPlan)
    QueryExecution.prepareExecutedPlan(query.sparkSession, split)
  }

  private final case class Side(rows: SparkPlan, keys: Seq[Expression]) {
    def keyHash: Expression = HashPartitioning(keys, Int.MaxValue).partitionIdExpression

    def tableBytes: Long = rows.collect { case scan: ChunkScan => scan.snapshot.plannedBytes }.sum

    def sourceOfKeys: SparkPlan =
      cheapest(rows, AttributeSet(keys.flatMap(_.references)), keys.exists(mayThrow))
  }

  /**
   * About the same values of these columns, without reading others or joining where it can.
   *
   * @param isFragile whether an operator above may throw on a row that the query never gives it
   */
  private def cheapest(plan: SparkPlan, wanted: AttributeSet, isFragile: Boolean): SparkPlan =
    plan match {
      case scan: ChunkScan => scan.only(wanted)
      case FilterExec(test, child) =>
        FilterExec(test, cheapest(child, wanted ++ test.references, isFragile || mayThrow(test)))
      case ProjectExec(columns, child) =>
        val kept = columns.filter(column => wanted.contains(column.toAttribute))
        val needed = AttributeSet(kept.flatMap(_.references))
        ProjectExec(kept, cheapest(child, needed, isFragile || kept.exists(mayThrow)))
      case join: BaseJoinExec =>
        (if (isFragile) sidesKeptWhole(join) else join.children)
          .find(side => wanted.subsetOf(side.outputSet))
          .fold(plan)(cheapest(_, wanted, isFragile))
      case _ => plan
    }

  /** The sides of which the join drops no row. */
  private def sidesKeptWhole(join: BaseJoinExec): Seq[SparkPlan] = join.joinType match {
    case LeftOuter | ExistenceJoin(_) => Seq(join.left)
    case RightOuter => Seq(join.right)
    case FullOuter => join.children
    case _ => Nil
  }

  private def mayThrow(expression: Expression): Boolean = !Total.inRevision0(expression)
}
