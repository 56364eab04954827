package carpool.spark.plan.rules

import java.nio.file.{Files, Path}
import java.time.Instant

import carpool.spark.plan.LocalSpark
import org.apache.spark.sql.DataFrame
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals}
import org.junit.jupiter.api.io.TempDir

/** For programs. `SqlScriptTest` has the SQL jobs, and more kinds of expression. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TodaysDateTest {
  private val spark = new LocalSpark

  @AfterAll def stop(): Unit = spark.close()

  @Test def filesAndStagesThatMayParseATimeOfDayAreNamedAfterTheDay(@TempDir folder: Path): Unit = {
    val file = Files.writeString(folder.resolve("opens"), "08:30\n").toString
    def read(columns: String) = spark.session.read.schema(columns)
    def isCopyDated(frame: DataFrame) = frame.queryExecution.analyzed.exists {
      case LogicalRelation(files: HadoopFsRelation, _, _, _, _) =>
        TodaysDate.ofFiles(files).nonEmpty
      case _ => false
    }
    def isStageDated(frame: DataFrame) =
      TodaysDate.ofStage(frame.queryExecution.executedPlan, None).nonEmpty

    val dated = Seq(read("at TIMESTAMP").csv(file), read("at ARRAY<TIMESTAMP>").json(file))
    val undated = Seq(
      read("at STRING").csv(file),
      read("at TIMESTAMP").option("timestampFormat", "HH:mm").csv(file),
      read("at TIMESTAMP").parquet(file)
    )
    for (frame <- dated ++ undated) {
      assertEquals(dated.contains(frame), isCopyDated(frame))
      assertEquals(dated.contains(frame), isStageDated(frame))
    }
    assertEquals(true, isStageDated(undated.head.selectExpr("timestamp(at)")))
  }

  @Test def aTimeOfDayWithAnOffsetIsKeptOnlyForARestart(@TempDir folder: Path): Unit = {
    val file = Files.writeString(folder.resolve("opens"), "08:30:00+05:45\n").toString
    val query = spark.session.read.schema("at TIMESTAMP").csv(file).queryExecution
    val files = query.analyzed.collect { case scan: LogicalRelation => scan.relation }.head
    def copy(run: String, time: String, isServer: Boolean = false) = {
      TodaysDate.setRun(run, "job", isServer)
      TodaysDate.ofFiles(
        files.asInstanceOf[HadoopFsRelation],
        Instant.parse(s"2026-06-01T${time}Z")
      )
    }
    def stage(run: String, job: String) = {
      TodaysDate.setRun(run, job, isServer = false)
      TodaysDate.ofStage(query.executedPlan, None)
    }
    try {
      assertNotEquals(copy("first", "18:14:59"), copy("second", "18:15:00"))
      // UnusedStagesTest shows that a job's second run maps such texts again.
      assertNotEquals(stage("first", "job"), stage("first", "another job"))
      assertEquals(copy("first", "18:14:59"), copy("first", "23:00:00"))
      def inNotebook(time: String) = copy("server", time, isServer = true)
      assertNotEquals(inNotebook("18:14:59"), inNotebook("18:15:00"))
      assertEquals(inNotebook("18:15:00"), inNotebook("18:29:59"))
    } finally TodaysDate.setRun("", "", isServer = false)
  }
}
