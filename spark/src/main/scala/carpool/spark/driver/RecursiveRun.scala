package carpool.spark.driver

import scala.collection.mutable

import carpool.link.Digest
import carpool.pool.{Decisions, Output}
import carpool.spark.plan.{JobPlan, Stage}

/** One try at an SQL job with a recursion, whose levels are planned one by one. */
private final class RecursiveRun(
    cluster: HostContext,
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
    val written = host.outputOf(claim(last))
    val columns = plan.format.columns.json
    new Output(last.id.hex, written.files, columns, java.util.Map.of(), written.choices)
  }

  /** Once each, although every level may read the same shuffle of a table. */
  private def claim(last: Stage): Stage = {
    last.lineage.filter(stage => claimed.add(stage.id)).foreach(host.claim)
    last
  }
}
