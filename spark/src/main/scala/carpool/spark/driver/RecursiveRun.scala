package carpool.spark.driver

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.pool.{Decisions, Output}
import carpool.spark.plan.{JobPlan, Stage}

/** One try at an SQL job with a recursion, whose levels are planned one by one. */
private final class RecursiveRun(
    cluster: Cluster,
    runs: StageRuns,
    name: String,
    plan: JobPlan,
    tactics: Tactics
) extends HostedRun(cluster, runs, name, plan.decisions, tactics) {
  private val claimed = mutable.Set.empty[Digest]

  override def decisions: Decisions = plan.decisions

  override def isRepeatable: Boolean = plan.isRepeatable && super.isRepeatable

  override protected def work(): Output = {
    val last = plan.unrolled(stage => host.fetch(claim(stage)), () => requireWanted())
    val files = host.publish(claim(last))
    new Output(last.id.hex, files.asJava, plan.format.columns.json, java.util.Map.of())
  }

  /** Once each, although every level may read the same shuffle of a table. */
  private def claim(last: Stage): Stage = {
    last.lineage.filter(stage => claimed.add(stage.id)).foreach(host.claim)
    last
  }
}
