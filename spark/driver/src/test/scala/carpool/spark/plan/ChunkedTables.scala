package carpool.spark.plan

import java.nio.file.{Files, Path}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.coding.{Layout, Member}
import carpool.link.Digest
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.StoredFile
import carpool.spark.Reference
import carpool.spark.columnar.{BlockSink, Shares}
import carpool.spark.common.Settings
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.plan.rules.DisabledRules
import carpool.spark.task.{BlockSource, RoutedEncoder, Router}
import org.apache.spark.sql.{DataFrame, Row, SparkSession}

/** Runs SQL on the same tables as the reference does and as stock Spark does, with no pool. */
private[spark] final class ChunkedTables(folder: Path, partitions: Int = 5) extends AutoCloseable {
  val session: SparkSession = SparkSession
    .builder()
    .master("local[1]")
    .config(Settings.Sql ++ Settings.Engine ++ Settings.Local)
    .config("spark.log.level", "ERROR")
    .getOrCreate()

  private val stock = session.newSession()
  stock.conf.set("spark.sql.shuffle.partitions", 3L)

  private val tables = mutable.Buffer.empty[Table]

  /** Each of the query's partitions becomes a chunk. */
  def load(name: String, rowsOf: SparkSession => DataFrame): Unit = {
    val frame = rowsOf(stock)
    frame.createOrReplaceTempView(name)
    val (schema, root) = (frame.schema, folder.toString)
    val written = frame.queryExecution.toRdd.mapPartitionsWithIndex { (chunk, rows) =>
      val bytes = new java.io.ByteArrayOutputStream
      val sink: BlockSink = (_, block, offset, length) => bytes.write(block, offset, length)
      var count = 0L
      Using.resource(new RoutedEncoder(schema, Router.InTurn(1), Shares.unmerged(1), sink)) {
        _.encode(chunk, rows.tapEach(_ => count += 1))
      }
      val digest = Digest.of(bytes.toByteArray).hex
      Files.write(Path.of(root, digest), bytes.toByteArray)
      Iterator((digest, bytes.size.toLong, count))
    }
    val chunks = written.collect().toSeq.zipWithIndex.map { case ((digest, bytes, rows), index) =>
      new StoredFile(s"chunk-$index", Digest.parse(digest), bytes, rows, java.util.List.of(0))
    }
    val layout = Layout.complete(java.util.List.of(new Member(0, 1)), 1)
    tables += new Table(name, schema.json, Seq(new Segment(name, layout, chunks.asJava)).asJava)
  }

  def plan(sql: String): JobPlan = JobPlan(
    session,
    new Job("job", Job.SQL, sql),
    tables.toSeq,
    read => new Decisions(partitions, "", JobPlan.segmentsOf(read))
  )

  def run(sql: String): ChunkedTables.Run = {
    val scratch = Files.createTempDirectory(folder, "run")
    val planned = plan(sql)
    val reference = new Reference(download, scratch)
    val last = reference.lastStageOf(planned)
    val output = Files.createDirectory(scratch.resolve("output"))
    reference.write(last, planned.format, output)
    def filesIn(dir: Path) = Using.resource(Files.list(dir))(_.iterator.asScala.toSeq.sorted)
    val bytes = last.lineage.init.map { stage =>
      stage -> filesIn(scratch)
        .filter(_.getFileName.toString.startsWith(s"${stage.id}-"))
        .map(Files.size)
        .sum
    }
    new ChunkedTables.Run(last, bytes, filesIn(output), session)
  }

  /** As if the node that writes the output had `other`'s rows in the place of `own`'s. */
  def runWithOtherChunk(sql: String, own: StoredFile, other: StoredFile): Unit = {
    val scratch = Files.createTempDirectory(folder, "run")
    val planned = plan(sql)
    var isWriting = false
    val reference = new Reference(download, scratch) {
      override def chunk(file: StoredFile): BlockSource =
        super.chunk(if (isWriting && file == own) other else file)
    }
    val last = reference.lastStageOf(planned)
    last.inputs.foreach(reference.partition(_, 0))
    isWriting = true
    reference.write(last, planned.format, scratch)
  }

  private def download(chunk: StoredFile, to: Path): Unit =
    Files.copy(folder.resolve(chunk.digest.hex), to)

  /** Of the text after the last semicolon. */
  def stockRows(sql: String): Seq[String] =
    stock.sql(sql.split(';').last).collect().toSeq.map(ChunkedTables.shown)

  override def close(): Unit = session.stop()
}

private[spark] object ChunkedTables {

  /** A statement to put before a query. */
  def without(rules: String*): String = s"SET ${DisabledRules.Key} = ${rules.mkString(", ")};"

  final class Run(
      val last: Stage,
      val bytesByStage: Seq[(Stage, Long)],
      val files: Seq[Path],
      session: SparkSession
  ) {
    lazy val rowsByFile: Seq[Seq[String]] =
      files.map(file => session.read.parquet(file.toString).collect().toSeq.map(shown))

    def rows: Seq[String] = rowsByFile.flatten

    def shuffledBytes: Long = bytesByStage.map(_._2).sum

    def shuffles: Int = bytesByStage.count(_._1.partitions > 1)

    def replies: Int = bytesByStage.count(it => ToHolders.of(it._1).nonEmpty)
  }

  private def shown(row: Row): String = row.json
}
