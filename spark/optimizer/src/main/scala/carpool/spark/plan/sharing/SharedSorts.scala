package carpool.spark.plan.sharing

import carpool.metadata.jobs.Decisions.StripedKey
import carpool.spark.plan.{ByStripes, ChunkScan, JobSettings, KeyStripes, ScanUse}
import carpool.spark.plan.jobs.JobPlan
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/** Chooses the jobs of a night that get [[KeyStripes]]. See journal/key-stripes.md. */
object SharedSorts {

  /** The tables that are joined to the sorted one may lose their coding, so they must be far smaller. */
  private val MaxJoinedPart = 1.0 / 3

  /**
   * Gives stripes to each sort of a whole table that could share a shuffle by its leading key, and to the
   * jobs that read that shuffle.
   *
   * @param isSettled by position, whether a job must keep the decisions that it has
   */
  def choose(jobs: Seq[JobPlan], isSettled: Int => Boolean = _ => false): Seq[JobPlan] = {
    val sorts = for {
      (job, at) <- jobs.zipWithIndex if job.mayHaveStripes
      sort <- job.physical.session.withActive(KeyStripes.sortOf(job.prepared))
      minRows <- JobSettings.stripesFromRows(job.physical.session)
      table = sort.use.scan.snapshot
      if table.plannedRows >= minRows && table.chunks.size == table.table.chunks.size &&
        sort.use.takesNearlyAllRows
    } yield at -> sort.use
    sorts.sortBy(-_._2.scan.snapshot.plannedBytes).foldLeft(jobs) { case (plans, (at, sort)) =>
      val table = sort.scan.snapshot
      val key = new StripedKey(table.table.name, table.schema(sort.keys.head).name)
      val isFree = plans.indices.filter { it =>
        plans(it).mayHaveStripes &&
        Option(plans(it).decisions.stripedKey).fold(!isSettled(it))(_ == key)
      }.toSet
      val riders = SharedScans
        .ridersBeside(plans(at), sort, plans.map(_.forStripes))
        .filter(it => isFree(it._1))
      val striped = riders.keys
        .map(it => it -> plans(it).forStripes.withStripes(key))
        .filter(it => stripedUses(it._2).nonEmpty)
        .toMap
      if (!isFree(at) || !pays(sort, striped.keys.toSeq.flatMap(riders), striped.values)) plans
      else plans.indices.map((striped + (at -> plans(at).withStripes(key))).orElse(plans))
    }
  }

  /** If the stripes turn out uneven, the sort's other columns have been sent for nothing. */
  private def pays(sort: ScanUse, riders: Seq[ScanUse], striped: Iterable[JobPlan]): Boolean = {
    val table = sort.scan.snapshot
    val sentAnyway = riders.filter(_.takesNearlyAllRows).flatMap(_.scan.columns).toSet
    val joined = striped
      .flatMap(_.physical.collect { case ShuffleExchangeExec(_: ByStripes, rows, _, _) => rows })
      .flatMap(_.collect { case scan: ChunkScan => scan.snapshot })
      .groupMapReduce(_.table.name)(_.plannedBytes)(_ max _) - table.table.name
    2 * sort.scan.columns.count(sentAnyway) >= sort.scan.columns.size &&
    joined.values.sum <= MaxJoinedPart * table.plannedBytes
  }

  private def stripedUses(job: JobPlan) = ScanUse.in(job.physical).filter(_.stripes.nonEmpty)
}
