package carpool.spark.night

import scala.collection.mutable

import carpool.link.Digest
import carpool.metadata.jobs.{Decisions, Output}
import carpool.spark.host.{HostContext, HostedRun}
import carpool.spark.plan.Stage
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.stage.{StageOptions, StageRuns}

/** One try at an SQL job with a recursion, whose levels are planned one by one. */
private[spark] final class RecursiveRun(
    podContext: HostContext,
    runs: StageRuns,
    name: String,
    plan: JobPlan,
    stageOptions: StageOptions
) extends HostedRun(podContext, runs, name, plan.decisions, stageOptions) {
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
