package carpool.spark.program.client

import scala.collection.concurrent.TrieMap

import carpool.link.Digest
import carpool.spark.lake.ScriptPreview
import carpool.spark.plan.{Shortcuts, Stage}
import carpool.spark.plan.portable.{ForeseenScan, ScanForecast}
import carpool.spark.program.protocol.Request
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.SparkPlan

/**
 * A script's side of sharing shuffles with the other scripts of its night, and with later nights.
 * See journal/scripts-that-share.md. Thread-safe.
 */
private final class SharedWork(host: HostLine) {
  private val readers = TrieMap.empty[Digest, Seq[String]]

  /** The processes that wait for it divide the night's scripts among them. */
  private lazy val forecast: Seq[ForeseenScan] = {
    Iterator.continually(host(Request.NextToForesee)).takeWhile(_.nonEmpty).flatten.foreach {
      next =>
        val scans = ScriptPreview.of(SparkSession.active, next.file, next.sql) {
          case whole: PoolExec => ScanForecast.of(next.job, whole.asWritten.withExchanges)
          case _ => Nil
        }
        host(Request.Foresaw(next.job, scans.toList))
    }
    Iterator.continually(host(Request.Forecast)).flatten.next()
  }

  /** What the query may read in place of its own shuffles. It blocks until the forecast is complete. */
  def shortcutsFor(query: SparkPlan, salt: String): Shortcuts = {
    val sharing = ScanForecast.sharing(query, salt, forecast)
    readers ++= sharing.readers
    sharing.shortcuts
  }

  /** The jobs that are expected to read the stage, if it is shared. */
  def readersOf(stage: Stage): Seq[String] = readers.getOrElse(stage.id, Nil)
}
