package carpool.spark.lake

import java.nio.charset.StandardCharsets.UTF_8
import java.util.{Locale, UUID}

import scala.util.{Try, Using}
import scala.util.control.NonFatal

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.spark.hadoop.FileVersion
import carpool.spark.load.source.{Source, Workers}
import carpool.spark.plan.{Snapshot, StoredTable}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Sample}
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.orc.OrcFileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, HiveTableRelation}

/**
 * Makes queries read the listed tables from their copies in the pool, so that their first shuffles
 * are coded. For each scan Spark prunes and lists the partitions as usual, and each file's version is
 * looked up anew. Only a copy of exactly those files is read. See journal/lake-cache.md.
 *
 * @param listed names of tables, `database.*`, and paths
 * @param readersSettings the settings that may change the rows which a reader finds in a file
 * @param note adds a line to the job's report
 * @param watch is told of each copy that goes into a plan, which may run again after the files have changed
 */
final class LakeCache(
    listed: Seq[String],
    store: CachedPartitions,
    readersSettings: (SparkSession, Configuration) => Seq[(String, String)],
    note: String => Unit,
    watch: (Snapshot, LakeCache.Copied) => Unit
) extends PredicateHelper {
  import LakeCache._

  private val (paths, tables) = listed.partition(_.contains('/'))
  private val names = tables.map(_.toLowerCase(Locale.ROOT).split('.').toSeq).map { parts =>
    if (parts.size == 1) "default" +: parts else parts
  }

  def substitute(plan: LogicalPlan): LogicalPlan =
    if (listed.isEmpty) plan
    else {
      // Such a query's rows depend on the files or the splits that they come from.
      lazy val seesPlaces = plan.exists { operator =>
        operator.isInstanceOf[Sample] || !operator.expressions.forall(_.deterministic)
      }
      def visit(operator: LogicalPlan): LogicalPlan = operator match {
        case filter @ Filter(condition, scan: LogicalRelation) =>
          val conditions = splitConjunctivePredicates(condition)
          val rows = read(scan, conditions, seesPlaces)
          if (rows eq scan) filter
          else afterPruning(scan, conditions).reduceOption(And).fold(rows)(Filter(_, rows))
        case scan: LogicalRelation => read(scan, Nil, seesPlaces)
        case scan: HiveTableRelation =>
          if (isListed(scan.tableMeta)) noteInPlace(scan.tableMeta.qualifiedName, OtherFormat)
          scan
        case other => other.mapChildren(visit)
      }
      visit(plan)
    }

  /** For when the program ends, since it may itself create a listed table. */
  def noteMissingTables(session: SparkSession): Unit =
    for (name <- names) {
      val catalog = session.sessionState.catalog
      val exists = name.size == 2 && catalog.databaseExists(name.head) &&
        (name.last == "*" || catalog.tableExists(TableIdentifier(name.last, Some(name.head))))
      if (!exists)
        note(s"${name.mkString(".")} is listed for the cache, but there is no such table")
    }

  private def isListed(table: CatalogTable) = names.exists { name =>
    Seq(table.identifier.table, "*").exists(it =>
      name == Seq(table.database, it).map(_.toLowerCase(Locale.ROOT))
    )
  }

  private def read(scan: LogicalRelation, conditions: Seq[Expression], seesPlaces: => Boolean) = {
    val files = Some(scan.relation).collect { case files: HadoopFsRelation => files }
    val title = scan.catalogTable match {
      case Some(table) => Option.when(isListed(table))(table.qualifiedName)
      case None => files.flatMap(it => paths.find(isRootOf(it)))
    }
    title.fold[LogicalPlan](scan) { title =>
      try {
        val relation = files.getOrElse(throw new UserError(OtherFormat))
        requireCacheable(scan, relation, seesPlaces)
        cached(scan, relation, conditions)
      } catch {
        case NonFatal(obstacle) =>
          noteInPlace(title, Option(obstacle.getMessage).getOrElse(s"$obstacle"))
          scan
      }
    }
  }

  private def noteInPlace(title: String, reason: String): Unit = if (!ScriptPreview.isOn)
    note(s"$title was read in place, and not from the cache: ${reason.linesIterator.next()}")

  private def isRootOf(files: HadoopFsRelation)(listedPath: String): Boolean = {
    val path = new Path(listedPath)
    files.location.rootPaths == Seq(path.getFileSystem(confOf(files)).makeQualified(path))
  }

  private def cached(
      scan: LogicalRelation,
      files: HadoopFsRelation,
      conditions: Seq[Expression]
  ) = {
    val conf = confOf(files)
    val pruning = onPartitions(scan, conditions)
    def listing() = files.location match {
      case all: CatalogFileIndex => all.filterPartitions(pruning)
      case listed => listed
    }
    val index = listing()
    val folders = foldersIn(index, pruning)
    if (folders.size > MaxPartitions)
      throw new UserError(s"a scan has over $MaxPartitions partitions")
    val wanted = Using.resource(new Workers(StatThreads))(_.map(folders.toIndexedSeq) { folder =>
      val versions = versionsOf(folder, conf)
      val values = folder.values.toSeq(files.partitionSchema).map(valueText)
      CachedPartitions.Wanted(folderOf(folder), values, versions, folder.files.map(_.getLen).sum) {
        () =>
          val source = Source.of(files, Seq(folder))
          // The source holds each file to the version that it sees first, which must be this one.
          source.requireUnchanged()
          if (versionsOf(folder, conf) != versions) throw new UserError(Changing)
          source
      }
    })
    if (wanted.isEmpty) scan
    else {
      val session = files.sparkSession
      val reading =
        Seq(files.fileFormat, files.options.toSeq.sorted) ++ readersSettings(session, conf)
      val name = CachedPartitions.Name(
        files.location.rootPaths.mkString("\n"),
        files.schema.json,
        reading.mkString("\n")
      )
      val snapshot = Internals.withSpareIds(session.sparkContext) {
        store.snapshotOf(name, wanted, () => allFoldersOf(scan, files))
      }
      // Spark lists the partitions of a scan that prunes none only when that scan first runs.
      lazy val asSparkLists = if (pruning.isEmpty) listing() else index
      val inPlace = () => scan.copy(relation = files.copy(location = asSparkLists)(session))
      val current = () => versionOf(foldersIn(asSparkLists, pruning), conf)
      val version = digestOf(wanted.flatMap(_.versions))
      watch(snapshot, Copied(inPlace, pruning, version, current, wanted.map(_.source)))
      StoredTable(snapshot, scan.output)
    }
  }

  /**
   * As in Spark, a condition on partition columns alone is not tested again on each row. One that
   * might throw, as a cast may, would keep the scan from being shared.
   */
  private def afterPruning(scan: LogicalRelation, all: Seq[Expression]): Seq[Expression] = {
    val columns = AttributeSet(partitionColumnsOf(scan))
    all.filterNot(it =>
      it.deterministic && it.references.nonEmpty && it.references.subsetOf(columns)
    )
  }

  private def partitionColumnsOf(scan: LogicalRelation): Seq[Attribute] = {
    val names = scan.relation.asInstanceOf[HadoopFsRelation].partitionSchema.names
    scan.output.filter(column => names.contains(column.name))
  }

  /** The conditions by which Spark would prune the partitions. */
  private def onPartitions(scan: LogicalRelation, all: Seq[Expression]) = {
    val columns = partitionColumnsOf(scan)
    val spelt = AttributeMap(columns.map(column => column -> column))
    val conditions = all
      .filter(_.deterministic)
      .flatMap(extractPredicatesWithinOutputSet(_, AttributeSet(columns)))
      .filter(_.references.nonEmpty)
    if (
      conditions.exists(
        _.exists(it => it.isInstanceOf[PlanExpression[_]] || it.isInstanceOf[PythonUDF])
      )
    )
      throw new UserError("a subquery or a Python function chooses its partitions")
    conditions.map(_.transform { case column: Attribute => spelt(column) })
  }
}

object LakeCache {

  /**
   * The files that a copy stands for.
   *
   * @param scan reads them in place, as Spark would have listed them
   * @param sources of each of the copy's segments
   */
  final case class Copied(
      scan: () => LogicalRelation,
      onPartitions: Seq[Expression],
      version: Digest,
      currentVersion: () => Digest,
      sources: Seq[() => Source]
  )

  /** Each is a segment in the catalog, and takes a load of its own. */
  private val MaxPartitions = 2000
  private val StatThreads = 8
  private val OtherFormat = "only tables that Spark's own Parquet and ORC readers read are cached"
  private val Changing = "its files have just changed"

  /** The session's settings that cannot change the rows in a file. Any other might. */
  private val NotOfReaders = ("spark\\.sql\\.(adaptive|autoBroadcastJoinThreshold|broadcastTimeout|" +
    "binaryOutputStyle|catalog|cbo|cli|codegen|defaultCatalog|exchange|execution|files\\.m(ax|in)\\w+|join|optimizer|shuffle|" +
    "sources\\.(commitProtocolClass|partitionOverwriteMode)|statistics|\\w+\\.compression)(\\..*)?").r

  def mayChangeRows(sqlSetting: String): Boolean = !NotOfReaders.matches(sqlSetting)

  /** Exactly these classes. A table format such as Delta Lake extends them, and hides some rows. */
  private def requireCacheable(
      scan: LogicalRelation,
      files: HadoopFsRelation,
      seesPlaces: => Boolean
  ): Unit = {
    def isOneOf(it: AnyRef, kinds: Class[_]*) = kinds.contains(it.getClass)
    val obstacle =
      if (!isOneOf(files.fileFormat, classOf[ParquetFileFormat], classOf[OrcFileFormat]))
        Some(OtherFormat)
      else if (!isOneOf(files.location, classOf[CatalogFileIndex], classOf[InMemoryFileIndex]))
        Some(OtherFormat)
      else if (files.bucketSpec.nonEmpty) Some("it has buckets")
      else if (scan.output.map(_.name) != files.schema.names.toSeq || seesPlaces)
        Some("the query samples, is not deterministic, or asks which files its rows are in")
      else None
    obstacle.foreach(reason => throw new UserError(reason))
  }

  private def confOf(files: HadoopFsRelation): Configuration =
    files.sparkSession.sessionState.newHadoopConfWithOptions(files.options)

  private def foldersIn(index: FileIndex, pruning: Seq[Expression]): Seq[PartitionDirectory] = index
    .listFiles(pruning, Nil)
    .map(folder =>
      folder.copy(files = folder.files.filter(_.getLen > 0).sortBy(_.getPath.toString))
    )
    .filter(_.files.nonEmpty)
    .sortBy(_.files.head.getPath.toString)

  /** Throws unless each file is as Spark has listed it, and any later change will show. */
  private def versionsOf(folder: PartitionDirectory, conf: Configuration): Seq[String] =
    folder.files.map { listed =>
      val files = listed.getPath.getFileSystem(conf)
      val status = files.getFileStatus(listed.getPath)
      val version = FileVersion.of(files, status)
      if (!version.isMarked)
        throw new UserError("its file system cannot tell whether a file has changed")
      if (!version.isReliable || status.getLen != listed.getLen) throw new UserError(Changing)
      s"${listed.getPath} ${version.hash}"
    }

  /** It equals no other if a file is gone, or is still changing. */
  private def versionOf(folders: Seq[PartitionDirectory], conf: Configuration): Digest = digestOf(
    Try(Using.resource(new Workers(StatThreads))(_.map(folders.toIndexedSeq)(versionsOf(_, conf))))
      .fold(_ => Seq(s"${UUID.randomUUID}"), _.flatten)
  )

  private def digestOf(versions: Seq[String]) = Digest.of(versions.mkString("\n").getBytes(UTF_8))

  private def valueText(value: Any): String = value match {
    case null => "null"
    case bytes: Array[Byte] => bytes.mkString("[", ",", "]")
    case other => s"'$other"
  }

  private def folderOf(folder: PartitionDirectory): String = keyOf(
    folder.files.head.getPath.getParent
  )

  private def keyOf(folder: Path): String = folder.toUri.getPath

  private def allFoldersOf(scan: LogicalRelation, files: HadoopFsRelation): Set[String] =
    scan.catalogTable.filter(_ => files.location.isInstanceOf[CatalogFileIndex]) match {
      case Some(table) if table.partitionColumnNames.nonEmpty =>
        val partitions = files.sparkSession.sessionState.catalog.listPartitions(table.identifier)
        partitions.map(it => keyOf(new Path(it.location))).toSet
      case _ =>
        files.location
          .listFiles(Nil, Nil)
          .flatMap(_.files)
          .map(it => keyOf(it.getPath.getParent))
          .toSet
    }
}
