package carpool.spark.driver

import java.nio.file.{Files, Path}
import java.util.concurrent.CyclicBarrier

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.Pool
import carpool.metadata.jobs.{Job, JobRecord, Night, Output}
import carpool.metadata.spec.StoredFile
import carpool.node.TwoNodes
import carpool.spark.Reference
import carpool.spark.common.Settings
import carpool.spark.load.{LoadRequest, Loads, SourceFinder, TableLoad}
import carpool.spark.load.source.Workers
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.process.Progress
import carpool.spark.stage.context.TaskLauncher
import carpool.spark.task.LocalNode
import org.apache.spark.sql.{classic, SparkSession}

/**
 * Two real nodes and a local Spark in this JVM, with a table `t` of 100 rows: `id` counts from 1, and
 * `k` is `id % 3`. Tasks find their nodes through a static field, so a JVM can have only one at a time.
 */
private[spark] final class InProcessPool(root: Path, diskBytes: Long = 1L << 30)
    extends AutoCloseable {
  private val dir = root.resolve("pool")
  private var nights = 0

  val nodes = new TwoNodes(dir, diskBytes)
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

  /** As `carpool load` with these options. */
  def load(table: String, path: Path, options: String*): String =
    Using.resource(new Workers(1)) { workers =>
      val request = LoadRequest.parse(List(s"$dir", table, s"$path") ++ options)
      new TableLoad(request, pool, pool.catalog, workers, new Progress(None))
        .runOn(
          new SourceFinder(session.newSession().asInstanceOf[classic.SparkSession], request.origin)
        )
    }

  /** The digests of the files that the job's last run would write in one process, by their names. */
  def referenceOf(job: String): Map[String, Digest] = {
    val (scratch, folder) =
      (Files.createTempDirectory(root, ""), Files.createTempDirectory(root, ""))
    val last = record(job)
    val plan = JobPlan(session, last.job, pool.catalog.tables.asScala.toSeq, _ => last.decisions)
    def copy(file: StoredFile, to: Path): Unit =
      Files.copy(pool.spec.node(file.holders.get(0)).blob(file.digest), to)
    onOneCore(new Reference(copy, scratch).write(plan, folder))
    folder.toFile.listFiles.map(file => file.getName -> Digest.of(file.toPath)).toMap
  }

  /** The reference counts on Spark to run its tasks in order, so a task holds the other core. */
  private def onOneCore(body: => Unit): Unit = {
    val holding = session.sparkContext.parallelize(Seq(0), 1).foreachAsync(InProcessPool.holdACore)
    InProcessPool.turns.await()
    try body
    finally {
      InProcessPool.turns.await()
      holding.get()
    }
  }

  /** Runs `body` with a new driver, which deposes the last. Throws what would have ended a real one. */
  def withDriver[T](tasks: TaskLauncher = new LocalTaskLauncher)(body: InProcessDriver => T): T =
    Using.resource(newDriver(tasks, new RealRuntime)) { driver =>
      try body(driver)
      finally Option(driver.fatalErrors.peek).foreach(throw _)
    }

  def newDriver(tasks: TaskLauncher, runtime: DriverRuntime): InProcessDriver =
    new InProcessDriver(dir, session, tasks, runtime)

  /** Submits a night of SQL jobs, each given as its name and its query. */
  def submit(jobs: (String, String)*): Night = submit(again = false, jobs)

  def submit(again: Boolean, jobs: Seq[(String, String)]): Night =
    submitJobs(again, jobs.map { case (name, sql) => new Job(name, Job.SQL, sql) })

  def submitJobs(again: Boolean, all: Seq[Job], coding: Int = 1): Night = {
    nights += 1
    pool.journal.submit(
      new Night(s"night-$nights", all.asJava, coding, true, again, System.currentTimeMillis)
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

private object InProcessPool {
  private val turns = new CyclicBarrier(2)

  private val holdACore: Int => Unit = _ => for (_ <- 1 to 2) turns.await()
}
