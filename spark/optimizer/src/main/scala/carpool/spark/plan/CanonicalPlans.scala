package carpool.spark.plan

import scala.collection.mutable

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{SparkPlan, UnionLoopExec}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * Gives forms of plans that are equal if Spark would compute those plans only once. Its own canonical
 * form is not enough, since each reader of a table can have its own [[Snapshot]] of the same chunks.
 */
private[plan] final class CanonicalPlans {
  private val snapshots = mutable.Map.empty[String, Snapshot]

  def of(plan: SparkPlan): SparkPlan = plan.transformUpWithSubqueries {
    case scan: ChunkScan => scan.copy(snapshot = first(scan.snapshot))
    case loop: UnionLoopExec =>
      loop.copy(anchor = withFirsts(loop.anchor), recursion = withFirsts(loop.recursion))
  }.canonicalized

  private def withFirsts(plan: LogicalPlan) = plan.transformUpWithSubqueries {
    case table: StoredTable => table.copy(snapshot = first(table.snapshot))
  }

  private def first(snapshot: Snapshot) = snapshots.getOrElseUpdate(snapshot.identity, snapshot)
}

private[plan] object CanonicalPlans {

  /** Tells the plan's exchanges that have an equal elsewhere in it, and so are sent once for both. */
  def readTwiceIn(plan: SparkPlan): SparkPlan => Boolean = {
    val canonical = new CanonicalPlans
    lazy val all = plan.collect { case exchange: ShuffleExchangeExec => canonical.of(exchange) }
    exchange => all.count(canonical.of(exchange).==) > 1
  }
}
