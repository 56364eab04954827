package carpool.spark.plan.exchanges

import scala.annotation.tailrec

import carpool.spark.columnar.Shares
import carpool.spark.plan.{
  AskedLayouts,
  CanonicalPlans,
  ChunkScan,
  FixedParts,
  HeldRows,
  JobSettings,
  ToHolders
}
import carpool.spark.plan.rules.PlanFlaws
import carpool.spark.task.AttachExec
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{FilterExec, SortExec, SparkPlan}
import org.apache.spark.sql.execution.exchange.{Exchange, ShuffleExchangeExec}
import org.apache.spark.sql.execution.joins.BaseJoinExec
import org.apache.spark.sql.execution.window.{WindowExecBase, WindowGroupLimitExec}

/**
 * Chooses the windows and joins that get a narrow [[Request]] and answer it with a reply. The choice
 * follows from the query and the catalog alone, so every attempt and the reference make the same.
 * See journal/replies.md.
 */
private[spark] object Replies {

  /**
   * Each reply doubles the plan beneath it, since the next request and the holders both read that. So a
   * series of five has 31 attaches.
   */
  private val MaxAttaches = 48

  /** A wider row counts as several when a table is held against the least number of rows. */
  private val RowBytes = 32

  /** A projection has one chunk stand for a whole table, so pieces are also counted by its size. */
  private val ChunkBytes = 128L << 20

  /** A query's replies must together save at least this part of its bytes. */
  private val MinSaving = 0.15

  /** A reply costs a stage and a second scan, so each must save this part of the bytes that are left. */
  private val ReplyPrice = 0.04

  /** An extreme guess is unlikely to come true, so a plan may send a little more under it. */
  private val MaxLossInExtremes = 0.15

  /**
   * A program's query gets no reply if its code sees the partitions, which a reply makes those of the
   * table. Nor does it if it observes rows, which a reply scans twice.
   *
   * @param plan with its exchanges, and without code generation
   * @param check what a plan with replies must pass
   */
  def apply(plan: SparkPlan, use: QueryUse, check: PlanFlaws.Check[SparkPlan]): SparkPlan =
    JobSettings
      .repliesFromRows(plan.session)
      .filter(_ => use.isOnlySaved && !use.isObserved) match {
      case Some(minRows) if mayChange(plan) && (minRows == 0 || !isBetterShared(plan)) =>
        val best = new Search(plan, minRows, check).best
        if (best eq plan) plan else remembering(plan)(withLastMarked(withMissingSorts(best)))
      case _ => plan
    }

  /**
   * Spark puts no sort above a merge join or a window that leaves the rows in the right order. After a
   * reply they are in the table's order instead.
   */
  private def withMissingSorts(plan: SparkPlan): SparkPlan = plan.transformUp { case operator =>
    operator.withNewChildren(
      operator.children.lazyZip(operator.requiredChildOrdering).map { (child, order) =>
        if (PlanFlaws.isInOrder(child, order)) child else SortExec(order, global = false, child)
      }
    )
  }

  /** The operators of the stage that writes the output, with the exchanges that it reads. */
  private def lastStageOf(plan: SparkPlan): Seq[SparkPlan] =
    plan +: (if (plan.isInstanceOf[Exchange]) Nil else plan.children.flatMap(lastStageOf))

  private def withLastMarked(plan: SparkPlan): SparkPlan = {
    val readEarlier = lastStageOf(plan)
      .collect { case exchange: Exchange => exchange.child }
      .flatMap(_.collect { case ShuffleExchangeExec(to: ToHolders, _, _, _) => to })
    plan.transformDown {
      case reply @ ShuffleExchangeExec(to: ToHolders, _, _, _) if !readEarlier.contains(to) =>
        reply.copy(outputPartitioning = to.copy(isLast = true))
    }
  }

  /** Every holder must compute the same rows, and ties may fall otherwise after a reply. */
  private def mayChange(plan: SparkPlan): Boolean =
    HeldRows.isSameOnAllHolders(plan) && new FixedParts(plan).allowsNewJoinsAndWindows

  /**
   * A job that searches one window's results writes little, and its one shuffle is often sent for other
   * jobs anyway. No job could share its request.
   */
  private def isBetterShared(plan: SparkPlan): Boolean =
    plan.collect { case exchange: ShuffleExchangeExec => exchange }.size == 1 &&
      !plan.exists(_.isInstanceOf[WindowGroupLimitExec]) && plan.exists {
        case FilterExec(_, rows) => rows.exists(_.isInstanceOf[WindowExecBase])
        case _ => false
      }

  /** An operator's tags may be sent to the executors with it. */
  private final class Unsent(@transient val plan: SparkPlan) extends Serializable

  private val Original = TreeNodeTag[Unsent]("the plan without replies")

  /** What [[apply]] made this plan from, unless it left that as it was. */
  def originalOf(plan: SparkPlan): Option[SparkPlan] = plan.getTagValue(Original).map(_.plan)

  private def remembering(original: SparkPlan)(changed: SparkPlan): SparkPlan = {
    changed.setTagValue(Original, new Unsent(original))
    changed
  }

  private final case class Candidate(plan: SparkPlan, replies: Int)

  private final class Search(
      original: SparkPlan,
      minRows: Long,
      check: PlanFlaws.Check[SparkPlan]
  ) {
    private val isReliedOn = AskedLayouts.reliedOnBy(original)
    private val isReadTwice = CanonicalPlans.readTwiceIn(original)
    private lazy val limits =
      LinkForecast.Extremes.map(it => it -> it.bytes(original) * (1 + MaxLossInExtremes))

    /** With no lower limit, as in tests, every reply that is possible is made. */
    private val isForced = minRows == 0

    def best: SparkPlan = {
      val found = improve(original)
      def saves = LinkForecast.Likely.bytes(found) <=
        (1 - MinSaving) * LinkForecast.Likely.bytes(original)
      if ((found eq original) || isForced || saves) found else original
    }

    @tailrec private def improve(plan: SparkPlan): SparkPlan = {
      val candidates = chains(plan, _ => true)
      val best =
        if (isForced) candidates.maxByOption(_.replies)
        else {
          lazy val bytes = LinkForecast.Likely.bytes(plan)
          candidates
            .map(it => it -> (LinkForecast.Likely.bytes(it.plan) + it.replies * ReplyPrice * bytes))
            .filter(_._2 < bytes)
            .sortBy(_._2)
            .map(_._1)
            .find(it =>
              limits.forall { case (forecast, bytes) => forecast.bytes(it.plan) <= bytes }
            )
        }
      best match {
        case Some(chosen) => improve(chosen.plan)
        case None => plan
      }
    }

    /** One reply often pays only because it makes the next one possible, so they are tried in series. */
    private def chains(plan: SparkPlan, isNext: Request => Boolean): Seq[Candidate] =
      Request.in(plan).filter(isNext).distinct.filter(isAllowed(_, plan)).flatMap { request =>
        val answered = request.withReply(plan)
        val reply = answered.collectFirst { case attach: AttachExec => attach.right }.get
        val changed = plan.transformDown { case step if step == request.top => answered }
        val attaches = changed.collect { case attach: AttachExec => attach }.size
        if (attaches > MaxAttaches || check(original, changed).nonEmpty) Nil
        else {
          val longer = chains(changed, _.held.exists(_ == reply))
          Candidate(changed, 1) +: longer.map(it => it.copy(replies = it.replies + 1))
        }
      }

    private def isAllowed(request: Request, plan: SparkPlan): Boolean = {
      val scans = HeldRows.scansOf(request.held)
      val tables = scans.map(_.snapshot)
      // Other rows may leave out folders later, and a reply names its chunks by their places.
      val mayBePruned = scans.exists { case ChunkScan(table, columns, _) =>
        columns.map(table.schema(_).name).exists(table.folderColumns)
      } && original.exists(step => step.isInstanceOf[BaseJoinExec] || step.subqueries.nonEmpty)
      val chunks = tables.map(table => (table.plannedBytes / ChunkBytes).max(table.chunks.size)).sum
      val pieces = chunks * request.top.outputPartitioning.numPartitions
      val rows = tables.map(table => table.plannedRows.max(table.plannedBytes / RowBytes)).sum
      def isLast = lastStageOf(plan).count(_ == request.top) ==
        plan.collect { case step if step == request.top => step }.size
      def fits = pieces <= ToHolders.MaxPieces ||
        pieces / Shares.MAX_PARTITIONS <= ToHolders.MaxPiecesInShares && isLast
      tables.forall(_.chunks.nonEmpty) && !mayBePruned && rows >= minRows && fits &&
      !request.steps.exists { case (step, _) =>
        isReliedOn(step) || step.isInstanceOf[ShuffleExchangeExec] && isReadTwice(step)
      }
    }
  }
}
