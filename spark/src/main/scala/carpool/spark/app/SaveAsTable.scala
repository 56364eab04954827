package carpool.spark.app

import carpool.spark.programs.Interception
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.{AnalysisException, SaveMode}
import org.apache.spark.sql.catalyst.analysis.{TableOutputResolver, UnresolvedRelation}
import org.apache.spark.sql.catalyst.plans.logical.{AppendData, InsertIntoStatement, LogicalPlan}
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

  /**
   * Spark's `insertInto` reaches a table of its own catalog only while that is the current one, and
   * otherwise fails with this error. The INSERT statement that it would have made works regardless.
   */
  private val NoCatalog = "_LEGACY_ERROR_TEMP_1310"

  /** Spark Connect calls these methods too. */
  def install(): Unit = {
    val writer = classOf[DataFrameWriter[_]]
    val saving = writer.getMethod("saveAsTableCommand", classOf[String])
    val inserting = writer.getMethod("insertIntoCommand", classOf[String])
    Interception.around(writer, Seq(saving, inserting)) { call =>
      def field[T](name: String) = FieldUtils.readField(call.receiver, name, true).asInstanceOf[T]
      val session = field[Dataset[_]]("df").sparkSession
      // A writer chooses its catalog before any rule of ours sees the name.
      def commandFor(name: Seq[String]) = session.withActive {
        call.proceed(Seq(name.map(quoteIdentifier).mkString("."))).asInstanceOf[LogicalPlan]
      }
      val written = session.sessionState.sqlParser
        .parseMultipartIdentifier(call.arguments.head.asInstanceOf[String])
      if (call.method == inserting) {
        val name = PoolCatalog.Aliases.ofExisting(written)
        try commandFor(name)
        catch {
          case e: AnalysisException if e.getCondition == NoCatalog =>
            val rows = field[Dataset[_]]("df").queryExecution.commandExecuted
            val overwrite = field[SaveMode]("curmode") == SaveMode.Overwrite
            InsertIntoStatement(UnresolvedRelation(name), Map.empty, Nil, rows, overwrite, false)
        }
      } else {
        val hasPath = field[Map[String, String]]("extraOptions").contains("path")
        val command =
          commandFor(PoolCatalog.Aliases.ofNew(written, Option(field[String]("source")), hasPath))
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
