package carpool.spark.plan

import java.nio.file.{Files, Path}

import org.apache.spark.sql.DataFrame
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals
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
}
