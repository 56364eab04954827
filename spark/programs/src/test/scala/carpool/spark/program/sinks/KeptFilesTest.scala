package carpool.spark.program.sinks

import java.nio.file.{Files, Path}

import carpool.metadata.common.UserError
import carpool.spark.program.sinks.LeftFiles.{Found, Report, Version}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class KeptFilesTest {
  @Test def eachExecutorsLastVersionOfAFileIsKept(@TempDir folder: Path): Unit = {
    val reports = Seq(
      report("1", 2, found("out/a", "whole")).copy(gone = Seq("out/spool")),
      report("1", 1, found("out/a", "wh"), found("out/spool", "x")),
      report("1", 3, found("out/a", "whole").copy(content = None)),
      report("2", 1, found("out/b", "other"))
    )

    KeptFiles.keep(reports, folder, nothingToFetch)

    assertEquals(Map("a" -> "whole", "b" -> "other"), contents(folder.resolve("out")))
  }

  @Test def filesOfOneNameAreAllKept(@TempDir folder: Path): Unit = {
    Files.writeString(folder.resolve("a"), "yesterday")
    val reports = Seq(report("1", 1, found("a", "longest")), report("2", 1, found("a", "short")))

    assertEquals(2, KeptFiles.keep(reports, folder, nothingToFetch).setAside.size)

    assertEquals("longest", contents(folder)("a"))
    assertEquals(Set("yesterday", "short", "longest"), contents(folder).values.toSet)
  }

  @Test def aFileThatWasTooLargeIsFetchedAndFailsTheWriteOnlyIfItIsLost(
      @TempDir folder: Path
  ): Unit = {
    val reports = Seq(report("1", 1, found("a", "large").copy(content = None)))
    assertThrows(classOf[UserError], () => KeptFiles.keep(reports, folder, nothingToFetch))

    KeptFiles.keep(reports, folder, (_, _, from) => "large".getBytes.drop(from.toInt).take(2))

    assertEquals(Map("a" -> "large"), contents(folder))
  }

  private val nothingToFetch: KeptFiles.Fetch = (_, _, _) => sys.error("the executor was lost")

  private def found(name: String, text: String) =
    Found(name, Version(text.length.toLong, 0), Some(text.getBytes), name)

  private def report(executor: String, atNanos: Long, files: Found*) =
    Report("node", executor, atNanos, files, Nil, Nil)

  private def contents(folder: Path) =
    folder.toFile.listFiles.map(it => it.getName -> Files.readString(it.toPath)).toMap
}
