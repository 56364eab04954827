package carpool.spark.lake

import scala.util.Try

import org.apache.spark.sql.catalyst.analysis.LocalTempView
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.{CommandExecutionMode, SparkPlan}
import org.apache.spark.sql.execution.command.{CreateViewCommand, SetCommand, SetNamespaceCommand}

/**
 * Plans the queries of a script that has not run yet, which may be another job's. It changes nothing
 * in the lake and loads none of the script's code. It leaves out whatever cannot be planned so, such
 * as a query of a table that the script has yet to create.
 */
object ScriptPreview {
  private val active = ThreadLocal.withInitial(() => false)

  /** Whether this thread is planning a preview. */
  def isOn: Boolean = active.get

  /** @param session gives the settings, and is not changed */
  def of[T](session: SparkSession, file: String, text: String)(
      look: SparkPlan => Seq[T]
  ): Seq[T] = {
    active.set(true)
    try
      Try(new Script(session, file, text, basis = "")).toOption.toSeq
        .filterNot(_.callsJava)
        .flatMap { script =>
          val scratch = session.newSession()
          // Reading the pool's own tables, or another catalog's, would count as this job's doing.
          scratch.conf.getAll.keys
            .filter(_.startsWith("spark.sql.catalog."))
            .foreach(scratch.conf.unset)
          (0 until script.size).flatMap { index =>
            Try(scratch.withActive(plan(scratch, script, index).toSeq.flatMap(look))).getOrElse(Nil)
          }
        }
    finally active.set(false)
  }

  private def plan(scratch: SparkSession, script: Script, index: Int): Option[SparkPlan] =
    if (changesOnlyTheSession(script.parsed(index))) {
      scratch.sql(script.sql(index))
      None
    } else {
      val query = script.parsed(index).transformDown {
        case insert: InsertIntoStatement => insert.query
        case insert: InsertIntoDir => insert.child
        case create: V2CreateTableAsSelectPlan => create.query
      }
      Option.unless(
        StatementKinds
          .mayWrite(query) || StatementKinds.revealed(query).exists(_.isInstanceOf[Command])
      ) {
        scratch.sessionState.executePlan(query, CommandExecutionMode.SKIP).executedPlan
      }
    }

  private def changesOnlyTheSession(parsed: LogicalPlan): Boolean = parsed match {
    case _: SetCatalogAndNamespace | _: SetNamespaceCommand => true
    case view: CreateViewCommand => view.viewType == LocalTempView
    case SetCommand(Some((key, Some(_)))) => !key.startsWith("spark.sql.catalog.")
    case _ => false
  }
}
