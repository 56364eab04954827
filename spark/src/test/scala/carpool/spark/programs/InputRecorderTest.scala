package carpool.spark.programs

import java.nio.file.Files

import carpool.pool.jobs.{OutsideInputs, ProgramState, WriteLog}
import carpool.shuffle.worker.Folders
import carpool.spark.hadoop.{InputListing, LocalPaths}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => HadoopPath, RawLocalFileSystem}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertNotNull, assertTrue}
import org.junit.jupiter.api.{AfterEach, BeforeEach, Test}

/** What is recorded at a program's end must differ from its inputs if others have added to them. */
class InputRecorderTest {
  private val inbox = Files.createTempDirectory("inbox")

  /** By another name, since the recorder passes over what is in this process's temporary folder. */
  private val path = new HadoopPath(s"file:/proc/self/root$inbox")
  private val conf = new Configuration
  private var state = new ProgramState(
    false,
    null,
    null,
    WriteLog.EMPTY,
    java.util.List.of(),
    java.util.List.of(),
    false,
    true,
    false,
    "",
    new ProgramState.Origin("", 0, true, OutsideInputs.NONE)
  )
  private val recorder = new InputRecorder(change => { state = change(state); state })

  @BeforeEach def deliver(): Unit = Files.writeString(inbox.resolve("early"), "1")

  @AfterEach def clean(): Unit = Folders.delete(inbox)

  @Test def whatItHasSavedOrMovedItselfIsNoChange(): Unit = {
    recorder.notePaths(Seq(path), conf)
    logged("rename", s"$path/early to $path/early.done")
    Files.move(inbox.resolve("early"), inbox.resolve("early.done"))
    logged("write files to", s"$path/day=2")
    Files.writeString(Files.createDirectory(inbox.resolve("day=2")).resolve("part-0"), "2")
    recorder.noteSaved(Seq(new HadoopPath(path, "day=2/part-0")))

    assertTrue(endsUnchanged)
  }

  @Test def aFileThatOthersRemoveWhileItRunsIsAChange(): Unit = {
    recorder.notePaths(Seq(path), conf)
    Files.delete(inbox.resolve("early"))

    assertFalse(endsUnchanged)
  }

  @Test def aFileThatOthersAddToAFolderWhichItSavesToIsAChange(): Unit = {
    recorder.notePaths(Seq(path), conf)
    logged("write files to", s"$path")
    Files.writeString(inbox.resolve("late"), "2")

    assertFalse(endsUnchanged)
  }

  @Test def aFileThatArrivesWhileItArchivesAnotherIsAChange(): Unit = {
    recorder.notePaths(Seq(path), conf)
    Files.writeString(inbox.resolve("late"), "2")
    logged("rename", s"$path/early to file:/archive/early")
    Files.delete(inbox.resolve("early"))

    assertFalse(endsUnchanged)
  }

  @Test def manyWritesElsewhereExcuseNoChange(): Unit = {
    recorder.notePaths(Seq(path), conf)
    Files.writeString(inbox.resolve("early"), "corrected")
    (1 to 100).foreach(n => logged("write files to", s"file:/reports/$n"))

    assertFalse(endsUnchanged)
  }

  @Test def filesWithOnlyASizeAndATimeCannotBeCompared(): Unit = {
    conf.set("fs.file.impl", classOf[RawLocalFileSystem].getName)
    conf.setBoolean("fs.file.impl.disable.cache", true)

    recorder.notePaths(Seq(path), conf)

    assertNotNull(state.origin.inputs.incomparable)
  }

  @Test def aLinkThatLeadsToAnotherFolderHasAnotherVersion(): Unit = {
    val link = inbox.resolve("current")
    val versions = Seq("v1", "v2").map { name =>
      Files.deleteIfExists(link)
      Files.createSymbolicLink(link, Files.createDirectory(inbox.resolve(name)).getFileName)
      LocalPaths.versionOf(s"$link")
    }

    assertEquals(Seq("v1 -> folder", "v2 -> folder"), versions)
  }

  @Test def aDamagedLogOfReadsMakesAScriptIncomparable(): Unit = {
    val read = "[\"read\", \"/rate\", \"none\"]\n"
    val whole = read + "[\"end\", \"3003980381\", \"\"]\n"
    def parsed(text: String) = OwnReads.parse(Files.writeString(inbox.resolve("reads"), text))

    assertEquals(OwnReads(versions = Map("/rate" -> "none")), parsed(whole))
    for (damaged <- Seq(whole.replace("rate", "rare"), whole.stripPrefix(read), read, ""))
      assertTrue(parsed(damaged).other.nonEmpty, damaged)
  }

  private def logged(operation: String, target: String): Unit =
    state = state.withWrites(_.begin(new WriteLog.Write(operation, target)))

  private def endsUnchanged: Boolean = {
    recorder.finish(OwnReads())
    state.origin.inputs.listings.get(s"$path") == InputListing.of(path, conf).digest
  }
}
