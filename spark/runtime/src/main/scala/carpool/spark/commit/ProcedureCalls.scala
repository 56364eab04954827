package carpool.spark.commit

import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation
import org.apache.spark.sql.connector.catalog.procedures.BoundProcedure

/**
 * Records each `CALL` of a catalog's procedure as a write, and leaves it out of the reference. Spark runs
 * a procedure while it analyses the statement, so no plan has it.
 */
private object ProcedureCalls {

  /** Iceberg's procedures that change nothing but the session. */
  private val Harmless = Set("AncestorsOfProcedure", "CreateChangelogViewProcedure")
    .map(name => s"org.apache.iceberg.spark.procedures.$name")

  def install(): Unit = Interception.around(BytecodePatch.ProcedureCall) { call =>
    val procedure = call.arguments.head.asInstanceOf[BoundProcedure]
    if (Harmless(procedure.getClass.getName)) call.proceed()
    else
      WriteRecorder.current.fold[AnyRef](LocalRelation(Nil)) {
        _.record(new Write("call the procedure", procedure.name))(call.proceed())
      }
  }
}
