package carpool.spark.program.client.reads

import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.spark.sql.classic.Dataset
import org.apache.spark.sql.execution.FileRelation
import org.apache.spark.sql.execution.datasources.LogicalRelation
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2ScanRelation, FileTable}

/**
 * Answers `Dataset.inputFiles`. Spark looks for the files in the optimised plan, where [[FileTables]]
 * has loaded them and put tables in their place. So the plan is optimised once more without that.
 */
private[client] object InputFiles {

  /** Python and Spark Connect call this method too. */
  def install(): Unit = {
    Interception.around(BytecodePatch.DatasetInputFiles) { call =>
      val query = call.receiver.asInstanceOf[Dataset[_]].queryExecution
      val (session, plan) = (query.sparkSession, query.withCachedData.clone())
      Locally
        .planning(session.withActive(session.sessionState.optimizer.execute(plan)))
        .collect {
          case LogicalRelation(files: FileRelation, _, _, _, _) => files.inputFiles
          case files: FileRelation => files.inputFiles
          case scan: DataSourceV2ScanRelation =>
            Array(scan.relation.table).collect { case t: FileTable =>
              t.fileIndex.inputFiles
            }.flatten
        }
        .flatten
        .distinct
        .toArray
    }
  }
}
