package carpool.spark.load

import java.io.{OutputStream, PrintStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.atomic.AtomicBoolean

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, AfterEach, BeforeEach, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.io.TempDir

import carpool.metadata.catalog.{Catalog, CatalogBatch, Shard}
import carpool.metadata.common.{Names, UserError}
import carpool.metadata.jobs.{Job, Night}
import carpool.node.TwoNodes
import carpool.node.client.Uploader
import carpool.spark.load.source.Workers
import carpool.spark.process.Progress

/** A load's chunks outlast its lease, even if that expires between the upload and the commit. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExpiredSessionTest {
  private val loads = new Loads
  private val workers = new Workers(1)
  private var root: Path = _
  private var nodes: TwoNodes = _

  private def pool = nodes.pool

  @BeforeEach def start(@TempDir dir: Path): Unit = {
    root = dir
    nodes = new TwoNodes(dir.resolve("pool"))
  }

  @AfterEach def stopNodes(): Unit = nodes.close()

  @AfterAll def stop(): Unit = {
    workers.close()
    loads.close()
  }

  @Test def anAppendWhoseChunksWereCollectedStoresThemAgain(): Unit = {
    val request = requestFor("t")
    loadOf(request, pool.catalog, expiringOnceStored).runOn(finderOf(request))
    assertWhole("t")
  }

  @Test def aShardWhoseChunksWereCollectedStoresThemAgain(): Unit = {
    val shard = new Shard(0, 1)
    val request = requestFor("t").copy(shard = Some(shard -> "id"))
    val load = loadOf(request, pool.catalog, expiringOnceStored)
    new ShardLoad(request, shard, "id", pool, load).runOn(finderOf(request))
    assertWhole("t")
  }

  @Test def theInsertsOfOneStatementOutliveItsLease(): Unit = {
    val job = new Job("program", "sql", "select 1")
    pool.journal.submit(new Night("night", java.util.List.of(job), 0, true, false, 0))
    Using.resource(new CatalogBatch(pool.catalog)) { batch =>
      insert("t", batch)
      val stored = nodes.blobs.asScala.toSet
      // Once this blob is gone, both nodes have collected what the lease alone was keeping.
      Using.resource(new Uploader(pool))(_.upload("other", Array[Byte](1), 1, Both))
      nodes.expireSession()
      TwoNodes.await(() => nodes.blobs.asScala.forall(stored))
      insert("u", batch)

      JointCommit(pool, batch)
    }
    Seq("t", "u").foreach(assertWhole)
  }

  @Test def noInsertOfAStatementIsMadeIfTheChunksOfOneAreLost(): Unit =
    Using.resource(new CatalogBatch(pool.catalog)) { batch =>
      insert("t", batch)
      nodes.blobs.forEach(Files.delete(_))
      insert("u", batch)

      val refusal = assertThrows(classOf[UserError], () => JointCommit(pool, batch))
      assertThat(refusal.getMessage).contains("no node has")
      assertTrue(pool.catalog.tables.isEmpty)
    }

  @Test def aCopyOfALakesTableThatIsEvictedAtOnceStaysForTheRunningJobs(): Unit = {
    val job = new Job("reader", "sql", "select 1")
    pool.journal.submit(new Night("night", java.util.List.of(job), 0, true, false, 0))
    val stored = (1 to 5).flatMap { copy =>
      val request = requestFor(s"t$copy").copy(table = s"${Names.LAKE_CACHE_PREFIX}$copy")
      loadOf(request, pool.catalog, new Progress(None)).runOn(finderOf(request))
      pool.catalog.drop(request.table)
      nodes.blobs.asScala
    }.toSet
    // Once this blob is gone, both nodes have collected all that no job keeps.
    Using.resource(new Uploader(pool))(_.upload("other", Array[Byte](1), 1, Both))
    TwoNodes.await(() => nodes.blobs.asScala.forall(stored))

    assertEquals(10, nodes.blobs.size)
  }

  private val Both = java.util.List.of[Integer](0, 1)

  private def expiringOnceStored: Progress = {
    val hasExpired = new AtomicBoolean
    new Progress(Some(new PrintStream(OutputStream.nullOutputStream) {
      override def print(text: String): Unit =
        if (text.contains("stored 100%") && !hasExpired.getAndSet(true)) {
          nodes.expireSession()
          TwoNodes.await(() => nodes.blobs.isEmpty)
        }
    }))
  }

  private def requestFor(table: String): LoadRequest = {
    val file = Files.writeString(root.resolve(s"$table.csv"), s"id,name\n1,$table\n2,$table\n")
    LoadRequest(root.resolve("pool"), table, file.toString, append = true)
  }

  private def finderOf(request: LoadRequest) = new SourceFinder(loads.spark, request.origin)

  private def loadOf(request: LoadRequest, into: Catalog, progress: Progress) =
    new TableLoad(request, pool, into, workers, progress)

  private def insert(table: String, batch: CatalogBatch): Unit = {
    val request = requestFor(table)
    loadOf(request, batch.catalog, new Progress(None)).runOn(finderOf(request))
  }

  private def assertWhole(table: String): Unit = {
    val chunks = pool.catalog.table(table).get.chunks.asScala
    assertEquals(2L, chunks.map(_.rows).sum)
    for (chunk <- chunks)
      assertEquals(2, nodes.blobs.asScala.count(_.endsWith(chunk.digest.hex)))
  }
}
