package carpool.spark.lake

import java.sql.SQLNonTransientConnectionException
import java.util.Locale

import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.plan.sandbox.SqlSandbox
import carpool.spark.program.compat.{BytecodePatch, Interception, WriteRecorder}
import carpool.spark.program.compat.Interception.Call
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.sql.catalyst.catalog._
import org.apache.thrift.transport.TTransportException

/**
 * Records each change that Spark makes to the metastore as one of the program's writes. So a rerun
 * does not repeat DDL unasked, and a try that has been replaced can change no table. All of Spark's
 * commands, and its catalog API, end in these calls.
 */
object MetastoreCalls {
  private val Changes = "(create|drop|alter|rename|load)[A-Z].*".r

  def install(): Unit =
    for (patch <- Seq(BytecodePatch.MetastoreCatalog, BytecodePatch.MetastoreFirstCall))
      Interception.around(patch)(handle)

  private def handle(call: Call): AnyRef = Metastore.current.fold(call.proceed()) { metastore =>
    // A function brings its jars into this process.
    if (
      ScriptPreview.isOn && (Changes.matches(
        call.method.getName
      ) || call.method.getName == "getFunction")
    )
      throw new IllegalStateException(s"a preview must not call ${call.method.getName}")
    try
      if (!Changes.matches(call.method.getName)) checked(call.proceed())
      else WriteRecorder.current.get.record(writeOf(call))(call.proceed())
    catch { case e: Exception if isLostConnection(e) => throw metastore.unreachable(e) }
  }

  private def checked(found: AnyRef): AnyRef = found match {
    case function: CatalogFunction if ScriptSandbox.isOn && !function.isUserDefinedFunction =>
      throw SqlSandbox.refusal(s"the function ${function.identifier.funcName} runs a class's code")
    case _ => found
  }

  /** Such as "drop partitions" of "dw.orders". */
  private def writeOf(call: Call): Write = {
    val operation = call.method.getName.replaceAll("[A-Z]", " $0").toLowerCase(Locale.ROOT)
    val target = call.arguments.take(2).collect {
      case name: String => name
      case database: CatalogDatabase => database.name
      case table: CatalogTable => s"${table.database}.${table.identifier.table}"
      case function: CatalogFunction => function.identifier.funcName
    }
    new Write(operation, target.mkString("."))
  }

  /** Hive often keeps only the text of a cause. */
  private def isLostConnection(failure: Exception): Boolean = {
    val trace = ExceptionUtils.getStackTrace(failure)
    Seq(classOf[TTransportException], classOf[SQLNonTransientConnectionException])
      .exists(kind => trace.contains(kind.getName))
  }
}
