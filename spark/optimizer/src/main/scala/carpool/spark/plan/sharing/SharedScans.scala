package carpool.spark.plan.sharing

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.metadata.index.TableIndex
import carpool.spark.plan.{
  ByStripes,
  ChunkScan,
  IndexStage,
  JobSettings,
  ScanUse,
  Shortcuts,
  Stage,
  TableCuts
}
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.task.SpreadExec
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SparkPlan}

/**
 * Has the queries read the indexes that serve them. Where several others shuffle the same table by the
 * same columns, it maps and sends their columns once and lets each filter afterwards. Either way a job's
 * output is byte for byte what it would be alone. See journal/indexes.md and journal/sharing.md.
 */
final class SharedScans private[plan] (queries: Seq[SharedScans.Query], indexes: Seq[TableIndex]) {
  import SharedScans._

  def this(jobs: Seq[JobPlan], indexes: Seq[TableIndex] = Nil)(implicit unused: DummyImplicit) =
    this(
      jobs
        .filterNot(_.regroupsPartitions)
        .map(job => SharedScans.Query(job.decisions.salt, job.physical, ScanUse.in(job.physical))),
      indexes
    )

  /** By the query's position, and by what a use of it needs of which table. */
  private val scans = mutable.Map.empty[(Int, String, Int, ScanUse.Needs), SharedScan]

  private def note(query: Int, use: ScanUse, scan: SharedScan): Unit =
    scans(keyOf(query, use)) = scan

  private def keyOf(query: Int, use: ScanUse) =
    (query, use.scan.snapshot.identity, use.partitions, use.needs)

  locally {
    val all = for ((query, at) <- queries.zipWithIndex; use <- query.riders) yield at -> use
    val indexed = for {
      (query, at) <- queries.zipWithIndex
      if query.physical.exists {
        case scan: ChunkScan => indexes.exists(_.table == scan.snapshot.table.name)
        case _ => false
      }
      (use, index) <- query.physical.session.withActive {
        Indexes
          .candidatesIn(query.physical)
          .filterNot(it => query.unshared(it.needs))
          .flatMap(it => Indexes.servingOne(it, indexes).map(it -> _))
      }
    } yield {
      // A use by more keys than the index has takes the stripes that the other jobs have for it.
      val stripes = (use +: all.map(_._2))
        .flatMap(_.stripes)
        .find(_.routing.isLike(index.routing))
        .orElse(IndexStage.stripesOf(index, use.scan.snapshot).toOption.flatten)
      (at, use, index, stripes)
    }
    indexed
      .groupBy { case (at, use, index, stripes) =>
        val table = use.scan.snapshot
        // Only in an SQL job is a chunk sure to have been left out by a filter that the job still has.
        val chunks = if (queries(at).riders.isEmpty) Seq(table.identity) else table.segmentIds
        (queries(at).salt, index, chunks, stripes.map(it => it.identity -> it.table.identity))
      }
      .values
      .foreach { readers =>
        val (first, use, index, stripes) = readers.head
        val stage = use.exchange.session.withActive {
          IndexStage.routed(
            index.withCuts(java.util.List.of()),
            chunksOf(readers.map(_._2)),
            stripes,
            queries(first).salt,
            isPrunedByFilters = queries(first).riders.nonEmpty
          )
        }
        for (
          it <- stage; scan = new SharedScan(it, it.keys, blanksColumns = false); reader <- readers
        )
          note(reader._1, reader._2, scan)
      }
    all
      .filter { case (at, use) => !scans.contains(keyOf(at, use)) }
      .groupBy { case (at, use) => groupOf(queries(at).salt, use) }
      .foreach { case (group, uses) =>
        for (riders <- groupByKeys(uses.map(_._2)) if riders.size > 1) {
          val ride = riders.head.exchange.session.withActive(rideOf(riders, group.salt))
          for ((at, use) <- uses if riders.exists(_ eq use)) note(at, use, ride)
        }
      }
    for ((query, at) <- queries.zipWithIndex; use <- query.bare if !scans.contains(keyOf(at, use)))
      note(at, use, use.exchange.session.withActive(rideOf(Seq(use), query.salt)))
  }

  /**
   * The last stage of one of its jobs. If the job is planned again, the uses that are unchanged still
   * share.
   */
  def stagesOf(job: JobPlan): Stage = {
    val salt = job.decisions.salt
    val shared = scans.toSeq.collect {
      case ((query, _, _, _), scan) if queries(query).salt == salt => scan.keys -> scan.stage
    }
    job.cut(salt, new AggregateRides(shortcutsOf(job.physical), job.physical, shared.distinct))
  }

  private[plan] def shortcutsOf(physical: SparkPlan): Shortcuts =
    new OfJob(queries.indexWhere(_.physical eq physical), physical, Nil)

  private final class OfJob(query: Int, physical: SparkPlan, avoided: Seq[Shortcuts.Keys])
      extends Shortcuts {
    override def in(plan: SparkPlan): ShuffleExchangeExec => Option[SparkPlan] = {
      val uses = ScanUse.in(plan)
      exchange =>
        uses
          .find(_.exchange eq exchange)
          .fold(inLanes(exchange))(it => scanOf(it).map(_.readBy(it)))
    }

    /** A side that a split join deals by its table's cuts reads the index that served it unsplit. */
    private def inLanes(exchange: ShuffleExchangeExec): Option[SparkPlan] = for {
      spread <- SpreadExec.routing(exchange.child, exchange.outputPartitioning)
      cuts = spread.plan.cuts if cuts.nonEmpty
      byHash = HashPartitioning(spread.keys, spread.plan.partitions)
      unsplit = ShuffleExchangeExec(byHash, TableCuts.without(exchange.child, spread))
      use <- ScanUse.in(unsplit).find(_.exchange eq unsplit)
      whole <- scans.iterator
        .filter { case (key, _) => key.copy(_4 = key._4.copy(stripes = None)) == keyOf(query, use) }
        .map(_._2.stage)
        .collectFirst { case stage: IndexStage if stage.keys == use.keys => stage }
      if mayHaveCuts(whole.index, use, cuts)
      stage <- whole.withCuts(cuts)
    } yield new SharedScan(stage, use.keys, blanksColumns = false)
      .readInLanes(use, exchange.child, spread)

    /** New cuts shuffle the whole index again. A program, or a job on a few days, is no reason for that. */
    private def mayHaveCuts(index: TableIndex, use: ScanUse, cuts: Seq[String]): Boolean = {
      val table = use.scan.snapshot
      val frozen = indexes
        .filter(it => it.table == index.table && it.isBy(index.key, index.routing))
        .flatMap(_.routing.cuts.asScala)
      frozen.isEmpty || frozen == cuts ||
      queries(query).riders.nonEmpty && 2 * table.chunks.size > table.table.chunks.size
    }

    override def byFewerKeys: Seq[Shortcuts.Keys] = ScanUse.in(physical).flatMap { use =>
      scanOf(use).filter(_.hasFewerKeysThan(use)).map(_.keys)
    }

    override def without(more: Seq[Shortcuts.Keys]): Shortcuts =
      new OfJob(query, physical, avoided ++ more)

    private def scanOf(use: ScanUse) = scans
      .get(keyOf(query, use))
      .filterNot(scan => scan.hasFewerKeysThan(use) && avoided.contains(scan.keys))
  }
}

private[plan] object SharedScans {

  /**
   * @param riders its uses that may share a shuffle which is no index
   * @param bare those that shuffle the table's own columns even alone, and take their steps afterwards
   * @param unshared the needs of the uses that must take their steps before their own shuffle
   */
  final case class Query(
      salt: String,
      physical: SparkPlan,
      riders: Seq[ScanUse],
      bare: Seq[ScanUse] = Nil,
      unshared: Set[ScanUse.Needs] = Set.empty
  )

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

  /** A chunk that one of the uses had pruned holds no row that passes that use's filter. */
  private def chunksOf(uses: Seq[ScanUse]) =
    uses.head.scan.snapshot.only(uses.map(_.scan.snapshot.places).reduce(_ | _))

  /** One stage for several uses. The first of them has its keys. */
  private def rideOf(riders: Seq[ScanUse], salt: String): SharedScan = {
    val snapshot = chunksOf(riders)
    val table = DataTypeUtils.toAttributes(snapshot.schema)
    val columns = riders.flatMap(_.scan.columns).distinct.sorted
    def wantedBy(uses: Seq[ScanUse]): Option[Expression] =
      Option.when(uses.forall(_.condition.nonEmpty)) {
        uses.flatMap(_.conditionOn(table)).distinct.reduce(Or)
      }
    val scan: SparkPlan = ChunkScan(snapshot, columns, columns.map(table))
    val wanted = wantedBy(riders)
    val tested = riders.head.keys ++
      riders.flatMap(_.condition).flatMap(_.collect { case bound: BoundReference => bound.ordinal })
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
    val by = riders.head.keys.map(table)
    val stage = riders.head.stripes match {
      case Some(of) =>
        new Stage(rows, Some(ByStripes(by.head, of)), Some(of.sampleStage(salt)), salt)
      case None => new Stage(rows, Some(HashPartitioning(by, riders.head.partitions)), None, salt)
    }
    new SharedScan(stage, riders.head.keys, blanksColumns = true)
  }
}
