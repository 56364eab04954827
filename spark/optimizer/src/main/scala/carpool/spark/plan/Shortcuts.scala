package carpool.spark.plan

import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/** What a job reads from the stages that it shares with others. None of it changes the job's bytes. */
trait Shortcuts {

  /** For each of the plan's exchanges, what to read in its place. */
  def in(plan: SparkPlan): ShuffleExchangeExec => Option[SparkPlan]

  /** The shared stages that go by fewer keys than the job's own would, and so may be less even. */
  def byFewerKeys: Seq[Shortcuts.Keys]

  def without(avoided: Seq[Shortcuts.Keys]): Shortcuts

  /** The job's partial aggregates that read a shared stage, and then shuffle their groups. */
  def aggregates: Seq[Shortcuts.Aggregate] = Nil

  def withoutAggregatesOn(avoided: Seq[Shortcuts.Keys]): Shortcuts = this
}

object Shortcuts {

  /** @param columns of the table, by which a shared stage is partitioned */
  final case class Keys(table: Snapshot, columns: Seq[Int], partitions: Int)

  /** @param steps a partial aggregate of `table`, whose rows `shuffle` has too */
  final case class Aggregate(keys: Keys, steps: SparkPlan, table: ChunkScan, shuffle: StageScan) {
    def over(rows: SparkPlan): SparkPlan = steps.transformUp { case _: ChunkScan => rows }
  }

  object Absent extends Shortcuts {
    override def in(plan: SparkPlan): ShuffleExchangeExec => Option[SparkPlan] = _ => None
    override def byFewerKeys: Seq[Keys] = Nil
    override def without(avoided: Seq[Keys]): Shortcuts = this
  }
}
