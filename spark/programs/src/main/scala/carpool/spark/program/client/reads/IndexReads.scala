package carpool.spark.program.client.reads

import carpool.link.Digest
import carpool.spark.adaptive.ChunkSample
import carpool.spark.plan.{ChunkScan, Shortcuts, Snapshot, Stage}
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.plan.sharing.Indexes
import carpool.spark.program.protocol.IndexSource
import carpool.spark.task.{InputCountExec, RowsBroadcast}
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.physical.SinglePartition
import org.apache.spark.sql.execution.{FilterExec, SparkPlan}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/** Has a program's query read its tables' indexes. See journal/programs-hand-over-plans.md. */
private[client] object IndexReads {

  /**
   * What the query reads in place of its own shuffles. It needs an active session.
   *
   * @param query with Carpool's exchanges
   * @param fetch runs a stage of one partition, and gives its blocks
   * @param runsOnce see `Indexes.shortcutsOfProgram`, also for `mayBeCoded`
   */
  def of(
      job: String,
      query: SparkPlan,
      source: IndexSource,
      fetch: Stage => Array[Byte],
      runsOnce: Boolean
  )(mayBeCoded: Snapshot => Boolean): Shortcuts =
    if (
      !query.exists(_.isInstanceOf[ShuffleExchangeExec]) || !query.exists(_.isInstanceOf[ChunkScan])
    )
      Shortcuts.Absent
    else {
      val physical = PlanRules.beforeCutting(query)
      val demands = Indexes.measuredDemands(readerName(job, physical), physical) {
        (demand, scan, test) =>
          ChunkSample
            .ofTable(scan)
            .filter(_ => source.mayFound(demand))
            .map(partPassing(_, test, fetch))
      }
      val indexes = if (demands.isEmpty) Nil else source.serving(demands.toList)
      Indexes.shortcutsOfProgram(physical, indexes, runsOnce)(mayBeCoded)
    }

  private def partPassing(
      sample: ChunkScan,
      test: Expression,
      fetch: Stage => Array[Byte]
  ): Double = {
    val counts = InputCountExec(FilterExec(test, sample.only(test.references)))
    val stage = new Stage(counts, Some(SinglePartition), None, salt = "")
    val passed = RowsBroadcast.decode(fetch(stage), stage.schema).map(_.getLong(1)).sum
    passed.toDouble / sample.snapshot.chunks.map(_.rows).sum.max(1)
  }

  /**
   * Two queries of one notebook or dbt project are two readers. A query stays the same reader in a
   * restart and on the next night, although its expressions' ids and its dates are then others.
   */
  private def readerName(job: String, physical: SparkPlan): String = {
    val steps = physical.collect {
      case scan: ChunkScan => s"${scan.snapshot.table.name} ${scan.columns}"
      case step => s"${step.nodeName} ${step.expressions.map(_.map(_.nodeName))}"
    }
    s"$job#${Digest.of(steps.mkString("\n").getBytes).hex.take(6)}"
  }
}
