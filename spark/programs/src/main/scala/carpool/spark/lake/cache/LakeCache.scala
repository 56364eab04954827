package carpool.spark.lake.cache

import java.util.Locale

import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

import carpool.link.Digest
import carpool.metadata.catalog.LakeUse
import carpool.metadata.common.UserError
import carpool.spark.load.ChunkRecipe
import carpool.spark.plan.{Snapshot, StoredTable}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, HiveTableRelation}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}

/**
 * Makes queries read a lake's tables from their copies in the pool, so that their first shuffles are
 * coded, shared and kept. The table's own library plans each scan, and only a copy of exactly those
 * files is read. Any obstacle leaves the scan as it was. See journal/lake-cache.md.
 *
 * @param listed the tables that the job has asked for: see [[CacheList]]
 */
final class LakeCache(
    listed: Seq[String],
    store: CopyStore,
    access: FileAccess,
    job: LakeCache.Job
) {
  import LakeCache._

  private val list = new CacheList(listed)

  /** A statement reads each table in one way, or two readings of it could give two sums of doubles. */
  def substitute(session: SparkSession, plan: LogicalPlan): LogicalPlan = plan match {
    case _: Subquery if StatementScans.areReplaced => plan
    case subquery: Subquery =>
      // Delta plans its scans only with the whole statement, and must find them then.
      StatementScans.hide(subquery) { leaf =>
        // The job's own copies of paths must be of one kind in a statement too.
        def isCopiedByTheJob = !job.readsPathsInPlace && leaf.isInstanceOf[LogicalRelation]
        candidateOf(session, new ScanPlace(leaf, Nil))
          .exists(it => !it.isDelta && (it.isListed || isCopiedByTheJob || mayBeCopiedUnasked(it)))
      }
    case statement =>
      val candidates = StatementScans.in(statement).flatMap { found =>
        candidateOf(session, found.place).filter(_.isDelta || !found.isPlanned)
      }
      val byTable = candidates.groupBy(_.location)
      val plans = candidates.map(_.location).distinct.flatMap(it => cached(session, byTable(it)))
      StatementScans.replaced(session, statement, plans.flatten)
  }

  /** For when the program ends, since it may itself create a listed table. */
  def noteMissingTables(session: SparkSession): Unit =
    for (name <- list.missingIn(session))
      job.note(s"$name is listed for the cache, but there is no such table")

  private def candidateOf(session: SparkSession, place: ScanPlace) = {
    def hasPath(root: Path) = list.hasPath(root, session.sessionState.newHadoopConf())
    def hasTable(table: CatalogTable) = list.hasName(table.identifier.nameParts)
    def other(title: String, isListed: Boolean) =
      Candidate(place, title, title, isListed, () => false, () => throw new UserError(OtherFormat))
    Some(place.scan).filterNot(_.isStreaming).collect {
      case scan @ LogicalRelation(files: HadoopFsRelation, _, table, _, _) =>
        val roots = files.location.rootPaths
        val isDelta = DeltaScan.isDelta(files)
        Candidate(
          place,
          roots.mkString("\n"),
          table.fold(roots.mkString(", "))(_.qualifiedName),
          table.exists(hasTable) || roots.size == 1 && hasPath(roots.head),
          () =>
            (isDelta || table.nonEmpty || job.readsPathsInPlace) && files.sizeInBytes >= MinUnlistedBytes,
          () =>
            if (isDelta) DeltaScan(scan, files, place.conditions, job)
            else new FolderScan(scan, files, place.conditions, job),
          isDelta
        )
      case LogicalRelation(_, _, Some(table), _, _) => other(table.qualifiedName, hasTable(table))
      case hive: HiveTableRelation => other(hive.tableMeta.qualifiedName, hasTable(hive.tableMeta))
      case scan: DataSourceV2Relation =>
        val name = scan.catalog.zip(scan.identifier).map { case (catalog, id) =>
          catalog.name +: id.namespace.toSeq :+ id.name
        }
        if (!IcebergScan.reads(scan))
          other(scan.name, name.exists(list.hasName) && !isBeingChanged(scan))
        else
          Candidate(
            place,
            Try(IcebergScan.locationOf(scan)).getOrElse(scan.table.name),
            scan.table.name,
            name.exists(list.hasName) || Try(hasPath(new Path(IcebergScan.locationOf(scan))))
              .getOrElse(false),
            () => IcebergScan.bytesOf(scan) >= MinUnlistedBytes,
            () => new IcebergScan(session, scan, place.conditions)
          )
    }
  }

  private def mayBeCopiedUnasked(table: Candidate): Boolean =
    job.cachesUnlisted && Try(table.isLarge()).getOrElse(false)

  /** The plans that stand for one table's scans and their conditions, or None to read it in place. */
  private def cached(
      session: SparkSession,
      scans: Seq[Candidate]
  ): Option[Seq[(ScanPlace, LogicalPlan)]] = {
    val listed = scans.find(_.isListed)
    val title = listed.getOrElse(scans.head).title
    def attempt(isAsked: Boolean) =
      try fromCopies(session, scans, isAsked)
      catch {
        case obstacle @ (NonFatal(_) | _: LinkageError) =>
          val reason = Option(obstacle.getMessage)
            .flatMap(_.linesIterator.nextOption())
            .getOrElse(s"$obstacle")
          job.note(s"$title was read in place, and not from the cache: $reason")
          None
      }
    if (listed.isEmpty && !scans.exists(it => it.place.isShuffled && mayBeCopiedUnasked(it))) None
    else
      Internals.withSpareIds(session.sparkContext) {
        if (listed.nonEmpty) attempt(isAsked = true) else job.asFirstDecided(title)(attempt)
      }
  }

  private def fromCopies(
      session: SparkSession,
      candidates: Seq[Candidate],
      isAsked: Boolean
  ): Option[Seq[(ScanPlace, LogicalPlan)]] = {
    def planned = {
      if (candidates.exists(_.place.isSeen)) throw new UserError(SeesPlaces)
      if (DeltaScan.isWithinAMerge) throw new UserError(DeltaScan.MergeReadsTwice)
      candidates.map(it => Reading(it.place, it.plan())).filter(_.scan.wanted.nonEmpty).map { it =>
        if (it.scan.wanted.size > MaxPieces)
          throw new UserError(s"a scan has over $MaxPieces files or partitions")
        if (
          it.scan.isPrunedInPlace && it.place
            .mayFailUnlessPrunedBy(it.scan.prunedAtRunTimeBy, it.scan.leftToTest)
        )
          throw new UserError(
            "a join chooses its partitions, and the query might fail on the others"
          )
        it
      }
    }
    for {
      // Nobody expects a copy of every table that a query shuffles, so this is worth no note.
      readings <- if (isAsked) Some(planned) else Try(planned).toOption
      if readings.nonEmpty && isWorthCopying(readings, isAsked)
      copies = store.copiesOf(readings.map(_.scan), isAsked)
      if copies.exists(_.nonEmpty)
    } yield readings.zip(copies).collect { case (Reading(place, scan), Some(copy)) =>
      job.watch(
        Copied(
          copy.snapshot,
          copy.recipes,
          session,
          scan.inPlace,
          scan.plannedVersion,
          scan.currentVersion
        )
      )
      val rows = StoredTable(copy.snapshot, place.scan.output)
      place -> scan.leftToTest.reduceOption(And).fold[LogicalPlan](rows)(Filter(_, rows))
    }
  }

  /** Notes the statement as one read. It throws the reason if a copy would have been made but for that. */
  private def isWorthCopying(readings: Seq[Reading], isAsked: Boolean): Boolean = {
    val wanted = readings.flatMap(_.scan.wanted).distinctBy(_.key)
    val bytes = wanted.map(_.bytes).sum
    def mayBePruned = readings.exists(it => it.place.mayBePrunedBy(it.scan.prunedAtRunTimeBy))
    (isAsked || bytes >= MinUnlistedBytes && !mayBePruned) && {
      val missing = readings.flatMap(it => store.coverOf(it.scan).missing).distinctBy(_.key)
      val missingBytes = missing.map(_.bytes).sum
      val scan = readings.maxBy(it => (it.scan.isCurrent, it.bytes)).scan
      val nowMillis = System.currentTimeMillis
      val shuffled = readings.filter(_.place.isShuffled)
      val read = shuffled.maxByOption(it => it.bytes * it.place.share).map { largest =>
        val query = Piece.hashOf(s"${job.run} ${shuffled.map(_.place.outline).mkString("\n")}")
        val share = largest.place.share
        new LakeUse.Read(query, (largest.bytes * share).round, share, nowMillis)
      }
      val showsChanges = missing.nonEmpty && scan.isCurrent && bytes >= MinWatchedBytes
      val sample = scan.wanted
        .sortBy(_.key.reverse)
        .take(SampledPieces)
        .map(it => it.key -> Long.box(it.bytes))
        .toMap
      val use = store.noteUse(scan) { before =>
        val isMostlyCopied = 2 * missingBytes <= bytes
        val seen =
          if (!showsChanges) before
          else before.withFiles(sample.asJava, scan.isGone(_), isMostlyCopied, job.run, nowMillis)
        read.fold(seen)(seen.withRead)
      }
      missing.isEmpty || (isAsked || use.paysFor(missingBytes)) && {
        if (showsChanges && use.changesTooOften)
          throw new UserError(
            "most of it is rewritten each night, and too few queries read it in between"
          )
        for (
          reason <-
            if (isAsked) None
            else access.whyRestricted(missing.flatMap(_.paths), scan.hadoopConf)
        )
          throw new UserError(
            s"$reason. List it with --cache if every user of the pool may read it"
          )
        true
      }
    }
  }
}

object LakeCache {

  /** What the cache needs of the program that it runs in. */
  trait Job {

    /** Differs from night to night, and not between the tries of one run. */
    def run: String

    def cachesUnlisted: Boolean

    /** False if the job copies the files of a path for itself, unless the path is listed. */
    def readsPathsInPlace: Boolean

    /** The settings that may change the rows which Spark's readers find in a file. */
    def readersSettings(session: SparkSession, hadoop: Configuration): Seq[(String, String)]

    /** Adds a line to the job's report. */
    def note(line: String): Unit

    /** Is told of each copy that goes into a plan, which may run again much later. */
    def watch(copied: Copied): Unit

    /** Plans and runs `body` as Spark alone would. */
    def locally[T](body: () => T): T

    /**
     * For a table that is not listed. A job's reference reads from a copy where the job did.
     *
     * @param attempt is told whether the table is to count as listed
     */
    def asFirstDecided[T](table: String)(attempt: Boolean => Option[T]): Option[T]
  }

  /**
   * A copy, and the scan that it stands for.
   *
   * @param recipes for each of the copy's segments
   * @param currentVersion differs from `version` once the scan would give other rows
   */
  final case class Copied(
      snapshot: Snapshot,
      recipes: Seq[ChunkRecipe],
      session: SparkSession,
      inPlace: () => LogicalPlan,
      version: Digest,
      currentVersion: () => Digest
  )

  /**
   * A scan that might read a copy.
   *
   * @param location is the same for all scans of one table
   * @param isLarge whether it may be cached unasked, by what is known without listing its files
   */
  private final case class Candidate(
      place: ScanPlace,
      location: String,
      title: String,
      isListed: Boolean,
      isLarge: () => Boolean,
      plan: () => LakeScan,
      isDelta: Boolean = false
  )

  private final case class Reading(place: ScanPlace, scan: LakeScan) {
    def bytes: Long = scan.wanted.map(_.bytes).sum
  }

  /** The catalog lists each, and every daemon holds the catalog in memory. */
  private[cache] val MaxPieces = 50000

  /** The shuffles of a smaller table are not kept. */
  private val MinUnlistedBytes = 16L << 20

  /** A smaller table is copied again however often it is rewritten. */
  private val MinWatchedBytes = 1L << 20
  private val SampledPieces = 64

  private[cache] val OtherFormat =
    "only Iceberg, Delta Lake, and tables that Spark's own Parquet and ORC readers read are cached"
  private[cache] val SeesPlaces =
    "the query samples, is not deterministic, or asks which files its rows are in"

  /** The session's settings that cannot change the rows in a file. Any other might. */
  private val NotOfReaders = ("spark\\.sql\\.(adaptive|autoBroadcastJoinThreshold|broadcastTimeout|" +
    "binaryOutputStyle|catalog|cbo|cli|codegen|defaultCatalog|exchange|execution|files\\.m(ax|in)\\w+|join|optimizer|shuffle|" +
    "sources\\.(commitProtocolClass|partitionOverwriteMode)|statistics|\\w+\\.compression)(\\..*)?").r

  def mayChangeRows(sqlSetting: String): Boolean = !NotOfReaders.matches(sqlSetting)

  private def isBeingChanged(scan: DataSourceV2Relation) =
    scan.table.getClass.getSimpleName == "RowLevelOperationTable"

  /** Refuses the options of a table format's reader, but for those that only choose the snapshot. */
  private[cache] def requireOnly(options: Iterable[String], others: String*): Unit = {
    val known = Set("path", "versionasof", "timestampasof") ++ others
    for (option <- options.find(it => !known(it.toLowerCase(Locale.ROOT))))
      throw new UserError(s"it is read with the option $option")
  }

  /** A query may spell a column's name in another case than its table does. */
  private[cache] def asSpeltIn(columns: Seq[Attribute], tests: Seq[Expression]): Seq[Expression] = {
    val spelt = AttributeMap(columns.map(column => column -> column))
    tests.map(_.transform { case column: Attribute => spelt.getOrElse(column, column) })
  }
}
