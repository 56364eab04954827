package carpool.spark

import java.nio.file.Files

import scala.util.Using

import carpool.shuffle.worker.storage.Folders
import carpool.spark.common.Settings
import carpool.spark.plan.jobs.Exercises
import org.apache.spark.carpool.rpc.{LocalHostName, TransportGuard}
import org.apache.spark.sql.SparkSession

/**
 * Loads the classes that most jobs need, so that the build can archive them for every Spark process
 * to share. What it computes does not matter.
 */
object ClassTour {
  private val Rows = "select id, id % 7 k, id / 3 x, concat('s', id) s, now() t from range(1000)"
  private val Query =
    """select a.k, to_date(a.t), count(distinct a.s), sum(b.x), rank() over (order by a.k)
      |from rows a join rows b on a.id = b.id where a.s like 's1%' group by 1, 2 order by 1
      |""".stripMargin

  def main(args: Array[String]): Unit = {
    TransportGuard.install()
    LocalHostName.replaceIfUnknown()
    val scratch = Files.createTempDirectory("carpool-tour")
    val builder = SparkSession
      .builder()
      .master("local[2]")
      .config(Settings.Sql ++ Settings.Engine)
      .config(Settings.Local)
      .config("spark.sql.warehouse.dir", scratch.resolve("warehouse").toString)
    try
      Using.resource(builder.getOrCreate()) { session =>
        val table = scratch.resolve("rows").toString
        session.sql(Rows).write.option("compression", "zstd").parquet(table)
        session.read.parquet(table).createTempView("rows")
        session.sql(Query).collect()
        val reference = new Reference((_, _) => sys.error("an exercise reads no table"), scratch)
        (0 until Exercises.Count).foreach { index =>
          val plan = Exercises.plan(session, index, partitions = 2, rowsPerPartition = 500, "")
          reference.write(plan, Files.createDirectory(scratch.resolve(s"output-$index")))
        }
      }
    finally Folders.delete(scratch)
  }
}
