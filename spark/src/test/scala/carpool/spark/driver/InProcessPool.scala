package carpool.spark.driver

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.jobs.{Job, JobRecord, Night, Output}
import carpool.node.TwoNodes
import carpool.spark.common.Settings
import carpool.spark.load.{LoadRequest, Loads, SourceFinder, TableLoad}
import carpool.spark.load.source.Workers
import carpool.spark.process.Progress
import carpool.spark.stage.TaskLauncher
import carpool.spark.task.LocalNode
import org.apache.spark.sql.SparkSession

/**
 * Two real nodes and a local Spark in this JVM, with a table `t` of 100 rows: `id` counts from 1, and
 * `k` is `id % 3`. Tasks find their nodes through a static field, so a JVM can have only one.
 */
private[spark] final class InProcessPool(root: Path) extends AutoCloseable {
  private val dir = root.resolve("pool")
  private val nodes = new TwoNodes(dir)
  private var nights = 0

  val pool: Pool = nodes.pool

  LocalNode.serve(pool.spec.node(_))

  Using.resources(new Loads, new Workers(1)) { (loads, workers) =>
    val lines = "id,k" +: (1 to 100).map(id => s"$id,${id % 3}")
    val request = LoadRequest(dir, "t", Files.write(root.resolve("t.csv"), lines.asJava).toString)
    new TableLoad(request, pool, pool.catalog, workers, new Progress(None))
      .runOn(new SourceFinder(loads.spark, request.origin))
  }

  private val session = SparkSession
    .builder()
    .master("local[2]")
    .config(Settings.Sql ++ Settings.Engine ++ Settings.Local)
    .config("spark.log.level", "ERROR")
    .getOrCreate()

  /** Runs `body` with a new driver, which deposes the last. Throws what would have ended a real one. */
  def withDriver[T](tasks: TaskLauncher = new LocalTaskLauncher)(body: InProcessDriver => T): T =
    Using.resource(new InProcessDriver(dir, session, tasks)) { driver =>
      try body(driver)
      finally Option(driver.fatalErrors.peek).foreach(throw _)
    }

  /** Submits a night of SQL jobs, each given as its name and its query. */
  def submit(jobs: (String, String)*): Night = {
    nights += 1
    val all = jobs.map { case (name, sql) => new Job(name, Job.SQL, sql) }
    pool.journal.submit(
      new Night(s"night-$nights", all.asJava, 1, true, false, System.currentTimeMillis)
    )
    pool.journal.night(s"night-$nights").get
  }

  def record(job: String): JobRecord = pool.journal.job(job).get

  def awaitEnd(job: String): JobRecord = {
    TwoNodes.await(() => record(job).state.finished)
    record(job)
  }

  /** In sorted order, each with its values joined by commas. */
  def rowsOf(output: Output): Seq[String] = {
    val paths = output.files.asScala.toSeq.map { file =>
      pool.spec.node(file.holders.get(0)).blob(file.digest).toString
    }
    paths.flatMap(session.read.parquet(_).collect()).map(_.mkString(",")).sorted
  }

  /** How many map outputs of the stage the nodes have on their disks. */
  def mapOutputsOf(stage: String): Int = pool.spec.nodes.asScala.map { node =>
    Option(node.stages.resolve(stage).toFile.list).fold(0)(_.count(_.startsWith("map-")))
  }.sum

  override def close(): Unit = {
    session.stop()
    nodes.close()
  }
}
