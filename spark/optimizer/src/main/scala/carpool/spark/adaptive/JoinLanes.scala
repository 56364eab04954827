package carpool.spark.adaptive

import carpool.spark.task.{Lanes, SpreadExec, SpreadPlan}
import org.apache.spark.sql.catalyst.plans._

/**
 * Gives each hot key of a join a grid of lanes: the left side's rows are dealt to its rows and
 * repeated along them, and the right side's to its columns.
 *
 * @param hasCondition whether the join tests more than that the keys are equal
 */
private final class JoinLanes(
    joinType: JoinType,
    hasCondition: Boolean,
    left: KeyCounts,
    right: KeyCounts,
    partitions: Int,
    minRows: Long
) {
  import JoinLanes._

  private val asksOnlyIfThere = LeftExistence.unapply(joinType).nonEmpty && !hasCondition

  /**
   * A repeated row that an outer join keeps must learn in one lane whether it has a match in any.
   * That is possible if all the other side's rows of its key would match it alike.
   */
  private val (mayRepeatLeft, mayRepeatRight) = joinType match {
    case _: InnerLike => (true, true)
    case LeftOuter => (!hasCondition, true)
    case RightOuter => (true, !hasCondition)
    case FullOuter => (!hasCondition, !hasCondition)
    case _ => (false, true)
  }

  private val hashes = (left.frequent.keySet ++ right.frequent.keySet).toSeq.sorted
  private val meanWork = (left.rows + right.rows + hashes.map(pairsOf).sum) / partitions

  /** The hot keys, largest first. */
  val keys: Seq[HotKey] = hashes
    .filter(hash => workOf(hash) > meanWork.max(minRows.toDouble))
    .sortBy(-workOf(_))
    .map(plan)

  private val grids = keys.filter(key => key.isSplit && key.hash != SpreadExec.NullHash)

  /** The keys' lanes follow one another round the partitions, so that all get about as many. */
  private val firsts = grids.scanLeft(0)((first, key) => (first + key.lanes) % partitions)

  /** Whether the join must drop the copies of that side's rows that found no match. */
  val dropsLeftCopies: Boolean =
    Seq(LeftOuter, FullOuter).contains(joinType) && grids.exists(_.rightGroups > 1)

  val dropsRightCopies: Boolean =
    Seq(RightOuter, FullOuter).contains(joinType) && grids.exists(_.leftGroups > 1)

  def ofLeft: SpreadPlan = {
    val lanes = grids.lazyZip(firsts).map { (key, first) =>
      Lanes(key.hash, first, key.leftGroups, key.rightGroups, key.rightGroups, 1, false)
    }
    SpreadPlan(partitions, lanes, comparesKeys = dropsRightCopies)
  }

  def ofRight: SpreadPlan = {
    val lanes = grids.lazyZip(firsts).map { (key, first) =>
      Lanes(key.hash, first, key.rightGroups, 1, key.leftGroups, key.rightGroups, asksOnlyIfThere)
    }
    SpreadPlan(partitions, lanes, comparesKeys = dropsLeftCopies || asksOnlyIfThere)
  }

  /** The rows that one task would read and make for this key. */
  private def workOf(hash: Int) = left.rowsOf(hash) + right.rowsOf(hash) + pairsOf(hash)

  private def pairsOf(hash: Int) =
    if (hash == SpreadExec.NullHash || asksOnlyIfThere) 0
    else (left.rowsOf(hash) - 1).max(0) * (right.rowsOf(hash) - 1).max(0)

  private def plan(hash: Int): HotKey = {
    val shown = left.frequent.getOrElse(hash, right.frequent(hash)).shown
    val (leftRows, rightRows) = (left.rowsOf(hash).max(1), right.rowsOf(hash).max(1))
    val wanted = (LanesPerPartition * workOf(hash) / meanWork).ceil.min(partitions.toDouble).toInt
    def groups(count: Double, rows: Double) = count.min(rows / MinRowsPerGroup).max(1).toInt
    val maxLeft = if (mayRepeatRight) groups(wanted.toDouble, leftRows) else 1
    val maxRight = if (mayRepeatLeft) groups(wanted.toDouble, rightRows) else 1
    // The grid whose lanes have the least to read and to make.
    val (leftGroups, rightGroups) = (1 to maxLeft)
      .map(count => count -> (wanted / count).min(maxRight))
      .minBy { case (a, b) => leftRows / a + rightRows / b + pairsOf(hash) / a / b }
    val rows = left.rowsOf(hash) + right.rowsOf(hash)
    if (hash == SpreadExec.NullHash) HotKey(hash, shown, rows, partitions, 1, isSplit = true)
    else {
      val restLeft = leftRows / leftGroups
      val rest = restLeft + (if (asksOnlyIfThere) 0 else rightRows / rightGroups) +
        pairsOf(hash) / leftGroups / rightGroups
      HotKey(hash, shown, rows, leftGroups, rightGroups, rest <= MaxRestOfWork * workOf(hash))
    }
  }
}

private object JoinLanes {

  /** Lanes lie on top of the cold keys' rows, so each must be well under a mean partition. */
  private val LanesPerPartition = 4

  private val MinRowsPerGroup = 2

  /** A key whose largest lane would keep more of its work is not worth its copies. */
  private val MaxRestOfWork = 0.75

  final case class HotKey(
      hash: Int,
      shown: String,
      rows: Double,
      leftGroups: Int,
      rightGroups: Int,
      isSplit: Boolean
  ) {
    def lanes: Int = leftGroups * rightGroups
  }
}
