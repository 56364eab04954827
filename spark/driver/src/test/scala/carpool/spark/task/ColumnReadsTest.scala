package carpool.spark.task

import java.io.ByteArrayInputStream
import java.nio.file.{Files, Path}
import java.util.concurrent.ConcurrentLinkedQueue

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.journal.RecordedPlan
import carpool.metadata.spec.StoredFile
import carpool.node.client.Uploader
import carpool.spark.columnar.chunk.ChunkReader
import carpool.spark.driver.InProcessPool
import carpool.spark.load.{ChunkRebuilder, LoadRequest, SourceFinder, TableLoad}
import carpool.spark.load.source.Workers
import carpool.spark.process.Progress
import org.apache.spark.sql.classic.SparkSession
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir

/** Jobs on real nodes, over a table whose column `note` takes nearly all the bytes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ColumnReadsTest {
  private val notes = {
    val random = new Random(1); Seq.fill(40000)(random.alphanumeric.take(80).mkString)
  }
  private val IdsQuery = "SELECT sum(id) AS total FROM %s"
  private val NotesQuery = "SELECT max(note) AS last, count(DISTINCT note) AS n FROM %s"
  private var local: InProcessPool = _
  private var jobs = 0

  @BeforeAll def start(@TempDir dir: Path): Unit = {
    val lines = "id,note" +: notes.zipWithIndex.map { case (note, id) => s"$id,$note" }
    local = new InProcessPool(dir)
    val file = Files.write(dir.resolve("notes.csv"), lines.asJava)
    val request = LoadRequest.parse(List(s"$dir/pool", "notes", s"$file"))
    Using.resource(new Workers(1)) { workers =>
      new TableLoad(request, local.pool, local.pool.catalog, workers, new Progress(None))
        .runOn(new SourceFinder(reader, request.origin))
    }
  }

  @AfterAll def stop(): Unit = local.close()

  private lazy val reader = SparkSession.active.newSession()

  private def table = local.pool.catalog.table("notes").get

  private def copies(chunk: StoredFile): Seq[Path] =
    chunk.holders.asScala.toSeq.map(local.pool.spec.node(_).blob(chunk.digest))

  private def damageNotes(file: Path): Unit = {
    val bytes = Files.readAllBytes(file)
    Files.write(file, bytes.updated(bytes.length / 2, (bytes(bytes.length / 2) ^ 4).toByte))
  }

  private def rowsOf(query: String, table: String): Seq[String] = local.withDriver() { driver =>
    driver.serve()
    jobs += 1
    local.submit(s"job$jobs" -> s"SELECT *, $jobs AS job FROM (${query.format(table)})")
    val done = local.awaitEnd(s"job$jobs")
    assertEquals(State.COMPLETE, done.state, done.error)
    local.rowsOf(done.output).map(_.stripSuffix(s",$jobs"))
  }

  private def assertIds(table: String): Unit =
    assertEquals(Seq(s"${notes.indices.sum}"), rowsOf(IdsQuery, table))

  private def assertNotes(table: String): Unit =
    assertEquals(Seq(s"${notes.max},${notes.size}"), rowsOf(NotesQuery, table))

  /** The table's chunks as releases up to 0.3.0 stored them: the blocks end to end. */
  private def asBlocks: Seq[(StoredFile, Array[Byte])] = table.chunks.asScala.toSeq.map { chunk =>
    val intact = copies(chunk).map(Files.readAllBytes).find(Digest.of(_) == chunk.digest).get
    val blocks = ChunkReader.blocks(new ByteArrayInputStream(intact)).readAllBytes()
    assertThat(blocks.length).isLessThan(intact.length)
    chunk -> blocks
  }

  @Test def aScanMeetsDamageOnlyInTheColumnsThatItReads(): Unit = {
    val chunks = table.chunks.asScala.toSeq
    val intact = chunks.flatMap(copies).map(file => file -> Files.readAllBytes(file))
    try {
      chunks.flatMap(copies).foreach(damageNotes)
      assertIds("notes")
    } finally intact.foreach { case (file, bytes) => Files.write(file, bytes) }

    for (holder <- 0 to 1) {
      chunks.map(copies(_)(holder)).foreach(damageNotes)
      assertNotes("notes")
      intact.foreach { case (file, bytes) => Files.write(file, bytes) }
    }
  }

  @Test def theStoresOwnCheckFindsDamageInAColumnThatNoJobReads(): Unit =
    Using.resource(new Uploader(local.pool)) { uploader =>
      val chunk = table.chunks.get(0)
      val (file, node) = (copies(chunk).head, chunk.holders.get(0))
      val intact = Files.readAllBytes(file)
      damageNotes(file)
      try assertThat(uploader.stores.verify(node, chunk.digest).join()).isFalse
      finally Files.write(file, intact)
      assertThat(uploader.stores.verify(node, chunk.digest).join()).isTrue
    }

  @Test def aTableThatHasChunksOfAnEarlierReleaseIsReadAsBefore(): Unit = {
    Using.resource(new Uploader(local.pool)) { uploader =>
      val chunks = asBlocks.map { case (chunk, blocks) =>
        uploader.upload(chunk.name, blocks, chunk.rows, chunk.holders)
      }
      val segment = new Segment("earlier", table.segments.get(0).layout, chunks.asJava)
      local.pool.catalog
        .commit(new Table("earlier", table.schemaJson, Seq(segment).asJava), uploader.lease)
    }
    assertIds("earlier")
    assertNotes("earlier")
  }

  @Test def aRecordedPlanMakesChunksOfEitherLayoutAgain(): Unit = {
    val segment = table.segments.get(0)
    val earlier = asBlocks.map { case (chunk, blocks) =>
      new RecordedPlan.Blob(chunk.name, chunk.rows, blocks.length.toLong, Digest.of(blocks))
    }
    for (blobs <- Seq(earlier, segment.chunks.asScala.toSeq.map(RecordedPlan.Blob.of))) {
      val load = new RecordedPlan.Load(segment.id, segment.load.source, 1, blobs.asJava, 0, null)
      val rebuilt = new ConcurrentLinkedQueue[Digest]
      Using.resource(new Workers(1)) { workers =>
        new ChunkRebuilder(reader, "notes", load, identity)
          .rebuild(_ => true, workers)((_, bytes) => rebuilt.add(Digest.of(bytes)))
      }
      assertEquals(blobs.map(_.digest), rebuilt.asScala.toSeq)
    }
  }
}
