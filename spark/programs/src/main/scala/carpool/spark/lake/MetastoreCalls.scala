package carpool.spark.lake

import java.sql.SQLNonTransientConnectionException
import java.util.Locale

import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.commit.WriteRecorder
import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.plan.sandbox.SqlSandbox
import carpool.spark.patch.Interception.Call
import org.apache.commons.lang3.exception.ExceptionUtils
import org.apache.spark.sql.catalyst.catalog._
import org.apache.spark.sql.classic.SparkSession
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
    try
      mindingRenames(call, metastore) {
        if (!Changes.matches(call.method.getName)) checked(call.proceed())
        else WriteRecorder.current.get.record(writeOf(call))(call.proceed())
      }
    catch { case e: Exception if isLostConnection(e) => throw metastore.unreachable(e) }
  }

  /** Tells [[Renames]] of each rename, and of each question whose answer leads to a table's files. */
  private def mindingRenames(call: Call, metastore: Metastore)(proceed: => AnyRef): AnyRef = {
    def catalog = call.receiver.asInstanceOf[ExternalCatalogWithListener].unwrapped
    def renames = new Renames(
      catalog,
      SparkSession.active.sessionState.newHadoopConf(),
      metastore.isInstanceOf[Metastore.Service]
    )
    (call.method.getName, call.arguments) match {
      case ("renameTable", Seq(database: String, from: String, to: String)) =>
        renames.ofTable(database, from, to)(proceed)
      // A statement renames one partition.
      case ("renamePartitions", Seq(database: String, table: String, Seq(from), Seq(to))) =>
        def spec(values: Any) = values.asInstanceOf[CatalogTypes.TablePartitionSpec]
        renames.ofPartition(database, table, spec(from), spec(to))(proceed)
      // A DataFrame lists its partitions for each action, and does not look its table up again.
      case (
            "listPartitions" | "listPartitionsByFilter",
            Seq(database: String, table: String, _*)
          ) =>
        renames.settle(catalog.getTable(database, table))
        proceed
      case ("tableExists", Seq(database: String, table: String)) =>
        val exists = proceed
        if (exists == java.lang.Boolean.FALSE && renames.settleUnused(database, table)) proceed
        else exists
      case _ =>
        proceed match {
          case table: CatalogTable if renames.settle(table) => proceed
          case answer => answer
        }
    }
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
