package carpool.spark.app

import org.apache.spark.sql.{classic, Row, SparkSession}
import org.apache.spark.sql.catalyst.analysis.ResolvedTable
import org.apache.spark.sql.catalyst.expressions.Literal.TrueLiteral
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.command.LeafRunnableCommand
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** Runs in place of one of Spark's commands. */
private final case class InPool(name: String)(body: classic.SparkSession => Unit)
    extends LeafRunnableCommand {
  override protected def otherCopyArgs: Seq[AnyRef] = Seq(body)

  override def run(session: SparkSession): Seq[Row] = {
    body(session.asInstanceOf[classic.SparkSession])
    Nil
  }
}

/** The commands that Spark can't carry out through [[PoolCatalog]] alone. */
private object Commands {
  private def writes = Application.current.writes

  val Replacement: PartialFunction[LogicalPlan, LogicalPlan] = {
    case write: InsertIntoHadoopFsRelationCommand =>
      InPool(s"write ${write.outputPath}")(writes.toFiles(_, write))

    case write @ OverwritePartitionsDynamic(Ours(table), query, _, _, _) if write.resolved =>
      InPool(s"overwrite ${table.name}")(new PartitionOverwrite(_, table).ofThoseIn(query))
    case write @ OverwriteByExpression(target @ Ours(table), condition, query, _, _, _, _)
        if write.resolved && condition != TrueLiteral =>
      InPool(s"overwrite ${table.name}") {
        new PartitionOverwrite(_, table).where(target.output, condition, query)
      }

    case create: CreateNamespace => create.copy(ifNotExists = true)

    // The pool knows its tables' sizes, and their partitions.
    case upkeep @ (_: AnalyzeTable | _: AnalyzeColumn | _: RepairTable) if isOnOurs(upkeep) =>
      NoopCommand(upkeep.nodeName, Nil)
  }

  private def isOnOurs(command: LogicalPlan): Boolean = command.children.exists {
    case table: ResolvedTable => table.table.isInstanceOf[PoolTable]
    case _ => false
  }

  private object Ours {
    def unapply(relation: DataSourceV2Relation): Option[PoolTable.Stored] =
      Some(relation.table).collect { case stored: PoolTable.Stored => stored }
  }
}
