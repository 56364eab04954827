package carpool.spark.lake

import java.net.URI
import java.nio.file.{Files, Path}

import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.analysis.{PersistedView, UnresolvedExecuteImmediate}
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, HiveTableRelation}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern.CURRENT_LIKE
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command._
import org.apache.spark.sql.execution.datasources.{
  HadoopFsRelation,
  InsertIntoHadoopFsRelationCommand,
  LogicalRelation
}
import org.apache.spark.sql.hive.execution.{InsertIntoHiveDirCommand, InsertIntoHiveTable}

/**
 * Decides whether a statement that may have taken effect wholly, in part or not at all can be run
 * again. It can only if the lake is then as one whole run would have left it.
 */
private final class Repeatability(session: SparkSession) {
  import Repeatability._

  /** Why it cannot, if so. It runs nothing. */
  def objectionTo(parsed: LogicalPlan): Option[String] =
    if (!mayWrite(parsed) || isIdempotentDdl(parsed)) None
    else if (parsed.exists(isInsert)) objectionToInsert(parsed)
    else Some(NotKnown)

  private def objectionToInsert(parsed: LogicalPlan): Option[String] =
    session.sessionState.executePlan(parsed, CommandExecutionMode.SKIP).analyzed match {
      case write: InsertIntoHadoopFsRelationCommand if write.mode == SaveMode.Overwrite =>
        val targets = write.outputPath.toUri +: write.catalogTable.toSeq.flatMap(locationsOf)
        val isDynamic = write.staticPartitions.size < write.partitionColumns.size
        objectionToOverwrite(write.query, targets, isDynamic)
      case write: InsertIntoHiveTable if write.overwrite =>
        val isDynamic = write.partition.values.exists(_.isEmpty)
        objectionToOverwrite(write.query, locationsOf(write.table), isDynamic)
      case write: InsertIntoHiveDirCommand if write.overwrite =>
        objectionToOverwrite(write.query, write.storage.locationUri.toSeq, isDynamic = false)
      case write: InsertIntoDataSourceDirCommand if write.overwrite =>
        objectionToOverwrite(write.query, write.storage.locationUri.toSeq, isDynamic = false)
      case _: InsertIntoHadoopFsRelationCommand | _: InsertIntoHiveTable =>
        Some("it could add its rows twice")
      case _ => Some(NotKnown)
    }

  /** @param isDynamic whether the rows say which partitions they replace */
  private def objectionToOverwrite(query: LogicalPlan, targets: Seq[URI], isDynamic: Boolean) = {
    val operators = query.collectWithSubqueries { case operator => operator }
    val expressions = operators.flatMap(_.expressions)
    val sources = operators.collect { case leaf: LeafNode => sourcesOf(leaf) }
    lazy val (read, written) =
      (sources.flatten.flatten.map(pathOf).toSet, targets.map(pathOf).toSet)
    if (!expressions.forall(_.deterministic)) Some("its rows are not deterministic")
    else if (isDynamic && expressions.exists(_.containsPattern(CURRENT_LIKE)))
      Some("the partitions that it replaces may depend on the time")
    else if (sources.contains(None)) Some("Carpool cannot tell whether it reads its own target")
    else if (read.exists(isWithin(written)) || written.exists(isWithin(read)))
      Some("it reads its own target")
    else None
  }

  /** None if they are not known. */
  private def sourcesOf(leaf: LeafNode): Option[Seq[URI]] = leaf match {
    case table: HiveTableRelation => Some(locationsOf(table.tableMeta))
    case scan: LogicalRelation =>
      Some(scan.relation).collect { case files: HadoopFsRelation =>
        files.location.rootPaths.map(_.toUri) ++ scan.catalogTable.toSeq.flatMap(locationsOf)
      }
    case _: LocalRelation | _: OneRowRelation | _: Range | _: CTERelationRef | _: UnionLoopRef =>
      Some(Nil)
    // Inline tables that hold the time are evaluated late.
    case _ => Option.when(leaf.nodeName == "ResolvedInlineTable")(Nil)
  }

  private def locationsOf(table: CatalogTable): Seq[URI] = {
    val partitions =
      if (table.partitionColumnNames.isEmpty) Nil
      else session.sessionState.catalog.listPartitions(table.identifier)
    (table.storage +: partitions.map(_.storage)).flatMap(_.locationUri)
  }
}

private object Repeatability {
  private val NotKnown = "it is not an overwrite, nor DDL with IF EXISTS or IF NOT EXISTS"

  def mayWrite(parsed: LogicalPlan): Boolean = parsed.exists {
    case _: SetCommand | _: SetCatalogAndNamespace => false
    case view: CreateViewCommand => view.viewType == PersistedView
    case other =>
      other.isInstanceOf[Command] || other.isInstanceOf[ParsedStatement] || isInsert(
        other
      ) || writesUnseen(other)
  }

  /** Spark runs these while it analyses them, and a procedure may write in any way. */
  def writesUnseen(parsed: LogicalPlan): Boolean =
    parsed.isInstanceOf[Call] || parsed.isInstanceOf[UnresolvedExecuteImmediate]

  private def isInsert(parsed: LogicalPlan): Boolean =
    parsed.isInstanceOf[InsertIntoStatement] || parsed.isInstanceOf[InsertIntoDir]

  /**
   * `CREATE TABLE IF NOT EXISTS ... AS SELECT` is not among them. For a Hive table it creates the
   * table before it fills it, and its repeat would accept the empty table.
   */
  private def isIdempotentDdl(parsed: LogicalPlan): Boolean = parsed match {
    case create: CreateNamespace => create.ifNotExists
    case create: CreateTable => create.ignoreIfExists
    case create: CreateTableLikeCommand => create.ifNotExists
    case create: CreateView => create.allowExisting || create.replace
    case create: CreateFunction => create.ifExists || create.replace
    case add: AddPartitions => add.ifNotExists
    case drop: DropNamespace => drop.ifExists
    case drop: DropTable => drop.ifExists
    case drop: DropView => drop.ifExists
    case drop: DropFunction => drop.ifExists
    // Without a service, the killed process itself had the files to delete, and a repeat would not.
    case drop: DropPartitions =>
      drop.ifExists && Metastore.current.forall(_.isInstanceOf[Metastore.Service])
    case _: AnalyzeTable | _: AnalyzeTables | _: AnalyzeColumn | _: RepairTable => true
    case _ => false
  }

  /** Without the host, since one file system may have several names. */
  private def pathOf(location: URI): Path = {
    val path = Path.of(location.getPath).toAbsolutePath.normalize
    val isLocal = Option(location.getScheme).forall(_ == "file")
    if (isLocal && Files.exists(path)) path.toRealPath() else path
  }

  private def isWithin(folders: Set[Path])(path: Path): Boolean =
    Iterator.iterate(path)(_.getParent).takeWhile(_ != null).exists(folders)
}
