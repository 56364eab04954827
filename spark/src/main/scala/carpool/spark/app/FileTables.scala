package carpool.spark.app

import scala.collection.mutable

import carpool.link.Digest
import carpool.pool.UserError
import carpool.spark.load.Source
import carpool.spark.plan.{Snapshot, StoredTable}
import carpool.spark.shipped.Request
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.sources.DataSourceRegister

/**
 * Loads the files that a query reads as a table, so that its first shuffle can be coded and no node
 * needs to reach them. The table is named after the job and the files' names, sizes and times. So
 * a restart, the reference and the job's next run find the same chunks.
 */
private final class FileTables(application: Application) extends PredicateHelper {
  import FileTables._
  import application.{host, pool}

  private val jobPrefix = s"$Prefix${Digest.of(application.job.name.getBytes).hex.take(12)}_"
  private val used = mutable.Map.empty[String, Option[Snapshot]]

  /** Files that are left as they are, each task reads for itself. */
  def substitute(plan: LogicalPlan): LogicalPlan =
    if (plan.exists(_.expressions.exists(_.exists(asksForItsFile)))) plan
    else
      plan.transformDown {
        case filter @ Filter(condition, scan: LogicalRelation) =>
          filter.copy(child = stored(scan, splitConjunctivePredicates(condition)))
        case scan: LogicalRelation => stored(scan, Nil)
      }

  /** Drops what earlier runs of the job loaded and this one did not need. */
  def dropUnused(): Unit = synchronized {
    application.tables.all
      .map(_.name)
      .filter(name => name.startsWith(jobPrefix) && !used.contains(name))
      .foreach(application.tables.drop)
  }

  private def stored(scan: LogicalRelation, conditions: Seq[Expression]): LogicalPlan =
    scan.relation match {
      case files: HadoopFsRelation if isLoadable(files) && scan.output.size == files.schema.size =>
        val folderColumns = AttributeSet(
          scan.output.filter(c => files.partitionSchema.names.contains(c.name))
        )
        val onFolders = conditions.filter { condition =>
          condition.deterministic && condition.references.subsetOf(folderColumns) &&
          !condition.exists(e => e.isInstanceOf[PlanExpression[_]] || e.isInstanceOf[PythonUDF])
        }
        tableOf(files, files.location.listFiles(onFolders, Nil))
          .fold[LogicalPlan](scan)(StoredTable(_, scan.output))
      case _ => scan
    }

  private def tableOf(files: HadoopFsRelation, folders: Seq[PartitionDirectory]) = synchronized {
    val listing =
      folders.flatMap(_.files).map(f => s"${f.getPath} ${f.getLen} ${f.getModificationTime}")
    val reading = Seq(files.fileFormat, files.schema.json, files.options.toSeq.sorted) ++
      Shipper.settingsOf(files.sparkSession)
    val name = jobPrefix + Digest.of((reading ++ listing.sorted).mkString("\n").getBytes).hex
    used.getOrElseUpdate(name, if (listing.isEmpty) None else load(name, files, folders))
  }

  private def load(name: String, files: HadoopFsRelation, folders: Seq[PartitionDirectory]) =
    try {
      if (pool.catalog.table(name).isEmpty) {
        application.tables.load(name, Source.of(files, folders))
      }
      application.tables.find(name).map(new Snapshot(_))
    } catch {
      // Loading refuses malformed records, which the program may have asked Spark to bear with.
      case refusal: UserError =>
        host(Request.Note(s"files could not be stored in the pool: ${refusal.getMessage}"))
        None
    }
}

private object FileTables {
  private val Prefix = "_files_"
  private val Formats = Set("parquet", "orc", "csv", "json", "text")

  def owns(table: String): Boolean = table.startsWith(Prefix)

  private def isLoadable(files: HadoopFsRelation): Boolean = files.fileFormat match {
    case format: DataSourceRegister => Formats(format.shortName())
    case _ => false
  }

  private def asksForItsFile(expression: Expression): Boolean = expression match {
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => true
    case _ => false
  }
}
