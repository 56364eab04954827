package carpool.spark.lake

import java.util.Locale

import carpool.spark.program.compat.StagedCommitProtocol
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, ExternalCatalogUtils}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command.{
  CreateDataSourceTableAsSelectCommand,
  DataWritingCommand
}
import org.apache.spark.sql.execution.datasources.{
  DataSourceUtils,
  InsertIntoHadoopFsRelationCommand
}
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
          val check =
            if (files.mode == SaveMode.Append) files.catalogTable.flatMap(checkOfAppend(_, Nil))
            else if (overwritesDynamically(files))
              ReplacedPartitions.check(
                files.catalogTable.fold(s"${files.outputPath}")(_.qualifiedName)
              )
            else None
          StagedCommitProtocol.withIntent(files.copy(options = files.options ++ check))
        case withHiveSerDe: InsertIntoHiveTable =>
          InterruptedWrite.expect(withHiveSerDe.table, isAppend = !withHiveSerDe.overwrite)
          val check =
            if (!withHiveSerDe.overwrite)
              checkOfAppend(withHiveSerDe.table, staticFolders(withHiveSerDe))
            else if (withHiveSerDe.partition.values.exists(_.isEmpty))
              ReplacedPartitions.check(withHiveSerDe.table.qualifiedName)
            else None
          for ((key, value) <- check) withHiveSerDe.hiveTmpPath.hadoopConf.set(key, value)
          write
        case _ => write
      }
  }

  private def overwritesDynamically(write: InsertIntoHadoopFsRelationCommand): Boolean =
    write.mode == SaveMode.Overwrite && write.staticPartitions.size < write.partitionColumns.size &&
      CaseInsensitiveMap(write.options)
        .getOrElse(
          DataSourceUtils.PARTITION_OVERWRITE_MODE,
          s"${SQLConf.get.partitionOverwriteMode}"
        )
        .equalsIgnoreCase("dynamic")

  /** @param above the partition's folders that the write does not make itself */
  private def checkOfAppend(table: CatalogTable, above: Seq[String]): Option[(String, String)] =
    Option.when(table.partitionColumnNames.nonEmpty && table.tracksPartitionsInCatalog) {
      val session = SparkSession.active
      StagedCommitProtocol.checkedBy { written =>
        val folders = written.map(folder => (above :+ folder).filter(_.nonEmpty).mkString("/"))
        UnregisteredFiles.requireNoneIn(session, table, folders)
      }
    }

  private def staticFolders(write: InsertIntoHiveTable): Seq[String] = for {
    column <- write.table.partitionColumnNames
    case (name, Some(value)) <- write.partition if name.equalsIgnoreCase(column)
  } yield ExternalCatalogUtils.getPartitionPathString(column.toLowerCase(Locale.ROOT), value)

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
