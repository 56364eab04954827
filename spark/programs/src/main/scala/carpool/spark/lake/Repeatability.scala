package carpool.spark.lake

import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreePattern.CURRENT_LIKE
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command._
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.hive.execution.{InsertIntoHiveDirCommand, InsertIntoHiveTable}

/**
 * Decides whether a statement that may have taken effect wholly, in part or not at all can be run
 * again. It can only if the lake is then as one whole run would have left it. [[ReplacedPartitions]]
 * checks what only the rows can tell.
 */
private final class Repeatability(session: SparkSession) {
  import Repeatability._

  private val places = new Places(session)

  /** Why it cannot, if so, given that writes are on record since it began. It runs nothing. */
  def objectionTo(parsed: LogicalPlan): Option[String] = StatementKinds.revealed(parsed) match {
    case _ if !StatementKinds.mayWrite(parsed) =>
      Some("it or a later statement has written, although it looks like a query")
    case ddl if isIdempotentDdl(ddl) =>
      Option.when(mayHaveLeftFiles(ddl))("a repeat would not delete the files that it has left")
    case insert if insert.exists(isInsert) => objectionToInsert(parsed)
    case _ => Some(NotKnown)
  }

  private def objectionToInsert(parsed: LogicalPlan): Option[String] =
    session.sessionState.executePlan(parsed, CommandExecutionMode.SKIP).analyzed match {
      case write: InsertIntoHadoopFsRelationCommand if write.mode == SaveMode.Overwrite =>
        val isDynamic = write.staticPartitions.size < write.partitionColumns.size
        objectionToOverwrite(write, write.query, isDynamic)
      case write: InsertIntoHiveTable if write.overwrite =>
        objectionToOverwrite(write, write.query, write.partition.values.exists(_.isEmpty))
      case write: InsertIntoHiveDirCommand if write.overwrite =>
        objectionToOverwrite(write, write.query, isDynamic = false)
      case write: InsertIntoDataSourceDirCommand if write.overwrite =>
        objectionToOverwrite(write, write.query, isDynamic = false)
      case _: InsertIntoHadoopFsRelationCommand | _: InsertIntoHiveTable =>
        Some("it could add its rows twice")
      case _ => Some(NotKnown)
    }

  /** @param isDynamic whether the rows say which partitions they replace */
  private def objectionToOverwrite(write: LogicalPlan, query: LogicalPlan, isDynamic: Boolean) = {
    val operators = query.collectWithSubqueries { case operator => operator }
    val expressions = operators.flatMap(_.expressions)
    val sources = operators.collect { case leaf: LeafNode => places.readBy(leaf) }
    if (!expressions.forall(_.deterministic) || operators.exists(mayDiffer))
      Some("its rows are not deterministic")
    else if (isDynamic && expressions.exists(_.containsPattern(CURRENT_LIKE)))
      Some("the partitions that it replaces may depend on the time")
    else if (sources.contains(None)) Some("Carpool cannot tell whether it reads its own target")
    else if (Places.overlap(sources.flatten.flatten.toSet, places.writtenBy(write)))
      Some("it reads its own target")
    else None
  }
}

private object Repeatability {
  private val NotKnown = "it is not an overwrite, nor DDL with IF EXISTS or IF NOT EXISTS"

  /** Spark calls both deterministic, but its parser draws a sample's seed, and a command is code. */
  private def mayDiffer(operator: LogicalPlan): Boolean =
    operator.isInstanceOf[Sample] || operator.isInstanceOf[ScriptTransformation]

  /**
   * Without a metastore service, the killed process itself had the files to delete, after the entry.
   * A Hive table that is later made in their place would have their rows.
   */
  private def mayHaveLeftFiles(ddl: LogicalPlan): Boolean = ddl match {
    case _: DropNamespace | _: DropTable | _: DropPartitions =>
      !Metastore.current.forall(_.isInstanceOf[Metastore.Service])
    case _ => false
  }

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
    case drop: DropPartitions => drop.ifExists
    case _: AnalyzeTable | _: AnalyzeTables | _: AnalyzeColumn | _: RepairTable => true
    case _ => false
  }
}
