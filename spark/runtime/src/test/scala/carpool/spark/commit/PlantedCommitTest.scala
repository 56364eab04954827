package carpool.spark.commit

import java.io.IOException
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import carpool.shuffle.worker.storage.Folders
import carpool.spark.commit.SavedFolder._
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.{BeforeEach, Test}
import org.junit.jupiter.api.io.TempDir

/** Someone who may write in a save's folder tries to make the next save harm other files. */
class PlantedCommitTest {
  private val Precious = Map("plan.json" -> "[[], []]", "day=1/part-0" -> "precious")
  private val Holder = ".carpool-commit/planted"

  private var dir: Path = _
  private var folder: SavedFolder = _

  @BeforeEach def makeFolders(@TempDir temp: Path): Unit = {
    dir = temp
    folder = new SavedFolder(dir, Old)
    put(dir.resolve("precious"), Precious)
  }

  @Test def aPlanRemovesNothingThroughALink(): Unit = {
    link("link")
    plant("""["new", "link/day=1", "part-0"], ["old-1", "day=1"]""")
    assertTrue(harmless(Append).failed.get.getMessage.contains("symbolic link"))
  }

  @Test def norAmongTheFilesOfAFolder(): Unit = {
    link("day=2/link")
    plant("""["new", "day=2", "link/day=1/part-0"], ["old-1", "day=1"]""")
    harmless(Append)
  }

  @Test def norThroughALinkThatItsUndoPutsInPlace(): Unit = {
    link(s"$Holder/old-1")
    plant("""["new", "link/day=1", "part-0"], ["old-1", "link"], ["old-2", "day=1"]""")
    harmless(Append)
  }

  @Test def aPlanFetchesNothingThroughALink(): Unit = {
    link(s"$Holder/link")
    plant("""["link/day=1", "stolen"], ["old-1", "day=1"]""")
    harmless(Append)
  }

  @Test def aLinkIsNoLock(): Unit = {
    link(".carpool-commit")
    assertTrue(harmless(Append).failed.get.getMessage.contains("Carpool did not make"))
  }

  @Test def aLinkIsNoHolder(): Unit = {
    link(Holder)
    harmless(Append).get
  }

  @Test def anOverwriteRemovesNothingThroughALink(): Unit = {
    link("year=1")
    val refusal = harmless(Dynamic.copy(folders = Seq("year=1/day=1/"))).failed.get
    assertTrue(refusal.getMessage.contains("nothing was saved"))
  }

  @Test def aHeartbeatEmptiesNoFileThroughALink(): Unit = {
    val beat = Files.createSymbolicLink(dir.resolve("alive"), dir.resolve("precious/plan.json"))
    val path = new org.apache.hadoop.fs.Path(beat.toString)
    val files = new CommitFiles(path.getFileSystem(new org.apache.hadoop.conf.Configuration))
    assertThrows(
      classOf[IOException],
      () => files.write(path.getParent, path, Array.emptyByteArray)
    )
    assertEquals(Precious, contents(dir.resolve("precious")))
  }

  @Test def anotherUsersPlanIsNotFollowed(): Unit = {
    folder = new SavedFolder(dir, Old, isRemote = true)
    folder.anotherUsers = Some("planted")
    plant("""["new", "day=2", "part-old"], ["old-1", "day=1"]""")
    assertTrue(harmless(Append).failed.get.getMessage.contains("belongs to another user"))
    assertEquals(Old, folder.visible)
  }

  @Test def aSavesOwnFolderMayBeSwappedForALinkAtAnyStep(): Unit =
    for (own <- Seq("""\.carpool-commit[^/]*/[^/]+""", """\.carpool-staging-[^/]+""")) {
      val swaps = Iterator.from(1).map(swapAt(_, own)).takeWhile(_.nonEmpty).flatten
      assertTrue(swaps.count(identity) > 5)
    }

  /** Whether there was such a folder at that step of an overwrite. None if it has no such step. */
  private def swapAt(at: Int, own: String): Option[Boolean] = {
    val (saves, precious) = (dir.resolve("saves"), dir.resolve("precious"))
    val kept = Precious ++ Seq("begun", "output/part-0", "old-1/part-0").map(_ -> "precious")
    Folders.empty(dir)
    put(precious, kept)
    val attacked = new SavedFolder(saves, Old)
    var (steps, hasSwapped) = (0, false)
    def step(): Unit = {
      steps += 1
      def paths = Using.resource(Files.walk(saves))(_.iterator.asScala.toVector)
      if (steps == at) for (path <- paths.find(it => s"${saves.relativize(it)}".matches(own))) {
        Files.move(path, dir.resolve("aside"))
        Files.createSymbolicLink(path, precious)
        hasSwapped = true
      }
    }
    Try(new attacked.Job().write(Overwrite, "first", () => step()))
    assertEquals(kept, contents(precious).filter(file => kept.contains(file._1)), s"step $at")
    Option.when(steps >= at)(hasSwapped)
  }

  private def link(name: String): Unit = {
    Files.createDirectories(folder.out.resolve(name).getParent)
    Files.createSymbolicLink(folder.out.resolve(name), dir.resolve("precious"))
  }

  private def plant(moves: String): Unit =
    put(folder.out, Map(s"$Holder/plan.json" -> s"[[$moves], []]"))

  private def harmless(save: Save): Try[Unit] = {
    val attacked = folder
    val outcome = Try(new attacked.Job().write(save, "first"))
    assertEquals(Precious, contents(dir.resolve("precious")))
    outcome
  }
}
