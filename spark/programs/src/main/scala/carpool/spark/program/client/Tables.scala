package carpool.spark.program.client

import java.nio.file.Path
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.catalog.{
  AppendCondition,
  Catalog,
  CatalogBatch,
  LoadHistory,
  ReplacedSegments,
  Segment,
  Table
}
import carpool.metadata.common.{Json, UserError}
import carpool.metadata.jobs.{ApplicationSpec, Job, ProgramReads}
import carpool.spark.load.{LoadRequest, TableLoad}
import carpool.spark.load.TableLoad.Remainder
import carpool.spark.load.source.{Source, Workers}
import carpool.spark.plan.{Snapshot, StoredTable}
import carpool.spark.process.Progress
import carpool.spark.program.protocol.Launch
import carpool.spark.tables.TableShape
import com.google.common.cache.CacheBuilder
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * The pool's tables as a program sees them: as they were when its night was submitted, with its own
 * writes and those of the jobs that it needs. A notebook sees the latest, and so does a program
 * that has started a stream. Thread-safe.
 */
private final class Tables(
    pool: Pool,
    job: Job,
    launch: Launch,
    recorder: Option[ReadsRecorder],
    requireIntactFiles: () => Unit
) {
  private val catalog = launch.mandate.fold(pool.catalog)(pool.catalog.under)
  private val snapshots = CacheBuilder.newBuilder.weakValues.build[Tables.Content, Snapshot]()
  private val lastSeen = CacheBuilder.newBuilder.weakKeys.build[Table, Table]()
  private val isServer = ApplicationSpec.isServer(job)
  @volatile private var seesLatest = isServer
  private val changed = ConcurrentHashMap.newKeySet[String]()
  private val replayed = ConcurrentHashMap.newKeySet[String]()

  val replay: Option[Replay] = launch.replay.map { inputs =>
    val reads = Json.fromBytes(inputs.reads, classOf[ProgramReads]).expanded
    val replaced = if (launch.isReplayOnPod) Nil else pool.holdings.tables.asScala.toSeq
    new Replay(reads, inputs.folder.map(Path.of(_)), () => stored, replaced)
  }

  /** Where this thread's writes wait, within [[together]]. */
  private val batch = new ThreadLocal[Option[CatalogBatch]] {
    override def initialValue(): Option[CatalogBatch] = None
  }

  /** The program goes on reading these, even if a later night runs the jobs that it needs again. */
  private val outputs =
    (if (launch.isReference) pool.journal.inputs.outputsFor(job)
     else pool.journal.inputs.outputsAtStart(job)).asScala.toSeq

  def all: Seq[Table] = {
    val loaded = stored
    // While an output is unchanged, the journal knows best which nodes have it.
    val latest = pool.journal.inputs.outputsFor(job).asScala
    val needed = outputs.map { first =>
      latest.find(it => it.name == first.name && it.segmentIds == first.segmentIds).getOrElse(first)
    }
    val others = (needed ++ loaded).distinctBy(_.name).filterNot(it => isReplayed(it.name))
    (others.flatMap(visible) ++ replay.toSeq.flatMap(_.tables(loaded))).sortBy(_.name)
  }

  /**
   * A stream's checkpoint says what all earlier runs have done, even those since the night's
   * submission. The tables that it reads must have their rows too.
   */
  def followLatest(): Unit = seesLatest = true

  def find(name: String): Option[Table] = all.find(_.name.equalsIgnoreCase(name))

  /**
   * The same object while the table has the same rows, wherever its chunks move. Otherwise Spark
   * would not find a query in its cache.
   */
  def snapshotOf(table: Table): Snapshot = {
    val snapshot = snapshots.get(Tables.contentOf(table), () => new Snapshot(table))
    if (snapshot.table ne table) lastSeen.put(snapshot.table, table)
    snapshot
  }

  /** The snapshot's table, with the holders that its chunks had when it was last looked up. */
  def located(snapshot: Snapshot): Table = {
    if (launch.isReference) Replay.requireRowsOf(snapshot)
    Option(lastSeen.getIfPresent(snapshot.table)).getOrElse(snapshot.table)
  }

  /** The same table as the program reads it now. */
  def current(seen: Snapshot): Snapshot =
    if (launch.isReference && !isReplayed(seen.table.name)) seen
    else {
      val committed = seen.table.requireSameAs(find(seen.table.name).toJava)
      batch.get.fold(snapshotOf(committed))(waiting => new Snapshot(waiting.withWrites(committed)))
    }

  /** The appends and overwrites that `body` makes on this thread wait for the batch's commit. */
  def together[T](body: CatalogBatch => T): T = Using.resource(new CatalogBatch(catalog)) { fresh =>
    batch.set(Some(fresh))
    try body(fresh)
    finally batch.remove()
  }

  /** What an overwrite of some partitions applies to: the table with everyone's changes. */
  def latest(seen: Snapshot): Snapshot =
    if (launch.isReference) seen
    else new Snapshot(seen.table.requireSameAs(forWrites.table(seen.table.name)))

  /** The segments of `seen` that are gone from `latest`, but that this program or its needs read. */
  def droppedSince(seen: Snapshot, latest: Snapshot): Seq[Segment] =
    if (isServer || launch.isReference) Nil
    else {
      val record = pool.journal.job(job.name).get
      // Before it started a stream, it may have read its night's version.
      val ofNight =
        if (!seesLatest) Nil
        else pool.snapshots.read.tablesFor(record).asScala.filter(_.name == seen.table.name)
      val earlier =
        (pool.snapshots.earlierVersionsBehind(record, seen.table.name).asScala ++ ofNight)
          .filter(_.schemaJson == seen.table.schemaJson)
      val kept = latest.table.segmentIds
      (seen.table +: earlier.toSeq)
        .flatMap(_.segments.asScala)
        .distinctBy(_.id)
        .filterNot(it => kept.contains(it.id))
    }

  /** Whether a write must find out what it replaces. The reference seldom does. */
  def needsRewrite(name: String): Boolean = replay.forall(_.needsSparedRows(name))

  /**
   * The job records each change that it makes. The run that makes its lost output again changes
   * nothing, so it must not be told that any other change is done.
   *
   * @param change tells it from all other changes to that name, apart from the rows that it adds
   */
  def accounting[T](name: String, change: String)(body: => T): T =
    if (FileTables.owns(name)) body
    else {
      if (launch.isReplayOnPod) replay.get.requireMade(name, change)
      val result = body
      recorder.foreach(_.noteChange(name, change))
      result
    }

  def drop(name: String): Boolean = accounting(name, "drop") {
    if (launch.isReference) { replayChange(name, Nil); true }
    else changing(name)(catalog.drop(name))
  }

  def rename(from: String, to: String): Unit = accounting(from, s"rename to $to") {
    if (launch.isReference) Seq(from, to).foreach(replayChange(_, Nil))
    else changing(from)(changing(to)(catalog.rename(from, to)))
  }

  /** The properties of each database but the default one, by its name. */
  def databases: Map[String, java.util.Map[String, String]] = catalog.databases.asScala.toMap

  def createDatabase(name: String, properties: java.util.Map[String, String]): Unit =
    if (!launch.isReference) changingAll(Nil)(catalog.createDatabase(name, properties))

  def dropDatabase(name: String, cascade: Boolean): Unit = {
    val inside = all.map(_.name).filter(_.startsWith(s"$name."))
    // To the reference every database seems to exist, so `IF EXISTS` lets a missing one through.
    if (!launch.isReference || inside.nonEmpty)
      accounting(name, "drop database") {
        if (launch.isReference) inside.foreach(replayChange(_, Nil))
        else changingAll(inside)(catalog.dropDatabase(name, cascade))
      }
  }

  /** Replaces the whole table, provided that it is still as the program saw it. */
  def overwrite(table: TableShape, source: Source, rewrite: Rewrite): Unit = {
    val wish = writing(table, rewrite).copy(overwrite = rewrite.whole)
    changing(table.name)(load(wish, forWrites, Seq(source))(_.run(source)))
  }

  /** Throws [[TableAlreadyExistsException]] if someone else has created the table first. */
  def create(table: TableShape, source: Source, rewrite: Rewrite): Unit = {
    val isNew: AppendCondition =
      now => if (now.isPresent) throw new TableAlreadyExistsException(table.name)
    append(table, source, rewrite.copy(condition = isNew), Nil)
  }

  /** In the same step it removes the rewritten segments, and adds their `spared` rows again. */
  def append(table: TableShape, source: Source, rewrite: Rewrite, spared: Seq[Remainder]): Unit = {
    // Loading would otherwise begin by comparing the columns with those of another table.
    rewrite.condition.require(forWrites.table(table.name))
    val replaced = new ReplacedSegments(rewrite.segmentIds.asJava, rewrite.droppedIds.asJava)
    val wish = writing(table, rewrite).copy(
      append = true,
      replaced = replaced,
      condition = rewrite.condition
    )
    changing(table.name)(load(wish, forWrites, source +: spared.map(_.rows))(_.run(source, spared)))
  }

  /**
   * As in Spark, a view or a frame that is older than the program's own writes sees them too. A
   * server's, which may be days old, sees anyone's.
   */
  def upToDate(plan: LogicalPlan): LogicalPlan =
    Tables.withSuccessors(plan, all)(isFollowed, successorOf)

  /** A table that the plan reads, but that has since been dropped, renamed or replaced. */
  def lostBy(plan: LogicalPlan): Option[String] = plan.collectWithSubqueries {
    case StoredTable(old, _) if isFollowed(old) && successorOf(old, all).isEmpty => old.table.name
  }.headOption

  /**
   * Stands for a change in the reference. Of a table that [[replay]] does not cover, it sees from then
   * on all that the job saved there.
   */
  def replayChange(name: String, sources: => Seq[Source]): Unit =
    if (!isReplayed(name)) replayed.add(name.toLowerCase)
    else {
      changed.add(name)
      Using.resource(new Workers(Tables.LoadThreads))(replay.get.change(name, sources, _))
    }

  def load(name: String)(run: TableLoad => Unit): Unit = load(request(name), catalog)(run)

  private def stored: Seq[Table] = {
    val view = pool.snapshots.read
    (if (seesLatest) view.latest else view.tablesFor(pool.journal.job(job.name).get)).asScala.toSeq
  }

  private def isReplayed(name: String): Boolean = replay.exists(_.covers(name))

  private def isFollowed(old: Snapshot): Boolean =
    (seesLatest || changed.contains(old.table.name)) &&
      (snapshots.getIfPresent(Tables.contentOf(old.table)) eq old)

  private def successorOf(old: Snapshot, tables: Seq[Table]): Option[Snapshot] =
    tables
      .find(_.name.equalsIgnoreCase(old.table.name))
      .filter(_.id == old.table.id)
      .map(snapshotOf)
      .filter(_.schema.sql == old.schema.sql)

  private def writing(table: TableShape, rewrite: Rewrite) =
    request(table.name).copy(
      segmentPrefix = launch.segmentPrefix,
      definition = Some(table.definition),
      columns = Some(table.stored),
      inheritedFolders = rewrite.folders,
      foldersRead = rewrite.foldersRead,
      outsideRows = rewrite.outsideRows
    )

  private def changing[T](name: String)(change: => T): T = {
    if (outputs.exists(_.name == name)) throw new UserError(s"table $name is another job's output")
    changingAll(Seq(name))(change)
  }

  private def changingAll[T](names: Seq[String])(change: => T): T = {
    val recorded = names.filterNot(FileTables.owns)
    if (!names.exists(FileTables.owns)) requireIntactFiles()
    names.foreach(changed.add)
    for (reads <- recorder; name <- recorded) reads.beforeChange(name, find(name))
    val result = change
    for (reads <- recorder; name <- recorded) reads.afterChange(name, find(name))
    result
  }

  private def request(name: String) = LoadRequest(Application.poolDir, name, "")

  private def forWrites: Catalog = batch.get.fold(catalog)(_.catalog)

  private def load(request: LoadRequest, into: Catalog, sources: Seq[Source] = Nil)(
      run: TableLoad => Unit
  ): Unit =
    Using.resource(Tables.workersFor(sources)) { workers =>
      val load = new TableLoad(request, pool, into, workers, new Progress(None))
      run(load)
      val isSave = sources.nonEmpty
      if (isSave) Application.current.countSent(load.wireBytes)
    }

  private def visible(table: Table): Option[Table] = {
    val segments = table.segments.asScala.filter(isVisible(table.name))
    Option.when(segments.nonEmpty || table.segments.isEmpty)(table.withSegments(segments.asJava))
  }

  private def isVisible(table: String)(segment: Segment): Boolean = launch.pins.forall { pins =>
    if (launch.owns(segment.id) && replayed.contains(table)) true
    else pins.get(table).fold(!launch.owns(segment.id))(_.contains(segment.id))
  }
}

private object Tables {
  private val LoadThreads = 3

  def workersFor(sources: Seq[Source]) = new Workers(
    if (sources.exists(_.hasLongRows)) 1 else LoadThreads
  )

  /** The catalog is read at most once, so that no commit falls between two of the plan's scans. */
  def withSuccessors(plan: LogicalPlan, catalog: => Seq[Table])(
      isFollowed: Snapshot => Boolean,
      successorOf: (Snapshot, Seq[Table]) => Option[Snapshot]
  ): LogicalPlan = {
    lazy val tables = catalog
    plan.transformWithSubqueries {
      case scan @ StoredTable(old, _) if isFollowed(old) =>
        successorOf(old, tables).fold(scan)(StoredTable(_, scan.output))
    }
  }

  /** All that a query can see of a table: it without its segments or history, and their ids. */
  private final case class Content(outline: Table, segmentIds: Seq[String])

  private def contentOf(table: Table) = Content(
    table.withSegments(java.util.List.of()).withHistory(LoadHistory.EMPTY),
    table.segments.asScala.map(_.id).toSeq
  )
}
