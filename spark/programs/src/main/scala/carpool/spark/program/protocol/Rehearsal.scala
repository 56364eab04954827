package carpool.spark.program.protocol

import java.nio.file.{Files, Path}

import scala.util.{Try, Using}

import carpool.metadata.Pool
import carpool.spark.common.Settings
import carpool.spark.plan.jobs.Exercises
import org.apache.hadoop.fs.FileSystem
import org.apache.spark.carpool.Packer
import org.apache.spark.sql.classic.SparkSession

/**
 * Warms a process that has no program yet, on a Spark context of its own. It leaves only loaded
 * classes and compiled code behind. What it computes does not matter.
 */
object Rehearsal {
  private val Query =
    """select a.k, count(*), sum(b.id / 3), max(concat('s', b.id))
      |from (select id, id % 7 k from range(100)) a join range(100) b on a.id = b.id
      |where a.k > 0 group by 1 order by 1""".stripMargin

  /** @param settings those that every context of a program must have */
  def run(poolDir: Path, settings: Map[String, String]): Unit = Try {
    Using.resource(Pool.connect(poolDir))(_.journal.jobs)
    val builder = SparkSession
      .builder()
      .master("local[1]")
      .config(Settings.Sql ++ Settings.Engine ++ settings)
      .config("spark.sql.shuffle.partitions", 2)
      .config("spark.sql.warehouse.dir", s"${Files.createTempDirectory("rehearsal")}")
    try
      Using.resource(builder.getOrCreate()) { session =>
        val rows = session.sql(Query)
        rows.collect()
        rows.groupBy("k").count().count()
        Exercises.plan(session, 0, partitions = 2, rowsPerPartition = 10, "").stages
        new Packer(_ => None, "UTC")(session.range(10).selectExpr("id % 3").queryExecution.toRdd)
      }
    finally FileSystem.closeAll()
  }
}
