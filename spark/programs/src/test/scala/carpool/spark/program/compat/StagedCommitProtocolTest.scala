package carpool.spark.program.compat

import java.nio.file.{Files, Path => LocalPath}

import scala.util.{Try, Using}

import carpool.metadata.jobs.{ProgramState, Redactor}
import carpool.spark.commit.{SavedFolder, WriteRecorder}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{classic, SaveMode}
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.execution.datasources.text.TextFileFormat
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** Spark finds a path missing and begins to save, and then another writer makes that path. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StagedCommitProtocolTest {
  private val spark = classic.SparkSession
    .builder()
    .master("local[1]")
    .config("spark.ui.enabled", "false")
    .config("spark.driver.host", "127.0.0.1")
    .config(StagedCommitProtocol.Key, classOf[StagedCommitProtocol].getName)
    .getOrCreate()

  @AfterAll def stop(): Unit = {
    WriteRecorder.current = None
    spark.stop()
  }

  @Test def theDefaultModeFails(@TempDir dir: LocalPath): Unit = {
    val failure = saveBehindAnother(dir, SaveMode.ErrorIfExists).failed.get
    assertTrue(failure.getMessage.contains("PATH_ALREADY_EXISTS"), failure.getMessage)
    assertEquals(Seq("theirs"), linesIn(dir))
  }

  @Test def theOtherModesTreatItAsAPathThatExisted(@TempDir dir: LocalPath): Unit =
    for (
      (mode, expected) <- Seq(
        SaveMode.Ignore -> Seq("theirs"),
        SaveMode.Overwrite -> Seq("ours"),
        SaveMode.Append -> Seq("ours", "theirs")
      )
    ) {
      saveBehindAnother(dir.resolve(s"$mode"), mode).get
      assertEquals(expected, linesIn(dir.resolve(s"$mode")), s"$mode")
    }

  @Test def aFileThatIsShorterThanItsTaskReportedFailsTheSave(@TempDir dir: LocalPath): Unit = {
    WriteRecorder.current = Some(WriteRecorder.withoutJob("try"))
    val cutShort = StagedCommitProtocol.checkedBy { _ =>
      Using.resource(Files.walk(dir)) {
        _.filter(it => s"${it.getFileName}".startsWith("part-")).forEach(Files.writeString(_, "ou"))
      }
    }

    val failure = save(dir, SaveMode.Append, Map(cutShort)).failed.get

    assertTrue(failure.getMessage.contains("2 bytes, and its task wrote 5"), failure.getMessage)
    assertEquals(Map.empty, SavedFolder.contents(dir))
  }

  private def saveBehindAnother(dir: LocalPath, mode: SaveMode): Try[Unit] = {
    var state = ProgramState.NONE
    def journal(change: ProgramState => ProgramState) = {
      val hadBegun = !state.writes.isEmpty
      state = change(state)
      if (!hadBegun && !state.writes.isEmpty) SavedFolder.put(dir, Map("out/part-0" -> "theirs"))
      state
    }
    WriteRecorder.current = Some(
      new WriteRecorder("try", new Redactor(java.util.List.of()), journal, () => ())
    )
    save(dir, mode, Map.empty)
  }

  private def save(dir: LocalPath, mode: SaveMode, options: Map[String, String]): Try[Unit] = {
    val write = InsertIntoHadoopFsRelationCommand(
      new Path(s"file:$dir/out"),
      staticPartitions = Map.empty,
      ifPartitionNotExists = false,
      partitionColumns = Nil,
      bucketSpec = None,
      new TextFileFormat,
      options,
      spark.sql("SELECT 'ours' AS line").queryExecution.analyzed,
      mode,
      catalogTable = None,
      fileIndex = None,
      Seq("line")
    )
    val command = StagedCommitProtocol.withIntent(write)
    Try(spark.sessionState.executePlan(command).assertCommandExecuted())
  }

  private def linesIn(dir: LocalPath): Seq[String] =
    SavedFolder.contents(dir).filter(_._1.contains("/part-")).values.map(_.trim).toSeq.sorted
}
