package carpool.spark.plan

import scala.collection.mutable

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.MultiInstanceRelation
import org.apache.spark.sql.catalyst.expressions.{Attribute, ExpressionWithRandomSeed}
import org.apache.spark.sql.catalyst.plans.logical.{
  LeafNode,
  LocalRelation,
  LogicalPlan,
  Statistics,
  UnionLoopRef
}
import org.apache.spark.sql.catalyst.plans.physical.{RoundRobinPartitioning, SinglePartition}
import org.apache.spark.sql.execution.{
  BaseSubqueryExec,
  ExecSubqueryExpression,
  LocalLimitExec,
  LocalTableScanExec,
  SparkPlan,
  UnionExec,
  UnionLoopExec
}
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.internal.SQLConf

import carpool.metadata.common.UserError
import carpool.spark.task.{CountExec, RowsBroadcast}

/**
 * Spells `WITH RECURSIVE` out as stages. Each level is run before the next is planned, for only
 * then is it known whether there is one. The levels follow from the rows alone, so the reference
 * and every later attempt come to the same stages. See journal/recursion.md.
 *
 * @param planOf has Spark plan a query
 * @param fetch runs a stage of one partition, and all that it needs, and gives its blocks
 */
final class Recursion(
    rules: StageRules,
    salt: String,
    planOf: LogicalPlan => SparkPlan,
    fetch: Stage => Array[Byte]
) {
  import Recursion._

  /** Blocks. Each loop becomes the union of its levels. The plan's session must be active. */
  def unroll(plan: SparkPlan): SparkPlan = {
    // Spark runs equal exchanges and subqueries once, with their loops, and counts on all copies
    // having the same rows. It runs any other loop at each of its uses.
    val shared = mutable.Map.empty[(SparkPlan, Int), Seq[Level]]
    val canonical = new CanonicalPlans

    def unrollPart(part: SparkPlan): SparkPlan = {
      lazy val form = canonical.of(part)
      val places = Iterator.from(0)
      def visit(operator: SparkPlan): SparkPlan = operator match {
        case exchange: Exchange if exchange ne part => unrollPart(exchange)
        case loop: UnionLoopExec =>
          val levels = shared.getOrElseUpdate((form, places.next()), levelsOf(loop))
          val union = scansOf(levels, loop.output) match {
            case Seq() => LocalTableScanExec(loop.output, Nil, None)
            case Seq(only) => only
            case several => UnionExec(several)
          }
          union.copyTagsFrom(loop)
          union
        case _ =>
          operator.mapChildren(visit).transformExpressionsUp {
            case subquery: ExecSubqueryExpression =>
              subquery.withNewPlan(unrollPart(subquery.plan).asInstanceOf[BaseSubqueryExec])
          }
      }
      visit(part)
    }

    if (isIn(plan)) unrollPart(plan) else plan
  }

  private def levelsOf(loop: UnionLoopExec): Seq[Level] = {
    val levels = mutable.Buffer.empty[Level]
    var rows = 0L
    // LIMIT ALL is a limit of -1.
    def rowsWanted = loop.limit.filter(_ >= 0).map(_ - rows)
    var next = Option(run(loop.anchor, rowsWanted))
    while (next.exists(_.count > 0)) {
      levels ++= next
      rows += levels.last.count
      requireBounds(loop, levels.size, rows)
      next = Option.unless(rowsWanted.exists(_ <= 0))(
        run(step(loop, levels.last, levels.size), rowsWanted)
      )
    }
    levels.toSeq
  }

  /** As in Spark, the first step has the query's own seeds, and each later one adds 1 to them. */
  private def step(loop: UnionLoopExec, before: Level, depth: Int): LogicalPlan =
    loop.recursion
      .transformAllExpressionsWithSubqueries {
        case random: ExpressionWithRandomSeed if depth > 1 =>
          random.withShiftedSeed(depth - 1L)
      }
      .transformUpWithSubqueries {
        case ref: UnionLoopRef if ref.loopId == loop.loopId =>
          before match {
            case Few(rows) => LocalRelation(ref.output, rows)
            case many: Many => StagedLevel(many.stage, many.count, ref.output)
          }
      }

  private def run(query: LogicalPlan, rowsWanted: Option[Long]): Level = unroll(
    rules.beforeCutting(planOf(withFixedTables(query)))
  ) match {
    case local: LocalTableScanExec => Few(local.executeCollect().toSeq)
    case plan =>
      val limited = rowsWanted.fold(plan)(rows => LocalLimitExec(rows.toInt, plan))
      val cut = new StageCutter(rules, salt, _ => None).lastStage(limited).plan
      val inTurn = RoundRobinPartitioning(plan.conf.defaultNumShufflePartitions)
      val stage = new Stage(cut, Some(inTurn), None, salt)
      val count = gather(CountExec(StageScan(stage, Nil, Nil))).map(_.getLong(0)).sum
      if (count > MaxRowsOfFew) Many(stage, count)
      else Few(if (count == 0) Nil else gather(StageScan(stage)))
  }

  private def gather(plan: SparkPlan): Seq[InternalRow] =
    RowsBroadcast
      .decode(fetch(new Stage(plan, Some(SinglePartition), None, salt)), plan.schema)
      .toSeq
}

object Recursion {

  /** So many rows go into the plan itself, and Spark may then work out the next level alone. */
  private val MaxRowsOfFew = 100

  def isIn(plan: SparkPlan): Boolean =
    plan.collectWithSubqueries { case loop: UnionLoopExec => loop }.nonEmpty

  /**
   * Planning brings a notebook's tables up to date, but all levels must read the query's version.
   * A copy of a snapshot does not follow the table's later changes.
   */
  private def withFixedTables(level: LogicalPlan): LogicalPlan = {
    val copies = mutable.Map.empty[Snapshot, Snapshot]
    val fixed = level.transformUpWithSubqueries { case StoredTable(old, columns) =>
      def copy = new Snapshot(old.table, old.places, old.rejectedFolders)
      StoredTable(copies.getOrElseUpdate(old, copy), columns)
    }
    // Spark marks what it has optimized, since the analyzer may refuse that. A copy lacks the mark.
    def stepsOf(plan: LogicalPlan) = plan.collectWithSubqueries { case step => step }
    for ((old, copy) <- stepsOf(level).zip(stepsOf(fixed)) if old.analyzed)
      classOf[LogicalPlan].getMethod("setAnalyzed").invoke(copy)
    fixed
  }

  private sealed trait Level { def count: Long }
  private final case class Few(rows: Seq[InternalRow]) extends Level {
    override def count: Long = rows.size.toLong
  }
  private final case class Many(stage: Stage, count: Long) extends Level

  /** In order. Small levels that follow one another are read as one, and so make few files. */
  private def scansOf(levels: Seq[Level], output: Seq[Attribute]): Seq[SparkPlan] =
    Seq.unfold(levels) {
      case Seq() => None
      case Many(stage, _) +: rest => Some(StageScan(stage, output.indices, output) -> rest)
      case some =>
        val (few, rest) = some.span(_.isInstanceOf[Few])
        val rows = few.collect { case Few(rows) => rows }.flatten
        Some(LocalTableScanExec(output, rows, None) -> rest)
    }

  /** Spark's own, of which -1 is none. Any LIMIT on the query, even LIMIT ALL, lifts that on rows. */
  private def requireBounds(loop: UnionLoopExec, levels: Int, rows: Long): Unit = {
    val mostLevels = loop.maxDepth.getOrElse(loop.conf.getConf(SQLConf.CTE_RECURSION_LEVEL_LIMIT))
    val mostRows = loop.conf.getConf(SQLConf.CTE_RECURSION_ROW_LIMIT)
    if (mostLevels >= 0 && levels > mostLevels) {
      throw new UserError(
        s"its recursion goes deeper than $mostLevels levels: look for a cycle in the rows, " +
          "or write MAX RECURSION LEVEL and a higher number before its AS"
      )
    }
    if (mostRows >= 0 && rows >= mostRows && loop.limit.isEmpty) {
      throw new UserError(
        s"its recursion gives $mostRows rows or more: look for a cycle in the rows, " +
          s"or SET a higher ${SQLConf.CTE_RECURSION_ROW_LIMIT.key}"
      )
    }
  }
}

/** A level of a recursion that has been run, as the next one reads it. */
private[plan] final case class StagedLevel(stage: Stage, rows: Long, output: Seq[Attribute])
    extends LeafNode
    with MultiInstanceRelation {
  override def newInstance(): StagedLevel = copy(output = output.map(_.newInstance()))
  override def computeStats(): Statistics = Statistics(rows * (8L + schema.defaultSize))
}
