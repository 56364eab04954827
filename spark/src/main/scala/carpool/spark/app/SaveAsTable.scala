package carpool.spark.app

import carpool.spark.programs.Interception
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.classic.DataFrameWriter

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
        command.setTagValue(Mode, mode)
        command
    }
  }

  /** None for a command that was made in another way. */
  def modeOf(command: LogicalPlan): Option[SaveMode] = command.getTagValue(Mode)
}
