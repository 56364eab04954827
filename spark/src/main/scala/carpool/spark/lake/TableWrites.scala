package carpool.spark.lake

import carpool.spark.program.compat.StagedCommitProtocol
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.command.{
  CreateDataSourceTableAsSelectCommand,
  DataWritingCommand
}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.hive.execution.InsertIntoHiveTable
import org.apache.spark.sql.internal.SQLConf

/**
 * Leaves a write to a metastore's table to Spark's own writers, which then run in the tasks of the
 * query's last stage. The rows go straight to the lake, and are not kept in the job's output.
 * [[StagedCommitProtocol]] commits the files.
 */
object TableWrites {

  /** @param isScript a script's output is only what it prints, so it writes to a path in this way too */
  def binding(isScript: Boolean): PartialFunction[LogicalPlan, LogicalPlan] = {
    case write: DataWritingCommand if isLeftToSpark(write, isScript) =>
      StagedCommitProtocol.putInForce(SQLConf.get)
      write match {
        case files: InsertIntoHadoopFsRelationCommand =>
          files.catalogTable.foreach(InterruptedWrite.expect(_, files.mode == SaveMode.Append))
          StagedCommitProtocol.withIntent(files)
        case withHiveSerDe: InsertIntoHiveTable =>
          InterruptedWrite.expect(withHiveSerDe.table, isAppend = !withHiveSerDe.overwrite)
          write
        case _ => write
      }
  }

  def isLeftToSpark(write: DataWritingCommand, isScript: Boolean): Boolean =
    Metastore.isInUse && (isScript || !isSaveToPath(write))

  private def isSaveToPath(write: DataWritingCommand): Boolean = write match {
    case files: InsertIntoHadoopFsRelationCommand => files.catalogTable.isEmpty && !isCreatingTable
    case _ => false
  }

  /** `CREATE TABLE AS SELECT` writes its files before the table exists, and so names only a path. */
  private def isCreatingTable: Boolean = StackWalker.getInstance.walk(
    _.anyMatch(_.getClassName == classOf[CreateDataSourceTableAsSelectCommand].getName)
  )
}
