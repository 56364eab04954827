package carpool.spark.night

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.jobs.JobRecord
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.metrics.FaultCost
import carpool.node.TwoNodes
import carpool.spark.driver.{InProcessPool, LocalTaskLauncher}
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** A driver is lost when one of two nodes has written its parts, and the other has begun none. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LostDriverTest {
  private val Parts = 8
  private var local: InProcessPool = _

  @BeforeAll def start(@TempDir dir: Path): Unit = local = new InProcessPool(dir)

  @AfterAll def stop(): Unit = local.close()

  @Test def theNextDriverWritesOnlyThePartsThatAreMissing(): Unit = {
    val written = loseDriverOf("resumed")

    val (done, rewritten) = finish("resumed")

    assertEquals((0 until Parts).diff(written), rewritten)
    assertEquals(0L, done.figures.mapsRun)
    val costs = done.faults.asScala.filter(_.kind == FaultCost.Kind.DRIVER)
    assertEquals(Seq(written.size.toLong), costs.map(_.keptParts))
    assertTrue(costs.head.seconds > 0)
  }

  @Test def aPartThatBothNodesHaveLostIsWrittenAgain(): Unit = {
    val before = blobs
    loseDriverOf("emptied", offset = 1000)
    blobs.diff(before).foreach(Files.delete)

    assertEquals(0 until Parts, finish("emptied", offset = 1000)._2)
  }

  @Test def noPartOfAnotherQueryUnderTheSameNameIsAdopted(): Unit = {
    loseDriverOf("edited", offset = 2000)
    local.pool.journal.cancel(Seq("edited").asJava)
    local.withDriver(new LocalTaskLauncher(_ => true)) { lost =>
      local.submit("edited" -> query(3000))
      lost.serve()
      TwoNodes.await(() => local.record("edited").state == State.RUNNING)
    }

    assertEquals(0 until Parts, finish("edited", offset = 3000)._2)
  }

  /** The offset is added after the shuffle. */
  private def query(offset: Int) =
    s"SELECT id + $offset + 0 * spark_partition_id() AS n FROM (SELECT /*+ REPARTITION($Parts, id) */ id FROM t)"

  private def blobs: Seq[Path] = local.pool.spec.nodes.asScala.toSeq.flatMap { node =>
    Using.resource(Files.list(node.blobs))(_.iterator.asScala.filter(Files.isRegularFile(_)).toSeq)
  }

  /** Returns the parts that were written. */
  private def loseDriverOf(job: String, offset: Int = 0): Seq[Int] = {
    val tasks = new LocalTaskLauncher(isStuck = (title, node) => writesFiles(title) && node == 1)
    local.withDriver(tasks) { lost =>
      lost.serve()
      local.submit(job -> query(offset))
      TwoNodes.await(() => tasks.partsWritten.nonEmpty && tasks.isIdle)
    }
    assertEquals(State.RUNNING, local.record(job).state)
    assertTrue(tasks.partsWritten.size < Parts)
    tasks.partsWritten
  }

  private def finish(job: String, offset: Int = 0): (JobRecord, Seq[Int]) = {
    val tasks = new LocalTaskLauncher
    val done = local.withDriver(tasks) { next =>
      next.serve()
      local.awaitEnd(job)
    }
    assertEquals(State.COMPLETE, done.state, done.error)
    assertEquals((1 to 100).map(id => s"${id + offset}").sorted, local.rowsOf(done.output))
    assertEquals(Set(2), done.output.files.asScala.map(_.holders.size).toSet)
    (done, tasks.partsWritten)
  }

  private def writesFiles(title: String) = title.contains("to files")
}
