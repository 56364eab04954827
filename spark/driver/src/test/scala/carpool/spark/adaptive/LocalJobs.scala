package carpool.spark.adaptive

import java.nio.file.{Files, Path}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.plan.{JobSettings, LastStage, LocalSpark, Stage}
import carpool.spark.plan.jobs.{AdaptivePlanner, JobPlan}
import carpool.spark.plan.sharing.SharedScans
import org.junit.jupiter.api.Assertions.assertEquals
import carpool.coding.{Layout, Member}
import carpool.link.Digest
import carpool.metadata.catalog.{PartitionFolder, Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.StoredFile
import carpool.spark.Reference
import carpool.spark.columnar.PartitionedEncoder
import carpool.spark.common.Settings
import carpool.spark.task.Choice
import org.apache.spark.sql.{Row, SparkSession}
import org.apache.spark.sql.catalyst.CatalystTypeConverters
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection

/** Runs SQL jobs as the reference does, and on stock Spark, over the same small tables. */
private[spark] final class LocalJobs(folder: Path, more: (String, String)*) extends AutoCloseable {
  import LocalJobs._

  /** Generated code that does not compile would otherwise only make a job slow. */
  private val spark = new LocalSpark(
    Settings.Sql.toSeq :+ ("spark.sql.codegen.fallback" -> "false") :++ more: _*
  )
  private val tables = mutable.Map.empty[String, Table]
  private val blobs = mutable.Map.empty[Digest, Array[Byte]]

  val session: SparkSession = spark.session

  /** @param folderColumn as if the table had been loaded from a folder for each run of its values */
  def load(name: String, sql: String, chunks: Int = 3, folderColumn: String = ""): Unit = {
    val frame = session.sql(sql)
    val rows = frame.queryExecution.executedPlan.executeCollect().toSeq
    session.createDataFrame(frame.collectAsList(), frame.schema).createOrReplaceTempView(name)
    val files = rows.grouped((rows.size + chunks - 1) / chunks max 1).toSeq.map { some =>
      val out = new java.io.ByteArrayOutputStream
      Using.resource(
        new PartitionedEncoder(frame.schema, 1, (_, bytes, at, size) => out.write(bytes, at, size))
      )(encoder => some.foreach(encoder.add(0, _)))
      val digest = Digest.of(out.toByteArray)
      blobs(digest) = out.toByteArray
      new StoredFile(digest.hex, digest, out.size.toLong, some.size.toLong, java.util.List.of())
    }
    val folders = Option
      .when(folderColumn.nonEmpty)(frame.select(folderColumn).collect())
      .toSeq
      .flatMap(values => values.distinct.map(value => value.get(0) -> values.count(_ == value)))
      .map { case (value, count) =>
        new PartitionFolder(s"$folderColumn=$value", count.toLong, java.util.List.of())
      }
    val segment = new Segment(name, Seq(OneNode).asJava, files.asJava, 0, folders.asJava, 0)
    tables(name) = new Table(name, frame.schema.json, java.util.List.of(segment))
  }

  /** In sorted order. */
  def onStockSpark(sql: String): Seq[String] = session.sql(sql).collect().toSeq.map(text).sorted

  def plan(
      sql: String,
      settings: Map[String, String] = SplitAll,
      partitions: Int = 8
  ): JobPlan =
    JobPlan(
      session,
      new Job("job", Job.SQL, sql, settings.asJava, java.util.List.of()),
      tables.values.toSeq,
      read => new Decisions(partitions, "", JobPlan.segmentsOf(read))
    )

  def run(sql: String, settings: Map[String, String] = SplitAll, partitions: Int = 8): Result =
    run(plan(sql, settings, partitions).stages)

  /** Fails unless it gives stock Spark's rows. */
  def checked(
      sql: String,
      settings: Map[String, String] = SplitAll,
      partitions: Int = 8
  ): Result = {
    val (expected, result) = (onStockSpark(sql), run(sql, settings, partitions))
    val wrong = (expected.diff(result.sorted).take(3), result.sorted.diff(expected).take(3))
    assertEquals((Nil, Nil), wrong, s"the missing and the extra rows of $sql")
    result
  }

  /** The first job's result, when it shares what it can with the others. */
  def runWith(plans: Seq[JobPlan]): Result = run(new SharedScans(plans).stagesOf(plans.head))

  /** Runs a last stage as the reference does, and gives its files in the order of their names. */
  def files(plan: JobPlan, last: Stage): Seq[Path] = {
    val (reference, out) = (newReference(), Files.createTempDirectory(folder, "out"))
    reference.write(AdaptivePlanner(last).await(reference.fetch), plan.format, out)
    out.toFile.listFiles.toSeq.map(_.toPath).sorted
  }

  def newReference(): Reference = new Reference(
    (file, copy) => Files.write(copy, blobs(file.digest)): Unit,
    Files.createTempDirectory(folder, "run")
  )

  def run(planned: Stage): Result = {
    val reference = newReference()
    val probes = mutable.Buffer.empty[Stage]
    val last = AdaptivePlanner(planned).await { stage =>
      probes += stage
      reference.fetch(stage)
    }
    val (rows, schema) = (last.bind(reference).rows, last.schema)
    val parts = Reference.inOrder(rows, rows.partitions.indices) { (_, all) =>
      all.map(UnsafeProjection.create(schema)).map(_.copy()).toVector
    }
    val toRow = CatalystTypeConverters.createToScalaConverter(schema)
    Result(last, probes.toSeq, parts.map(_._1.map(row => text(toRow(row).asInstanceOf[Row]))))
  }

  override def close(): Unit = spark.close()
}

private[spark] object LocalJobs {
  val NoBroadcasts: Map[String, String] = Map("spark.sql.autoBroadcastJoinThreshold" -> "-1")

  val SplitAll: Map[String, String] = NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "0")

  private val OneNode = Layout.complete(java.util.List.of(new Member(0, 1)), 1)

  private def text(row: Row) = row.mkString("|")

  /**
   * @param probes the stages that were run to plan it
   * @param parts the rows of each output file, in order
   */
  final case class Result(last: Stage, probes: Seq[Stage], parts: Seq[Seq[String]]) {
    def sorted: Seq[String] = parts.flatten.sorted

    /** The largest part, over the mean one. */
    def unevenness: Double = parts.map(_.size).max.toDouble * parts.size / parts.map(_.size).sum

    def choices(kind: String): Seq[Choice] =
      Seq(last)
        .collect { case adapted: LastStage => adapted.choices }
        .flatten
        .filter(_.kind == kind)
  }
}
