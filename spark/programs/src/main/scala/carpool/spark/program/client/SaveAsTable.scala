package carpool.spark.program.client

import java.lang.invoke.MethodHandles

import scala.util.Try

import carpool.spark.lake.Metastore
import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.{AnalysisException, SaveMode}
import org.apache.spark.sql.catalyst.TableIdentifier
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
   * Spark's writer reaches a table of its own catalog only while that is the current one, and
   * otherwise fails with this error. The command that it would have made works regardless.
   */
  private val NoCatalog = "_LEGACY_ERROR_TEMP_1310"

  /** Spark Connect calls these methods too. */
  def install(): Unit = {
    val writer = classOf[DataFrameWriter[_]]
    val savingInSpark = MethodHandles
      .privateLookupIn(writer, MethodHandles.lookup)
      .unreflect(writer.getDeclaredMethod("saveAsV1TableCommand", classOf[TableIdentifier]))
    Interception.around(BytecodePatch.TableWriter) { call =>
      def field[T](name: String) = FieldUtils.readField(call.receiver, name, true).asInstanceOf[T]
      val session = field[Dataset[_]]("df").sparkSession
      // A writer chooses its catalog before any rule of ours sees the name.
      def commandFor(name: Seq[String]) = session.withActive {
        call.proceed(Seq(name.map(quoteIdentifier).mkString("."))).asInstanceOf[LogicalPlan]
      }
      val written = session.sessionState.sqlParser
        .parseMultipartIdentifier(call.arguments.head.asInstanceOf[String])
      val isInsert = call.method.getName == "insertIntoCommand"
      def withMode(command: LogicalPlan) = {
        requireEveryColumn(command)
        command.setTagValue(Mode, field[SaveMode]("curmode"))
        command
      }
      if (Metastore.isInUse) {
        if (isInsert) call.proceed()
        else session.withActive(withMode(commandFor(written)))
      } else if (isInsert) {
        val name = PoolCatalog.Aliases.ofExisting(written)
        try commandFor(name)
        catch {
          case e: AnalysisException if e.getCondition == NoCatalog =>
            val rows = field[Dataset[_]]("df").queryExecution.commandExecuted
            val overwrite = field[SaveMode]("curmode") == SaveMode.Overwrite
            InsertIntoStatement(UnresolvedRelation(name), Map.empty, Nil, rows, overwrite, false)
        }
      } else {
        session.withActive {
          val hasPath = field[Map[String, String]]("extraOptions").contains("path")
          val source = Option(field[String]("source"))
          val mode = field[SaveMode]("curmode")
          // Spark too drops it first, and leaves its files. The new one would be in its warehouse,
          // which does not outlast the program.
          if (
            mode == SaveMode.Overwrite &&
            PoolCatalog.Aliases.replacesExternal(written, source, hasPath)
          ) session.sql("DROP TABLE " + written.map(quoteIdentifier).mkString("."))
          val name = PoolCatalog.Aliases.ofNew(written, source, hasPath)
          val command =
            try
              withQuotedPartitions(call.receiver, name, field[Dataset[_]]("df"), mode)(
                commandFor(name)
              )
            catch {
              case e: AnalysisException if e.getCondition == NoCatalog && name.size == 3 =>
                val id = TableIdentifier(name(2), Some(name(1)), Some(name.head))
                savingInSpark.invokeWithArguments(call.receiver, id).asInstanceOf[LogicalPlan]
            }
          withMode(command)
        }
      }
    }
  }

  /**
   * For its own catalog Spark takes the names of `partitionBy` as they are. For any other it parses them,
   * so `Booking Day` would be a syntax error.
   */
  private def withQuotedPartitions[T](
      writer: AnyRef,
      table: Seq[String],
      rows: Dataset[_],
      mode: SaveMode
  )(
      body: => T
  ): T = {
    val field = FieldUtils.getField(writer.getClass, "partitioningColumns", true)
    val written = field.get(writer).asInstanceOf[Option[Seq[String]]]
    val state = rows.sparkSession.sessionState
    val catalog =
      if (table.size > 1 && state.catalogManager.isCatalogRegistered(table.head))
        state.catalogManager.catalog(table.head)
      else state.catalogManager.currentCatalog
    // It also ignores their case, where it compares them with those of a table that exists.
    def ofTable = Try(
      rows.sparkSession.table(table.map(quoteIdentifier).mkString(".")).columns.toSeq
    )
    lazy val columns =
      (if (mode == SaveMode.Append) ofTable.getOrElse(Nil) else Nil) ++ rows.columns
    def quoted(name: String) =
      columns.find(state.conf.resolver(_, name)).fold(name)(quoteIdentifier)
    if (catalog.isInstanceOf[PoolCatalog]) field.set(writer, written.map(_.map(quoted)))
    try body
    finally field.set(writer, written)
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
