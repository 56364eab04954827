package carpool.spark.plan

import scala.collection.mutable

import carpool.spark.plan.rules.{OwnFunctions, UserFunctions}
import carpool.spark.task.Choice
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.{Exchange, ShuffleExchangeExec}

/**
 * A query that may still be planned otherwise, once some of its rows have been looked at. All the
 * plans that one draft cuts get the same stage for the same exchange. For one thread at a time.
 *
 * @param executed as Spark planned it, with its exchanges and without code generation
 * @param frozenCuts those that earlier nights chose for hot keys, by their names
 */
final class Draft private[plan] (
    rules: StageRules,
    val executed: SparkPlan,
    salt: String,
    val shortcuts: Shortcuts,
    stripes: Option[KeyStripes] = None,
    val frozenCuts: Map[String, Seq[String]] = Map.empty,
    known: StageCutter.Known = new StageCutter.Known
) {
  val fixed = new FixedParts(executed)

  def without(avoided: Seq[Shortcuts.Keys]): Draft = withShortcuts(shortcuts.without(avoided))

  def withShortcuts(others: Shortcuts): Draft =
    new Draft(rules, executed, salt, others, stripes, frozenCuts, known)

  /** The column by whose stripes it expects to sort. */
  def sortsByStripes: Option[StripedColumn] =
    stripes.map(_ => prepareWhole(executed)).collect {
      case it: StripeFilesExec if it.isSort => it.of
    }

  def sampleOf(column: StripedColumn): Stage = column.sampleStage(salt)

  def sortingByRanges: Draft =
    new Draft(rules, executed, salt, shortcuts, stripes.map(_.withoutSort), frozenCuts, known)

  /** The last stage, if nothing is changed. */
  private[plan] def asPlanned(prepared: SparkPlan): LastStage =
    new LastStage(cutter(prepared).cut(prepared), salt, Some(this), Nil)

  def lastStage(changed: SparkPlan, choices: Seq[Choice]): LastStage = {
    val prepared = prepareWhole(changed)
    new LastStage(cutter(prepared).cut(prepared), salt, None, choices)
  }

  /** A part of the query, with the stages that it reads in place of its exchanges. */
  def cut(rows: SparkPlan): SparkPlan = {
    val prepared = prepare(rows)
    cutter(prepared).cut(prepared)
  }

  /**
   * What [[cut]] would give if the job shared nothing, and by stage what to read in place of each shuffle
   * in it. A sample that is laid out on that plan has the same rows whatever the job's neighbours are.
   */
  def cutAsIfAlone(rows: SparkPlan): (SparkPlan, Map[Stage, SparkPlan]) =
    if (shortcuts eq Shortcuts.Absent) cut(rows) -> Map.empty
    else {
      val prepared = prepare(rows)
      val (sharing, standIns) = (cutter(prepared), mutable.Map.empty[Stage, SparkPlan])
      def withOwnShuffles(step: SparkPlan): SparkPlan = step match {
        case exchange: ShuffleExchangeExec =>
          val own = new StageCutter(rules, salt, _ => None).scanOf(exchange)
          standIns(own.stage) = sharing.cut(exchange)
          own
        case _: Exchange => step
        case _ => step.mapChildren(withOwnShuffles)
      }
      val alone = sharing.cut(withOwnShuffles(prepared))
      alone -> standIns.toMap
    }

  private def prepareWhole(query: SparkPlan) =
    rules.withStripes(rules.beforeCutting(query), stripes)

  private def prepare(rows: SparkPlan) =
    rules.withStripes(rules.beforeCutting(rows), stripes.map(_.withoutSort))

  /** @param other has the same rows as [[executed]] */
  def withQuery(other: SparkPlan): Draft =
    new Draft(rules, other, salt, shortcuts, stripes, frozenCuts, known)

  /** A stage that brings the rows of a plan that has been [[cut]] to one partition. */
  def gather(rows: SparkPlan): Stage = cutter(rows).gather(rows)

  /** Whether a stage that other jobs share stands in for any exchange in this part of the query. */
  def isShared(rows: SparkPlan): Boolean = {
    val prepared = prepare(rows)
    val shortcut = shortcuts.in(prepared)
    prepared.collect { case exchange: ShuffleExchangeExec => exchange }.exists(shortcut(_).nonEmpty)
  }

  /** Tells the exchanges that two parts of the query share. */
  lazy val isReadTwice: SparkPlan => Boolean = CanonicalPlans.readTwiceIn(executed)

  /** Whether nobody could tell if these rows were never computed. */
  def mayBeSkipped(rows: SparkPlan): Boolean =
    !UserFunctions.areIn(rows) && !StageCutter.holdsAnAccumulator(rows)

  /** Whether an index would have every reader of these rows' shuffle call a program's own functions. */
  def mayMoveFunctionsOf(rows: SparkPlan): Boolean =
    OwnFunctions.areIn(rows) && ScanUse.scanUnder(rows).nonEmpty

  private def cutter(prepared: SparkPlan) =
    new StageCutter(rules, salt, shortcuts.in(prepared), known)
}

/**
 * The last stage of a query.
 *
 * @param draft present until the rows have had their say
 * @param choices those that were made from the rows
 */
final class LastStage private[plan] (
    plan: SparkPlan,
    salt: String,
    val draft: Option[Draft],
    val choices: Seq[Choice]
) extends Stage(plan, None, None, salt)
