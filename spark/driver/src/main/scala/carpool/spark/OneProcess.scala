package carpool.spark

import java.nio.file.{Files, Path}

import carpool.metadata.Pool
import carpool.node.store.StoreClient
import carpool.shuffle.worker.storage.Folders
import carpool.spark.common.Settings
import carpool.spark.security.PrivateSockets
import org.apache.spark.sql.SparkSession

/** What a command needs to run a pool's job by itself, one task at a time. */
private[spark] final class OneProcess(pool: Pool) extends AutoCloseable {
  val session: SparkSession = OneProcess.newSession(Map.empty)

  val store = new StoreClient(pool.newCalls(null))
  val scratch: Path = Files.createTempDirectory("carpool-reference")

  override def close(): Unit = Folders.delete(scratch)
}

private[spark] object OneProcess {
  def newSession(settings: Map[String, String]): SparkSession = SparkSession
    .builder()
    .master("local[1]")
    .config(Settings.Sql ++ Settings.Engine ++ Settings.Applications)
    .config(Settings.Local ++ PrivateSockets.ForPython)
    .config(settings)
    .getOrCreate()
}
