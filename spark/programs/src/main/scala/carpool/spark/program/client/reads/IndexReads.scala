package carpool.spark.program.client.reads

import carpool.link.Digest
import carpool.metadata.index.{Demand, TableIndex}
import carpool.spark.plan.{ChunkScan, Shortcuts}
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.plan.sharing.Indexes
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/** Has a program's query read its tables' indexes. See journal/programs-hand-over-plans.md. */
private[client] object IndexReads {

  /**
   * What the query reads in place of its own shuffles. It needs an active session.
   *
   * @param query with Carpool's exchanges
   * @param ask notes the demands in the register, and gives the indexes that the query may read
   */
  def of(job: String, query: SparkPlan)(
      ask: Seq[Demand] => Seq[TableIndex]
  ): Shortcuts = {
    val shufflesATable =
      query.exists(_.isInstanceOf[ShuffleExchangeExec]) && query.exists(_.isInstanceOf[ChunkScan])
    lazy val physical = PlanRules.beforeCutting(query)
    val demands = if (shufflesATable) Indexes.demands(readerName(job, physical), physical) else Nil
    val indexes = if (demands.isEmpty) Nil else ask(demands.toList)
    // No setting or function changes an index's stage, so all the program's queries have the same one.
    if (indexes.isEmpty) Shortcuts.Absent else Indexes.shortcuts(physical, indexes, salt = "")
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
