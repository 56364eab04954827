package carpool.spark.app

import carpool.spark.programs.Interception
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.analysis.TableOutputResolver
import org.apache.spark.sql.catalyst.plans.logical.{AppendData, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.classic.{DataFrameWriter, Dataset}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.internal.SQLConf

/**
 * Notes the mode of `saveAsTable` on its plan. For a table that does not exist yet, Spark gives
 * append mode the same plan as the default mode, but only an append may add to a table that someone
 * else has created meanwhile.
 */
private object SaveAsTable {
  private val Mode = TreeNodeTag[SaveMode]("carpool.saveMode")

  /** Spark Connect calls this method too. */
  def install(): Unit = {
    val writer = classOf[DataFrameWriter[_]]
    Interception.around(writer, Seq(writer.getMethod("saveAsTableCommand", classOf[String]))) {
      call =>
        val command = call.proceed().asInstanceOf[LogicalPlan]
        val mode = FieldUtils.readField(call.receiver, "curmode", true).asInstanceOf[SaveMode]
        FieldUtils
          .readField(call.receiver, "df", true)
          .asInstanceOf[Dataset[_]]
          .sparkSession
          .withActive(requireEveryColumn(command))
        command.setTagValue(Mode, mode)
        command
    }
  }

  /**
   * Spark refuses to append to one of its own tables rows that lack a column or a field. For a table
   * of any other catalog it would fill in nulls.
   */
  private def requireEveryColumn(command: LogicalPlan): Unit = command match {
    case AppendData(target: DataSourceV2Relation, rows, _, _, _, _)
        if target.table.isInstanceOf[PoolTable] =>
      TableOutputResolver.resolveOutputColumns(
        target.table.name,
        target.output,
        rows,
        byName = true,
        SQLConf.get
      )
    case _ =>
  }

  /** None for a command that was made in another way. */
  def modeOf(command: LogicalPlan): Option[SaveMode] = command.getTagValue(Mode)
}
