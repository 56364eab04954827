package carpool.spark.plan.sharing

import scala.collection.mutable

import carpool.spark.plan.{ByStripes, ChunkScan, JobSettings, ScanUse, Shortcuts, Stage, StageScan}
import carpool.spark.plan.jobs.JobPlan
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, SinglePartition}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SparkPlan}

/**
 * Where several jobs shuffle the same table by the same columns, maps and sends their columns once
 * and lets each job filter afterwards. A partition's rows keep their order, so a job's output is
 * byte for byte what it would be alone. See journal/sharing.md.
 */
final class SharedScans private[plan] (usesWithSalts: Iterable[(String, ScanUse)]) {
  import SharedScans._

  def this(jobs: Seq[JobPlan]) = this(
    jobs
      .filterNot(_.regroupsPartitions)
      .flatMap(job => ScanUse.in(job.physical).map(job.decisions.salt -> _))
  )

  private val rides = mutable.Map.empty[(Group, ScanUse.Needs), Ride]

  usesWithSalts.toSeq
    .map { case (salt, use) => groupOf(salt, use) -> use }
    .groupMap(_._1)(_._2)
    .foreach { case (group, uses) =>
      for (riders <- groupByKeys(uses) if riders.size > 1) {
        val ride = riders.head.exchange.session.withActive(new Ride(riders, group.salt))
        riders.foreach(use => rides(group -> use.needs) = ride)
      }
    }

  /** The job's last stage. If the job is planned again, the uses that are unchanged still share. */
  def stagesOf(job: JobPlan): Stage = {
    val salt = job.decisions.salt
    val shared = rides.toSeq.collect {
      case ((group, _), ride) if group.salt == salt => ride.keys -> ride.stage
    }
    val own = shortcutsOf(salt, job.physical)
    job.cut(salt, new AggregateRides(own, job.physical, shared.distinct))
  }

  private[plan] def shortcutsOf(salt: String, physical: SparkPlan): Shortcuts =
    new OfJob(salt, physical, Nil)

  private[plan] def stageOf(salt: String, use: ScanUse): Option[Stage] =
    rides.get(groupOf(salt, use) -> use.needs).map(_.stage)

  private final class OfJob(salt: String, physical: SparkPlan, avoided: Seq[Shortcuts.Keys])
      extends Shortcuts {
    override def in(plan: SparkPlan): ShuffleExchangeExec => Option[SparkPlan] = {
      val uses = ScanUse.in(plan)
      exchange => uses.find(_.exchange eq exchange).flatMap(use => rideOf(use).map(_.readBy(use)))
    }

    override def byFewerKeys: Seq[Shortcuts.Keys] = ScanUse.in(physical).flatMap { use =>
      rideOf(use).filter(_.hasFewerKeysThan(use)).map(_.keys)
    }

    override def without(more: Seq[Shortcuts.Keys]): Shortcuts =
      new OfJob(salt, physical, avoided ++ more)

    private def rideOf(use: ScanUse) = rides
      .get(groupOf(salt, use) -> use.needs)
      .filterNot(ride => ride.hasFewerKeysThan(use) && avoided.contains(ride.keys))
  }
}

private[plan] object SharedScans {

  /** Only uses of the same group can share a stage. */
  private final case class Group(
      salt: String,
      settings: JobSettings,
      table: String,
      segments: Seq[String],
      partitions: Int
  )

  private def groupOf(salt: String, use: ScanUse) = Group(
    salt,
    JobSettings.of(use.exchange.session),
    use.scan.snapshot.table.name,
    use.scan.snapshot.segmentIds,
    use.partitions
  )

  /** By the job's position, the uses that would share a stage with `use` if no job had stripes. */
  def ridersBeside(job: JobPlan, use: ScanUse, jobs: Seq[JobPlan]): Map[Int, Seq[ScanUse]] = {
    val uses = jobs.map { other =>
      ScanUse
        .in(other.prepared)
        .filter(groupOf(other.decisions.salt, _) == groupOf(job.decisions.salt, use))
    }
    val riders = groupByKeys(use +: uses.flatten).head
    uses.indices
      .map(at => at -> uses(at).filter(it => riders.exists(_ eq it)))
      .filter(_._2.nonEmpty)
      .toMap
  }

  /**
   * Plain uses only ever gain by sharing. Any other might send next to nothing by itself, so it
   * comes along only where nearly all that it needs is being sent anyway.
   */
  private def groupByKeys(uses: Seq[ScanUse]): Seq[Seq[ScanUse]] = {
    val (plain, others) = uses.partition(_.isPlain)
    def layout(use: ScanUse) = use.keys -> use.needs.stripes
    val groups = plain.map(layout).distinct.map(same => plain.filter(layout(_) == same))
    def suits(use: ScanUse)(group: Seq[ScanUse]) = {
      val (keys, whole) = (group.head.keys, group.filter(_.takesNearlyAllRows))
      val keysFit =
        if (use.needsEveryKey) layout(use) == layout(group.head) else keys.forall(use.keys.contains)
      keysFit && whole.nonEmpty && use.scan.columns.diff(whole.flatMap(_.scan.columns)).size <= 1
    }
    val joiners = others.groupBy(use => groups.indexWhere(suits(use)))
    groups.zipWithIndex.map { case (group, index) => group ++ joiners.getOrElse(index, Nil) }
  }

  /** One stage for several uses. The first of them has its keys. */
  private final class Ride(riders: Seq[ScanUse], salt: String) {

    /** A chunk that one rider had pruned holds no row that passes that rider's filter. */
    private val snapshot =
      riders.head.scan.snapshot.only(riders.map(_.scan.snapshot.places).reduce(_ | _))
    private val table = DataTypeUtils.toAttributes(snapshot.schema)
    private val columns = riders.flatMap(_.scan.columns).distinct.sorted

    val keys: Shortcuts.Keys = Shortcuts.Keys(snapshot, riders.head.keys, riders.head.partitions)

    def hasFewerKeysThan(use: ScanUse): Boolean = use.exchange.outputPartitioning match {
      case own: HashPartitioning => own.expressions.size > keys.columns.size
      case _ => false
    }

    val stage = {
      val scan: SparkPlan = ChunkScan(snapshot, columns, columns.map(table))
      val wanted = wantedBy(riders)
      val tested = riders.head.keys ++
        riders
          .flatMap(_.condition)
          .flatMap(_.collect { case bound: BoundReference => bound.ordinal })
      // A column that only some riders read is left empty in the rows that they don't want.
      val values = columns.map { column =>
        wantedBy(riders.filter(_.scan.columns.contains(column))) match {
          case Some(test) if !wanted.contains(test) && !tested.contains(column) =>
            val blank = Literal(null, table(column).dataType)
            Alias(If(test, table(column), blank), table(column).name)()
          case _ => table(column)
        }
      }
      val rows = ProjectExec(values, wanted.fold(scan)(FilterExec(_, scan)))
      val by = keys.columns.map(table)
      riders.head.stripes match {
        case Some(of) =>
          val sample = new Stage(of.samplePlan, Some(SinglePartition), None, salt)
          new Stage(rows, Some(ByStripes(by.head, of)), Some(sample), salt)
        case None => new Stage(rows, Some(HashPartitioning(by, keys.partitions)), None, salt)
      }
    }

    private def wantedBy(uses: Seq[ScanUse]): Option[Expression] =
      Option.when(uses.forall(_.condition.nonEmpty)) {
        uses.flatMap(conditionOf(_, table)).distinct.reduce(Or)
      }

    private def conditionOf(use: ScanUse, column: Int => Attribute): Option[Expression] =
      use.condition
        .reduceOption(And)
        .map(_.transform { case BoundReference(at, _, _) => column(at) })

    /** The job's own steps see only rows that meet its condition, so never a blanked column. */
    def readBy(use: ScanUse): SparkPlan = use.steps.transformUp { case scan: ChunkScan =>
      val shared: SparkPlan = StageScan(stage, scan.columns.map(columns.indexOf), scan.output)
      val own = scan.columns.zip(scan.output).toMap
      // Tested as a whole, so that Spark goes on treating the columns as nullable.
      conditionOf(use, own).fold(shared)(test =>
        FilterExec(EqualNullSafe(test, Literal(true)), shared)
      )
    }
  }
}
