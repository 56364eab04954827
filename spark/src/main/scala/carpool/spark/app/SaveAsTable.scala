package carpool.spark.app

import carpool.spark.programs.Interception
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.analysis.TableOutputResolver
import org.apache.spark.sql.catalyst.plans.logical.{AppendData, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.util.QuotingUtils.quoteIdentifier
import org.apache.spark.sql.classic.{DataFrameWriter, Dataset}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.internal.SQLConf

/**
 * Notes the mode of `saveAsTable` on its plan. For a table that does not exist yet, Spark gives
 * append mode the same plan as the default mode, but only an append may add to a table that someone
 * else has created meanwhile. It also lets that and `insertInto` name the pool's tables under
 * `spark_catalog`.
 */
private object SaveAsTable {
  private val Mode = TreeNodeTag[SaveMode]("carpool.saveMode")

  /** Spark Connect calls these methods too. */
  def install(): Unit = {
    val writer = classOf[DataFrameWriter[_]]
    val saving = writer.getMethod("saveAsTableCommand", classOf[String])
    val inserting = writer.getMethod("insertIntoCommand", classOf[String])
    Interception.around(writer, Seq(saving, inserting)) { call =>
      def field[T](name: String) = FieldUtils.readField(call.receiver, name, true).asInstanceOf[T]
      val session = field[Dataset[_]]("df").sparkSession
      // A writer chooses its catalog before any rule of ours sees the name.
      def commandFor(rename: Seq[String] => Seq[String]) = {
        val written = call.arguments.head.asInstanceOf[String]
        val name = rename(session.sessionState.sqlParser.parseMultipartIdentifier(written))
        session.withActive {
          call.proceed(Seq(name.map(quoteIdentifier).mkString("."))).asInstanceOf[LogicalPlan]
        }
      }
      if (call.method == inserting) commandFor(PoolCatalog.Aliases.ofExisting)
      else {
        val hasPath = field[Map[String, String]]("extraOptions").contains("path")
        val command =
          commandFor(PoolCatalog.Aliases.ofNew(_, Option(field[String]("source")), hasPath))
        session.withActive(requireEveryColumn(command))
        command.setTagValue(Mode, field[SaveMode]("curmode"))
        command
      }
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
