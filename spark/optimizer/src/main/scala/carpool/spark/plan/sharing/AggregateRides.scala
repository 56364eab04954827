package carpool.spark.plan.sharing

import carpool.spark.plan.{ChunkScan, JobSettings, ScanUse, Shortcuts, Stage, StageScan}
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * Lets a job's partial aggregate read a shuffle that other jobs share, in place of the table. A chunk
 * of a large log has few rows of any one key, but a partition has them all, so the aggregate can shrink
 * them there. Its groups then go to the same partitions as before, and the job's bytes stay the same.
 * See journal/aggregate-rides.md.
 *
 * @param others the job's other shortcuts, which go first
 * @param shared the night's shared stages
 */
private[plan] final class AggregateRides(
    others: Shortcuts,
    job: SparkPlan,
    shared: Seq[(Shortcuts.Keys, Stage)]
) extends Shortcuts {
  import AggregateRides._

  override def in(plan: SparkPlan): ShuffleExchangeExec => Option[SparkPlan] = {
    val other = others.in(plan)
    exchange =>
      other(exchange).orElse(rideOf(exchange).map { ride =>
        val to = Some(exchange.outputPartitioning)
        val stage = new Stage(ride.over(ride.shuffle), to, None, ride.shuffle.stage.salt, false)
        StageScan(stage).copy(output = exchange.output)
      })
  }

  override def aggregates: Seq[Shortcuts.Aggregate] = {
    lazy val other = others.in(job)
    job
      .collect { case exchange: ShuffleExchangeExec => exchange }
      .flatMap(exchange => rideOf(exchange).filter(_ => other(exchange).isEmpty))
  }

  override def byFewerKeys: Seq[Shortcuts.Keys] = others.byFewerKeys ++ aggregates.map(_.keys)

  override def without(avoided: Seq[Shortcuts.Keys]): Shortcuts =
    new AggregateRides(others.without(avoided), job, shared).withoutAggregatesOn(avoided)

  override def withoutAggregatesOn(avoided: Seq[Shortcuts.Keys]): Shortcuts =
    new AggregateRides(others, job, shared.filterNot(it => avoided.contains(it._1)))

  private def rideOf(exchange: ShuffleExchangeExec): Option[Shortcuts.Aggregate] = {
    val rides = for {
      partial <- ScanUse.partialAggregateUnder(exchange).toSeq
      scan <- ScanUse.scanUnder(partial.child).toSeq
      if scan.snapshot.plannedRows / TimesMinRows >= JobSettings.minRowsToSplit(job.session)
      if exchange.outputPartitioning
        .isInstanceOf[HashPartitioning] && exchange.subqueriesAll.isEmpty
      (keys, stage) <- shared if keys.columns.forall(scan.columns.contains)
      columns <- positionsIn(stage, scan)
    } yield Shortcuts.Aggregate(keys, exchange.child, scan, StageScan(stage, columns, scan.output))
    rides.minByOption(_.shuffle.stage.id.hex)
  }
}

private object AggregateRides {

  /** On a smaller table, waiting for the shared stage and two samples costs more than can be saved. */
  private val TimesMinRows = 100

  /** Where the stage has the scan's columns, if it has all the same rows and blanks none of those. */
  private def positionsIn(stage: Stage, scan: ChunkScan): Option[Seq[Int]] = stage.plan match {
    case ProjectExec(values, all: ChunkScan) if all.snapshot.identity == scan.snapshot.identity =>
      Some(scan.columns.map(all.columns.indexOf))
        .filter(_.forall(at => values.lift(at).exists(_.isInstanceOf[Attribute])))
    case all: ChunkScan if all.snapshot.identity == scan.snapshot.identity =>
      Some(scan.columns.map(all.columns.indexOf)).filterNot(_.contains(-1))
    case _ => None
  }
}
