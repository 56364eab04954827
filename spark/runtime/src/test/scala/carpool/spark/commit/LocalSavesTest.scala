package carpool.spark.commit

import java.nio.file.{Files, Path}
import java.time.Duration

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{ProgramState, Redactor}
import carpool.node.program.SubstituteFolder
import jdk.jfr.Recording
import jdk.jfr.consumer.RecordingFile
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => HadoopPath}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** A save to a local path is confirmed only when it is on a disk that the next run will see. */
class LocalSavesTest {
  @Test def noSaveMayGoToASubstituteFolder(@TempDir temp: Path): Unit = {
    val substitute = new SubstituteFolder(temp)
    val folder = substitute.create("/home/ann/jobs")
    val saves = new LocalSaves(temp, folder, _ => true)

    for (name <- Seq("history", "../history")) {
      val target = folder.resolve(name).normalize
      assertRefused(s"cannot save to $name")(saves.check(target, target))
    }

    val checkpoint = s"checkpoints/${java.util.UUID.randomUUID}/rdd-7/part-00000"
    SavedFolder.put(folder, Map(checkpoint -> "rows"))
    substitute.requireNothingLeft("/home/ann/jobs")
    SavedFolder.put(folder, Map("report.csv" -> "rows"))
    assertRefused("report.csv")(substitute.requireNothingLeft("/home/ann/jobs"))
  }

  @Test def aDiskThatOtherMachinesLackIsRefused(@TempDir temp: Path): Unit = {
    val saves = new LocalSaves(temp, Path.of("/home/ann"), _.startsWith("/shared"))
    def save(path: String) = saves.check(Path.of(path), Path.of(path))

    save("/shared/history")
    save(s"$temp/intermediate")
    assertRefused("one machine's disk")(save("/data/history"))
    assertRefused("one machine's disk")(save("/home/ann/history"))
  }

  @Test def soIsASinksCommitThere(@TempDir dir: Path): Unit = {
    val saves = new LocalSaves(
      Files.createDirectory(dir.resolve("temp")),
      dir,
      _.startsWith(s"$dir/shared")
    )
    def commit(table: String) =
      saves.checkCommitFile(dir.resolve(s"$table/_delta_log/0.json"), ".p")

    commit("shared")
    commit("temp")
    assertRefused("one machine's disk")(commit("local"))
    assertEquals(0, dir.resolve("shared/_delta_log").toFile.list.length)
  }

  @Test def filesAndFoldersAreSyncedBeforeAWriteIsConfirmed(@TempDir dir: Path): Unit = {
    SavedFolder.put(dir, Map("out/day=1/part-old" -> "old"))
    var state = ProgramState.NONE
    def journal(change: ProgramState => ProgramState) = {
      state = change(state)
      state
    }
    val recorder = new WriteRecorder("try", new Redactor(java.util.List.of()), journal, () => ())
    val target = new HadoopPath(s"file:$dir/out")
    val staging = new StagingFolder(recorder, target.getFileSystem(new Configuration), target)
    val output = Path.of(staging.output.toUri.getPath)
    SavedFolder.put(output, Map("day=1/part-0" -> "new", "day=2/part-0" -> "new"))

    Using.resource(new Recording) { recording =>
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO)
      recording.start()
      staging.commit()
      recording.dump(dir.resolve("syncs.jfr"))
    }

    val synced = RecordingFile.readAllEvents(dir.resolve("syncs.jfr")).asScala
    val expected = Seq("day=1/part-0", "day=2/part-0", "day=2").map(output.resolve) ++
      Seq(dir.resolve("out/day=1"), dir.resolve("out"), dir)
    assertEquals(Nil, expected.diff(synced.map(event => Path.of(event.getString("path")))))
    assertTrue(state.writes.describe.startsWith("  confirmed"))
  }

  private def assertRefused(words: String)(body: => Unit): Unit = {
    val message = assertThrows(classOf[UserError], () => body).getMessage
    assertTrue(message.contains(words), message)
  }
}
