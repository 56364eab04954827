package carpool.spark.adaptive

import carpool.spark.adaptive.FolderScans.Key
import carpool.spark.expression.Total
import carpool.spark.plan.{ChunkScan, Draft, PruneFolders}
import carpool.spark.plan.rules.HiddenRandomness
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.BuildLeft
import org.apache.spark.sql.catalyst.plans.{Inner, LeftSemi}
import org.apache.spark.sql.catalyst.plans.logical.{Join, JoinHint}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution.{FilterExec, LeafExecNode, SparkPlan}
import org.apache.spark.sql.execution.exchange.Exchange
import org.apache.spark.sql.execution.joins.{BaseJoinExec, BroadcastHashJoinExec}
import org.apache.spark.sql.types._

/**
 * A join whose small side may reject partition folders of its large side.
 *
 * @param keys each key of the small side that may do so, with its counterpart
 * @param mayDropRows whether the rows of a rejected folder could make an expression throw
 */
private[spark] final class PruningJoin(
    join: BaseJoinExec,
    smallSide: Int,
    val keys: Seq[(Expression, Key)],
    val mayDropRows: Boolean
) {
  def small: SparkPlan = PruningJoin.beforeExchange(join.children(smallSide))
  def large: SparkPlan = join.children(1 - smallSide)

  def withLarge(pruned: SparkPlan): SparkPlan = PruningJoin.withPruned(pruned, smallSide, join)
}

private[spark] object PruningJoin extends PredicateHelper {

  /** Spark broadcasts a side of up to this size, and prunes by it. Carpool's threshold is lower. */
  private val SparksThresholdBytes = 10L << 20

  private val PrunedBy = TreeNodeTag[Set[Int]]("carpool.prunedBy")

  def of(operator: SparkPlan, draft: Draft): Option[PruningJoin] = operator match {
    case join: BaseJoinExec => smallSides(join).iterator.flatMap(by(_, join, draft)).nextOption()
    case _ => None
  }

  /**
   * Whether folders were pruned by this child's rows. No rule may change it any more: in another layout,
   * a limit, a tie or `rand()` could give other keys, whose folders are gone.
   */
  def wasPrunedBy(child: SparkPlan, parent: SparkPlan): Boolean =
    parent.getTagValue(PrunedBy).exists(_.exists(parent.children(_) eq child))

  def markedAsPrunedBy(side: Int, join: SparkPlan): SparkPlan = {
    join.setTagValue(PrunedBy, join.getTagValue(PrunedBy).getOrElse(Set.empty) + side)
    join
  }

  /** The join with this large side, which was pruned by its other one. */
  def withPruned(large: SparkPlan, smallSide: Int, join: SparkPlan): SparkPlan = {
    val changed = join.withNewChildren(join.children.updated(1 - smallSide, large))
    if (changed eq join) join else markedAsPrunedBy(smallSide, changed)
  }

  /** The positions of the sides that Carpool broadcasts, or that Spark would, if they can prune. */
  def smallSides(join: BaseJoinExec): Seq[Int] =
    if (join.joinType != Inner && join.joinType != LeftSemi) Nil
    else (broadcastSide(join).toSeq ++ smallForSpark(join)).distinct

  /** Whether computing the rows once more may give others, or would show in what `observe()` counts. */
  def mayDiffer(rows: SparkPlan, draft: Draft): Boolean =
    !draft.mayBeSkipped(rows) || HiddenRandomness.isIn(rows)

  /** Each key of that small side, with its counterpart. */
  def keysOf(side: Int, join: BaseJoinExec): Seq[(Expression, Key)] = {
    val keys = Seq(join.leftKeys, join.rightKeys)
    val isBroadcast = broadcastSide(join).contains(side)
    val sparkPrunes = sparkPrunesBy(beforeExchange(join.children(side)))
    val keysMayThrow = !keys(1 - side).forall(Total(_))
    keys(side).zip(keys(1 - side)).map { case (own, other) =>
      own -> Key(other, sparkPrunes, keysMayThrow, isBroadcast && isPlain(own) && isPlain(other))
    }
  }

  private def by(side: Int, join: BaseJoinExec, draft: Draft): Option[PruningJoin] = {
    val rows = beforeExchange(join.children(side))
    val usable = for {
      (own, key) <- keysOf(side, join) if canBeLookedUp(own)
      atScans = FolderScans.reachedIn(join.children(1 - side), key, draft.fixed).collect {
        case (_: ChunkScan, atScan) => atScan
      }
      if atScans.exists(it => it.isDirect || it.needsFilter)
    } yield (own -> key, atScans.exists(_.needsFilter))
    Option.when(usable.nonEmpty && !mayDiffer(rows, draft)) {
      new PruningJoin(join, side, usable.map(_._1), usable.exists(_._2))
    }
  }

  def broadcastSide(join: BaseJoinExec): Option[Int] = Some(join).collect {
    case broadcast: BroadcastHashJoinExec => if (broadcast.buildSide == BuildLeft) 0 else 1
  }

  private def smallForSpark(join: BaseJoinExec): Seq[Int] = for {
    logical <- join.logicalLink.collect { case it: Join => it }.toSeq
    if join.conf.autoBroadcastJoinThreshold > 0 && logical.hint == JoinHint.NONE
    side <- if (join.joinType == Inner) Seq(1, 0) else Seq(1)
    if logical.children(side).stats.sizeInBytes <= SparksThresholdBytes
  } yield side

  def beforeExchange(side: SparkPlan): SparkPlan = PlanFacts.unsorted(side) match {
    case exchange: Exchange => exchange.child
    case rows => rows
  }

  /** Spark prunes only by a side that has a filter. */
  def sparkPrunesBy(rows: SparkPlan): Boolean = {
    val tests = rows.flatMap {
      case FilterExec(test, _) => splitConjunctivePredicates(test)
      case scan: LeafExecNode => scan.expressions.filter(_.isInstanceOf[Predicate])
      case _ => Nil
    }
    !tests.forall(_.isInstanceOf[IsNotNull])
  }

  /** Whether the driver may compute the key, and its equal values are equal objects. */
  private def canBeLookedUp(key: Expression): Boolean =
    PruneFolders.canBeTestedNow(key) && PruneFolders.hasPlainValues(key.dataType)

  /** The keys by which it prunes only to save work. */
  private def isPlain(key: Expression): Boolean = (key match {
    case _: Attribute => true
    case cast: Cast =>
      cast.child.isInstanceOf[Attribute] && Cast.canUpCast(cast.child.dataType, cast.dataType)
    case _ => false
  }) && (key.dataType match {
    case ByteType | ShortType | IntegerType | LongType | DateType | BooleanType => true
    case text: StringType => UnsafeRowUtils.isBinaryStable(text)
    case _ => false
  })
}
