package carpool.spark.app

import scala.collection.mutable

import carpool.link.Digest
import carpool.pool.{Names, UserError}
import carpool.spark.load.{Source, TableLoad}
import carpool.spark.plan.{Snapshot, StoredTable}
import carpool.spark.shipped.Request
import org.apache.spark.SparkContext
import org.apache.spark.carpool.{EnterFile, Internals, TextSplits}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat
import org.apache.spark.sql.execution.datasources.orc.OrcFileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.text.TextFileFormat

/**
 * Loads the files that a query or an RDD reads as a table, so that its first shuffle can be coded and no node
 * needs to reach them. The table is named after the job and the files' names, sizes and times. So
 * a restart, the reference and the job's next run find the same chunks.
 */
private final class FileTables(application: Application) extends PredicateHelper {
  import FileTables._
  import application.{host, pool}

  private val jobPrefix = s"$Prefix${Digest.of(application.job.name.getBytes).hex.take(12)}_"
  private val used = mutable.Map.empty[String, Option[Snapshot]]
  private val texts = mutable.WeakHashMap.empty[RDD[_], Option[StoredText]]

  /** Files that are left as they are, each task reads for itself. */
  def substitute(plan: LogicalPlan): LogicalPlan = {
    def uses(kind: Class[_]) = plan.exists(_.expressions.exists(_.exists(kind.isInstance)))
    val withPaths = uses(classOf[InputFileName])
    if (uses(classOf[InputFileBlockStart]) || uses(classOf[InputFileBlockLength])) plan
    else
      plan.transformDown {
        case filter @ Filter(condition, scan: LogicalRelation) =>
          filter.copy(child = stored(scan, splitConjunctivePredicates(condition), withPaths))
        case scan: LogicalRelation => stored(scan, Nil, withPaths)
      }
  }

  /** None if this RDD is not one of text files, or if each task must read them for itself. */
  def storedText(rdd: RDD[_]): Option[StoredText] = synchronized {
    texts.getOrElseUpdate(
      rdd,
      for {
        splits <- TextSplits.of(rdd)
        table <- tableOf(splits.identity, rdd.context)(_.run(splits))
      } yield new StoredText(table, new TextSplits.Reader(rdd.context, table.table.name))
    )
  }

  /** Drops what earlier runs of the job loaded and this one did not need. */
  def dropUnused(): Unit = synchronized {
    application.tables.all
      .map(_.name)
      .filter(name => name.startsWith(jobPrefix) && !used.contains(name))
      .foreach(application.tables.drop)
  }

  private def stored(
      scan: LogicalRelation,
      conditions: Seq[Expression],
      withPaths: Boolean
  ): LogicalPlan =
    scan.relation match {
      case files: HadoopFsRelation if isLoadable(files) && scan.output.size == files.schema.size =>
        val folderColumns = AttributeSet(
          scan.output.filter(c => files.partitionSchema.names.contains(c.name))
        )
        val onFolders = conditions.filter { condition =>
          condition.deterministic && condition.references.subsetOf(folderColumns) &&
          !condition.exists(e => e.isInstanceOf[PlanExpression[_]] || e.isInstanceOf[PythonUDF])
        }
        tableOf(files, files.location.listFiles(onFolders, Nil), withPaths)
          .fold[LogicalPlan](scan) { table =>
            if (withPaths) tellingPaths(table, scan.output) else StoredTable(table, scan.output)
          }
      case _ => scan
    }

  private def tableOf(
      files: HadoopFsRelation,
      folders: Seq[PartitionDirectory],
      withPaths: Boolean
  ): Option[Snapshot] = {
    val listing =
      folders.flatMap(_.files).map(f => s"${f.getPath} ${f.getLen} ${f.getModificationTime}")
    val source = Source.of(files, folders, withPaths)
    val reading = Seq(files.fileFormat, source.schema.json, files.options.toSeq.sorted) ++
      Shipper.settingsOf(files.sparkSession)
    if (listing.isEmpty) None
    else tableOf(reading ++ listing.sorted, files.sparkSession.sparkContext)(_.run(source))
  }

  private def tableOf(identity: Seq[Any], sc: SparkContext)(
      run: TableLoad => Unit
  ): Option[Snapshot] = synchronized {
    val name = jobPrefix + Digest.of(identity.mkString("\n").getBytes).hex
    used.getOrElseUpdate(name, Internals.withSpareIds(sc)(load(name, run)))
  }

  private def load(name: String, run: TableLoad => Unit) =
    try {
      if (pool.catalog.table(name).isEmpty) application.tables.load(name)(run)
      application.tables.find(name).map(new Snapshot(_))
    } catch {
      // Loading refuses malformed records, which the program may have asked Spark to bear with.
      case refusal: UserError =>
        host(Request.Note(s"files could not be stored in the pool: ${refusal.getMessage}"))
        None
    }
}

private object FileTables {
  private val Prefix = Names.CACHED_FILES_PREFIX

  /**
   * Exactly these classes. A table format such as Delta Lake extends one of them, and hides rows
   * through its own reader or file index.
   */
  private val Formats = Set[Class[_]](
    classOf[ParquetFileFormat],
    classOf[OrcFileFormat],
    classOf[CSVFileFormat],
    classOf[JsonFileFormat],
    classOf[TextFileFormat]
  )
  private val Indexes = Set[Class[_]](classOf[InMemoryFileIndex])

  def owns(table: String): Boolean = table.startsWith(Prefix)

  private def isLoadable(files: HadoopFsRelation): Boolean =
    Formats(files.fileFormat.getClass) && Indexes(files.location.getClass) &&
      !asksForCorruptRecords(files)

  /** Loading would take that column for a field of the file. */
  private def asksForCorruptRecords(files: HadoopFsRelation): Boolean = {
    val conf = files.sparkSession.sessionState.conf
    val name = CaseInsensitiveMap(files.options)
      .getOrElse("columnNameOfCorruptRecord", conf.columnNameOfCorruptRecord)
    val isParsed = files.fileFormat.isInstanceOf[CSVFileFormat] ||
      files.fileFormat.isInstanceOf[JsonFileFormat]
    isParsed && files.dataSchema.names.exists(_.equalsIgnoreCase(name))
  }

  private def tellingPaths(table: Snapshot, columns: Seq[Attribute]): LogicalPlan = {
    val path = DataTypeUtils.toAttribute(Source.PathColumn)
    Project(columns, Filter(EnterFile(path), StoredTable(table, columns :+ path)))
  }
}
