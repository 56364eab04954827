package carpool.spark.sort

import java.io.ByteArrayOutputStream
import java.nio.file.Path

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import carpool.spark.Reference
import carpool.spark.adaptive.LocalJobs
import carpool.spark.adaptive.LocalJobs.NoBroadcasts
import carpool.spark.plan.{Binder, JobSettings, Stage}
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.task.Counters
import org.junit.jupiter.api._
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir

/** Rows that generated code puts in pages must equal Spark's, and give the files of unsafe rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PagedRowsTest {
  private var jobs: LocalJobs = _

  private val Columns = Seq(
    "# % 3 = 0",
    "tinyint(# % 256 - 128)",
    "smallint(# % 999 - 500)",
    "int(# - 500000)",
    "float(elt(int(1 + # % 4), '-0.0', 'NaN', '-2.5', '7'))",
    "double(elt(int(1 + # % 4), '-0.0', 'NaN', '-2.5', '7'))",
    "repeat(chr(97 + # % 5), int(# % 70))",
    "repeat('é', if(id % 500 = 0, 400000, 1))",
    "chr(65 + # % 40) COLLATE UTF8_LCASE",
    "binary(string(#))",
    "CAST(-# / 4 AS DECIMAL(9, 2))",
    "CAST(# * 1e20 AS DECIMAL(38, 9))",
    "date_add(DATE '1969-12-01', int(# % 90))",
    "timestamp_seconds(#)",
    "make_dt_interval(0, 0, int(# % 50))",
    "array(string(# % 3), NULL)",
    "named_struct('a', #, 'b', map(string(#), 1))"
  )

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    val columns = Columns.zipWithIndex.map { case (value, i) =>
      val drawn = value.replace("#", s"pmod(xxhash64(id, $i), 1000003)")
      s"if(hash($i, id) % 7 = 0, NULL, $drawn) AS c$i"
    }
    jobs.load("t", s"SELECT id, nullif(id % 900, 5) k, ${columns.mkString(", ")} FROM range(9000)")
    jobs.load("u", "SELECT id n, if(id < 5000, 7, id % 1200) k, string(id) s FROM range(5800)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  /** For each file, whether its rows were in pages, and its digest. */
  private def files(sql: String, settings: Map[String, String]): Seq[(Boolean, String)] = {
    val (plan, reference) = (jobs.plan(sql, settings, partitions = 2), jobs.newReference())
    val binder = new Binder {
      override def rules = PlanRules
      override def chunk(file: StoredFile) = reference.chunk(file)
      override def partition(stage: Stage, partition: Int) = reference.partition(stage, partition)
      override def fetch(stage: Stage) = reference.fetch(stage)
      override def writesFiles = true
    }
    val (rows, format) = (reference.lastStageOf(plan).bind(binder).rows, plan.format)
    val written = Reference.inOrder(rows, rows.partitions.indices) { (_, all) =>
      val (ahead, file) = (all.buffered, new ByteArrayOutputStream)
      val isPaged = ahead.headOption.exists(_.isInstanceOf[PageRow])
      format.write(ahead, file, new Counters)
      isPaged -> Digest.of(file.toByteArray).hex
    }
    written.map(_._1)
  }

  private def check(sql: String, settings: Map[String, String] = NoBroadcasts): Unit = {
    val paged = files(sql, settings)
    val plain = files(sql, settings + ("spark.sql.codegen.wholeStage" -> "false"))
    assertEquals((true, false), (paged.exists(_._1), plain.exists(_._1)), sql)
    assertEquals(plain.map(_._2), paged.map(_._2), sql)
  }

  @Test def scansSortsAndWindows(): Unit = Seq(
    "SELECT * FROM t WHERE id % 11 > 0",
    "SELECT * FROM t ORDER BY c6, id",
    "SELECT * FROM t ORDER BY length(c6) DESC, id",
    "SELECT *, lag(c6) OVER (PARTITION BY k ORDER BY id) x FROM t",
    "SELECT id % 5000 g, max(c6) m, sum(c10) s FROM t GROUP BY 1"
  ).foreach(check(_))

  /** One row of `t` fills several pages. */
  @Test def mergeJoins(): Unit = for (kind <- Seq("", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")) {
    val sql = s"SELECT * EXCEPT (c9) FROM t $kind JOIN u USING (k) WHERE id < 3000 OR id IS NULL"
    check(sql)
    jobs.checked(sql, NoBroadcasts, 2)
  }

  @Test def rowsWithAndWithoutReplies(): Unit = Seq(
    "SELECT * EXCEPT (c9), rank() OVER (PARTITION BY k ORDER BY c3) r FROM t",
    """SELECT * EXCEPT (c9) FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY id) r FROM t)
      |WHERE r % 9 > 0""".stripMargin
  ).foreach { sql =>
    val settings = NoBroadcasts + (JobSettings.RepliesKey -> "0")
    check(sql, settings)
    assert(jobs.checked(sql, settings, 2).last.plan.exists(_.nodeName == "Attach"), sql)
  }
}
