package carpool.spark.kept

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.metadata.index.Routing
import carpool.metadata.jobs.JobRecord
import carpool.spark.driver.InProcessDriver
import carpool.spark.runs.RunOnDisk
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals, assertTrue}
import org.junit.jupiter.api.Test

/** Runs that have other rows than their chunks are not made, or else they are given up. */
class WrongRunsTest extends NightAfterNight {

  /** A table with an index by `parcel`, and a folder for each day. */
  private final class Indexed(table: String) {
    private val (source, others) = (root.resolve(table), runFiles())
    private var days = 0

    /** Adds a day for each of these numbers of rows. */
    def append(sizes: Seq[Int]): Unit = {
      for (size <- sizes) {
        val file = Files.createDirectories(source.resolve(s"day=$days")).resolve("rows.parquet")
        val rows = s"SELECT $days * 10000 + range AS id, (hash(range, $days) % 999)::INT AS parcel"
        sql(s"COPY ($rows FROM range($size)) TO '$file'")
        days += 1
      }
      local.load(table, source, "--append")
      sql(s"CREATE OR REPLACE VIEW $table AS FROM read_parquet('$source/*/*.parquet')")
      val (key, columns) = (Seq("parcel").asJava, Seq("id", "parcel", "day").asJava)
      local.pool.indexes.declare(table, key, Routing.hash(2), columns, System.currentTimeMillis)
    }

    def job(filter: String): (String, String) = table ->
      ("SELECT count(*) AS n, sum(id) AS ids, sum(stop) AS stops FROM (SELECT id, row_number() " +
        s"OVER (PARTITION BY parcel ORDER BY id) AS stop FROM $table WHERE $filter)")

    /** Checks the job's rows, and gives the number of chunks that it did not shuffle. */
    def reusedBy(filter: String, again: Boolean = false)(implicit driver: InProcessDriver): Int =
      reusedChunks(run(driver, Seq(job(filter)), again)(table))

    /** Those of one partition on the second node, the smallest first. */
    def runs: Seq[RunOnDisk] = {
      val own = runFiles(Some(1)).diff(others).map(RunOnDisk)
      own.filter(_.partition == own.head.partition).sortBy(_.rows)
    }
  }

  private def reusedChunks(done: JobRecord): Int = {
    val read = done.stages.asScala.flatMap(it => Option(it.keptRuns)).filter(_.index != null)
    assertEquals(1, read.size, "the job reads one index")
    read.head.reusedChunks
  }

  private def serving[T](body: InProcessDriver => T): T = local.withDriver() { driver =>
    driver.serve()
    body(driver)
  }

  /** These sizes give 129 small slices, of which the first has two days. */
  @Test def aFilteredJobThatJoinsAllSlicesLosesNoDay(): Unit = serving { implicit driver =>
    val table = new Indexed("many")
    val loads = Seq(900 +: Seq.fill(63)(1000), Seq.fill(32)(2100), Seq.fill(31)(4200)) ++
      Seq.fill(3)(Seq(4000))
    for (sizes <- loads) {
      table.append(sizes)
      table.reusedBy("true")
    }
    assertEquals(0, table.reusedBy("day > 0"))
    assertEquals(chunks("many"), table.reusedBy("id >= 0").toLong)
  }

  @Test def againReusesNoSliceThatItsFilterCutsThrough(): Unit = serving { implicit driver =>
    val table = new Indexed("cut")
    table.append(Seq.fill(8)(200))
    table.reusedBy("true")
    assertEquals(2, table.reusedBy("day = 4"))
    assertEquals(0, table.reusedBy("day = 4", again = true))
    assertEquals(1, table.reusedBy("day = 4 AND id > 0"))
    assertEquals(2, table.reusedBy("day = 0"), "the other days keep their runs")
  }

  @Test def againGivesUpAWrongRunOfANodeThatMissedIt(): Unit = {
    val table = new Indexed("away")
    table.append(Seq(1000, 3000))
    val right = serving { implicit driver => table.reusedBy("true"); answerOf("away") }
    // No count shows this one, since its name has the right number of rows.
    local.nodes.restartNode(
      1,
      () => table.runs.last.replaceByRowsOf(table.runs.head, table.runs.last.rows)
    )
    val asPlanted: Map[Path, Array[Byte]] =
      table.runs.map(it => it.file -> Files.readAllBytes(it.file)).toMap
    serving { implicit driver =>
      local.submit(table.job("id >= 0"))
      assertNotEquals(right, answerOf("away"))
      table.reusedBy("id >= -1", again = true)
    }
    // The node has its old runs, as if no request to delete them had reached it.
    local.nodes.restartNode(
      1,
      () => {
        table.runs.foreach(it => Files.delete(it.file))
        for ((file, bytes) <- asPlanted)
          Files.write(Files.createDirectories(file.getParent).resolve(file.getFileName), bytes)
      }
    )
    serving(implicit driver => assertTrue(table.reusedBy("id >= -2") > 0))
  }

  @Test def anIndexThatLacksRowsIsGivenUpBeforeItIsRead(): Unit = {
    val table = new Indexed("short")
    table.append(Seq(1000, 3000))
    serving(implicit driver => table.reusedBy("true"))
    local.nodes.restartNode(
      1,
      () => table.runs.last.replaceByRowsOf(table.runs.head, table.runs.head.rows)
    )
    serving { implicit driver =>
      assertEquals(0, table.reusedBy("id >= 0"))
      assertEquals(chunks("short"), table.reusedBy("id >= -1").toLong)
    }
  }

  private def answerOf(job: String) = local.rowsOf(local.awaitEnd(job).output)
}
