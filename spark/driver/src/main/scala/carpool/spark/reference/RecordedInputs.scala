package carpool.spark.reference

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.coding.{Layout, Member}
import carpool.link.Digest
import carpool.metadata.catalog.{LoadRecord, PartitionFolder, Segment, Table}
import carpool.metadata.jobs.Output
import carpool.metadata.journal.RecordedPlan
import carpool.metadata.journal.RecordedPlan.{Blob, Input, Load, RecordedJob}
import carpool.metadata.spec.StoredFile
import carpool.spark.load.ChunkRebuilder
import carpool.spark.load.source.Workers
import org.apache.spark.sql.SparkSession

/**
 * Stands in for the pool's catalog and store, for one job of a recorded plan.
 *
 * @param blobs a folder of chunks and other files, each named by its digest
 */
private final class RecordedInputs(
    plan: RecordedPlan,
    job: RecordedJob,
    reader: SparkSession,
    moved: MovedFiles,
    workers: Workers,
    blobs: Path
) {
  private val rebuilders = for {
    input <- job.tables.asScala.toSeq
    load <- input.loads.asScala
  } yield new ChunkRebuilder(reader, input.name, load, moved.locate)

  val tables: Seq[Table] = job.tables.asScala.toSeq.map(tableOf)

  val shippedFiles: Seq[StoredFile] = job.files.asScala.toSeq.map { file =>
    val digest = Digest.of(file.content)
    Files.write(blobs.resolve(digest.hex), file.content)
    new StoredFile(file.name, digest, file.content.length.toLong, 0, java.util.List.of())
  }

  /** Makes those of these chunks that are not there yet. Only their source files are read. */
  def rebuild(chunks: Seq[StoredFile]): Unit = {
    val lacking = chunks.map(_.digest).toSet.filter(d => Files.notExists(blobs.resolve(d.hex)))
    def isWanted(chunk: Blob) = lacking(chunk.digest)
    rebuilders.foreach(_.requireFiles(isWanted))
    rebuilders.foreach(_.rebuild(isWanted, workers) { (chunk, bytes) =>
      // Two threads may have equal chunks.
      synchronized(Files.write(blobs.resolve(chunk.digest.hex), bytes))
    })
  }

  private def tableOf(input: Input): Table = Option(input.outputOf) match {
    case None => new Table(input.name, input.schemaJson, input.loads.asScala.map(segmentOf).asJava)
    case Some(writer) =>
      val parts = plan.job(writer).output.asScala.map(_.toStoredFile).asJava
      new Output("", parts, input.schemaJson, java.util.Map.of()).asTable(input.name).get
  }

  private def segmentOf(load: Load): Segment = {
    val files = load.source.files.asScala.toSeq.filterNot(_.folder.isEmpty)
    val folders = RecordedInputs.runsOf(files.map(file => file.folder -> file.rows))
    val chunks = load.chunks.asScala.map(_.toStoredFile).asJava
    new Segment(
      load.id,
      java.util.List.of(RecordedInputs.OneMachine),
      chunks,
      0,
      folders.asJava,
      load.cores
    )
      .withLoad(new LoadRecord(load.estimatedBytes, load.source).withColumnBytes(load.columnBytes))
  }
}

private object RecordedInputs {

  /**
   * The runs of rows that come from one folder, given each file's folder and rows. Only neighbours
   * are merged, because a load in shards comes to the same folder once in each shard.
   */
  def runsOf(files: Seq[(String, Long)]): Seq[PartitionFolder] = files
    .foldLeft(List.empty[(String, Long)]) {
      case ((last, before) :: earlier, (path, rows)) if path == last =>
        (path, before + rows) :: earlier
      case (earlier, file) => file :: earlier
    }
    .reverse
    .map { case (path, rows) => new PartitionFolder(path, rows, java.util.List.of()) }

  /** A segment without any layout would be taken for a job's output. */
  private val OneMachine = Layout.complete(java.util.List.of(new Member(0, 1)), 1)
}
