package carpool.spark.plan

import carpool.metadata.common.UserError
import carpool.spark.plan.rules.HiddenRandomness
import org.apache.spark.sql.catalyst.analysis.MultiInstanceRelation
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.normalizer.NormalizeCTEIds
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan, SparkStrategy}

/**
 * What an SQL job's script has cached. Spark computes a cached query once, so all its readers see
 * the same rows, even where SQL leaves them open: a LIMIT, ties in a window, row numbers.
 *
 * Here a cached query is optimised once, by itself, and every reader gets that same plan. Our
 * operators give the same rows from the same plan, and equal stages run once, so the readers agree
 * without a copy of the rows being stored. See journal/stock-sql.md.
 */
private[plan] final class CachedTables(session: SparkSession) {
  import CachedTables._

  private var entries = List.empty[Entry]

  /** @param analysed with its tables as [[StoredTable]]s, as in all the methods here */
  def add(name: String, analysed: LogicalPlan): Unit = {
    val optimised = session.sessionState.executePlan(substitute(analysed)).optimizedPlan
    // Where the same plan can give other rows, they go through a shuffle, which runs once.
    val mayVary = HiddenRandomness.isIn(optimised)
    val plan = if (mayVary) RepartitionByExpression(Nil, optimised, None) else optimised
    entries ::= new Entry(name, NormalizeCTEIds(analysed), plan, settingsThatTasksRead)
  }

  def remove(analysed: LogicalPlan): Unit = entries = entries.filterNot(_.matches(analysed))

  def clear(): Unit = entries = Nil

  /** As in Spark, a cached query is recognised by its plan, wherever that appears. */
  def substitute(analysed: LogicalPlan): LogicalPlan = analysed.transformDownWithSubqueries {
    case hint: ResolvedHint => hint
    case part =>
      entries.find(_.matches(part)).fold(part) { entry =>
        requireSameSettings(entry)
        if (isPlain(entry.plan)) part else CachedRows(entry, part.output)
      }
  }

  private def settingsThatTasksRead =
    JobSettings.of(session).values.filterNot { case (key, _) => InThePlan.exists(key.startsWith) }

  /** Spark would have computed the rows under the earlier settings, and our tasks have only the last. */
  private def requireSameSettings(entry: Entry): Unit =
    settingsThatTasksRead.toSet.diff(entry.settings.toSet).headOption.foreach { case (key, _) =>
      throw new UserError(
        s"Carpool does not run a job that sets $key after it has cached ${entry.name}, " +
          "because the cached rows might change with it. Move the SET before the CACHE TABLE"
      )
    }
}

private[plan] object CachedTables {

  /** The settings that start so are fixed in an optimised plan, or only choose how it is run. */
  private val InThePlan = Seq(
    "ansi.",
    "autoBroadcastJoinThreshold",
    "caseSensitive",
    "codegen.",
    "join.",
    "optimizer.",
    "session.timeZone",
    "shuffle."
  ).map("spark.sql." + _)

  /** Compared by identity. */
  final class Entry(
      val name: String,
      analysed: LogicalPlan,
      val plan: LogicalPlan,
      val settings: Map[String, String]
  ) {
    def matches(other: LogicalPlan): Boolean = NormalizeCTEIds(other).sameResult(analysed)

    override def toString: String = name
  }

  /** A leaf, so that the optimiser cannot fit the cached query to each of its readers. */
  final case class CachedRows(entry: Entry, output: Seq[Attribute])
      extends LeafNode
      with MultiInstanceRelation {
    override def newInstance(): CachedRows = copy(output = output.map(_.newInstance()))
    override def computeStats(): Statistics = Statistics(entry.plan.stats.sizeInBytes)
  }

  object Strategy extends SparkStrategy {
    override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
      case CachedRows(entry, output) =>
        val columns = entry.plan.output.lazyZip(output).map((a, b) => Alias(a, b.name)(b.exprId))
        // A new copy takes its number of partitions from the session, which has it only by now.
        val rows = ProjectExec(columns, planLater(entry.plan.clone()))
        rows.setTagValue(Root, ())
        Seq(rows)
      case _ => Nil
    }
  }

  /** Whether this operator is where a cached query ends and one of its readers begins. */
  def isRoot(operator: SparkPlan): Boolean = operator.getTagValue(Root).nonEmpty

  private val Root = TreeNodeTag[Unit]("cached query")

  /** The plan and, at any depth, those of the cached queries that it reads. */
  def withCachedPlans(plan: LogicalPlan): Seq[LogicalPlan] =
    plan +: plan
      .collectWithSubqueries { case cached: CachedRows => cached.entry }
      .distinct
      .flatMap(entry => withCachedPlans(entry.plan))

  /**
   * Whether it only picks rows of a table and computes from them. Every plan for that gives the same
   * rows, so a reader may go on scanning only the columns and folders that it needs.
   */
  private def isPlain(plan: LogicalPlan): Boolean =
    plan.deterministic && !uses(plan)(_.isInstanceOf[PlanExpression[_]]) && !plan.exists {
      case _: StoredTable | _: Project | _: Filter => false
      case _ => true
    }

  private def uses(plan: LogicalPlan)(test: Expression => Boolean): Boolean =
    plan.collectWithSubqueries { case step => step.expressions }.flatten.exists(_.exists(test))
}
