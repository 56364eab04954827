package carpool.spark.commit

import java.io.IOException
import java.nio.file.{Files, Path => LocalPath}

import scala.util.Try
import scala.util.control.ControlThrowable

import carpool.shuffle.worker.storage.Folders
import carpool.spark.commit.SavedFolder._
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** A save is killed, fails or is overtaken by another job's, at each of its steps in turn. */
class InterruptedSaveTest {
  private val NextNight = Save("the next night", folders = Seq("day=9/"))
  private val Marked = Old + ("_SUCCESS" -> "")

  private object Killed extends ControlThrowable

  @Test def theJobsNextWriteFindsAllOfAKilledSaveOrNone(@TempDir dir: LocalPath): Unit =
    for (save <- Changes) killAtEveryStep(dir, save, isRemote = false, isSameJob = true)

  @Test def soDoesAnotherJobs(@TempDir dir: LocalPath): Unit =
    for (save <- Changes) killAtEveryStep(dir, save, isRemote = false, isSameJob = false)

  @Test def alsoThroughHadoopsOwnCalls(@TempDir dir: LocalPath): Unit =
    for (save <- Seq(Overwrite, Dynamic))
      killAtEveryStep(dir, save, isRemote = true, isSameJob = true)

  @Test def aReaderFindsAllOfAKilledSaveOrNone(@TempDir dir: LocalPath): Unit =
    for ((save, read) <- Seq(Dynamic -> "", Overwrite -> "day=*/part-*", Changes(4) -> ""))
      atEveryStep(dir, Marked) { (folder, at) =>
        val wasKilled = isKilled(at)(new folder.Job().write(save, "first", _))
        val expected = save.after(Old, "first").filter(_ == folder.visible).getOrElse(Old)
        folder.prepareToRead(read)
        assertEquals(expected, folder.visible, s"$save, step $at")
        wasKilled
      }

  @Test def theMarkerStandsOnlyBesideAWholeSave(@TempDir dir: LocalPath): Unit =
    for (save <- Changes if save.target.isEmpty) atEveryStep(dir, Marked) { (folder, at) =>
      val wasKilled = isKilled(at)(new folder.Job().write(save, "first", _))
      def isMarked = Files.exists(folder.out.resolve("_SUCCESS"))
      val isWhole = Set(Old, save.after(Old, "first").get)(folder.visible)
      assertTrue(isWhole || !isMarked, s"$save, step $at: ${folder.visible}")
      new folder.Job().settle("next", () => ())
      assertTrue(isMarked, s"$save, step $at")
      wasKilled
    }

  @Test def soDoesAReaderOfAFolderOrAGlobFarAbove(@TempDir dir: LocalPath): Unit =
    for (save <- Seq(Overwrite, Dynamic); read <- Seq("", "*/a/o?t", "{lake/a,b}/out")) {
      val reader = new SavedFolder(dir, Map.empty)
      val steps = Iterator.from(1).takeWhile { at =>
        Folders.empty(dir)
        val folder = new SavedFolder(dir.resolve("out/lake/a"), Marked)
        Files.createSymbolicLink(dir.resolve("out/lake/circle"), dir.resolve("out"))
        val wasKilled = isKilled(at)(new folder.Job().write(save, "first", _))
        val expected = save.after(Old, "first").filter(_ == folder.visible).getOrElse(Old)
        reader.prepareToRead(read)
        assertEquals(expected, folder.visible, s"$save, reading '$read', step $at")
        wasKilled
      }
      assertTrue(steps.size > 10)
    }

  @Test def anOldFileThatCannotBeDeletedStopsNoLaterSave(@TempDir dir: LocalPath): Unit = {
    val folder = new SavedFolder(dir, Old, isRemote = true)
    folder.undeletable = Some("part-old")
    for (id <- Seq("first", "second")) new folder.Job().write(Overwrite, id)
    assertEquals(Overwrite.files("second"), folder.visible)
  }

  @Test def aPlantedPlanReachesNoFileOutsideItsFolder(@TempDir dir: LocalPath): Unit = {
    val plan = """[[["new", "../precious"], ["old-1", "day=1"]], []]"""
    val folder = new SavedFolder(dir, Old + (".carpool-commit/planted/plan.json" -> plan))
    put(dir, Map("precious" -> "precious"))
    val saved = Try(new folder.Job().write(Append, "first"))
    assertTrue(Files.exists(dir.resolve("precious")))
    assertTrue(saved.failed.get.getMessage.contains("Carpool did not make"))
  }

  @Test def theRecoveryMayBeKilledToo(@TempDir dir: LocalPath): Unit =
    for (save <- Seq(Overwrite, Dynamic)) atEveryStep(dir, Marked) { (folder, at) =>
      val job = new folder.Job
      val wasKilled = isKilled(at)(job.write(save, "first", _))
      val wasHalfDone = !Set(Old, save.after(Old, "first").get)(folder.visible)
      if (wasHalfDone) {
        Iterator.from(1).find(step => !isKilled(step)(job.settle(s"try$step", _)))
        assertEquals(Old, folder.visible, s"$save, step $at")
      }
      wasKilled
    }

  @Test def aSaveThatMeetsAnErrorIsWholeOrUndone(@TempDir dir: LocalPath): Unit =
    for (save <- Seq(Append, Overwrite, Dynamic)) atEveryStep(dir, Marked) { (folder, at) =>
      val job = new folder.Job
      val failure = new Interruption(at)(throw new IOException("the disk"))
      val isSaved = Try(job.write(save, "first", failure.step)).isSuccess
      val possible = save.after(Old, "first").toSet ++ Option.unless(isSaved)(Old)
      assertTrue(possible(folder.visible), s"$save, step $at: ${folder.visible}")
      if (job.writes.isEmpty) assertEquals(Old, folder.visible, s"$save, step $at")
      failure.hasCome
    }

  @Test def overlappingSavesToAFolderActInSomeOrderOrChangeNothing(@TempDir dir: LocalPath): Unit =
    for (first <- Changes; second <- Changes) overlapAtEveryStep(dir, Old, first, second)

  @Test def soDoThoseToANewPath(@TempDir dir: LocalPath): Unit =
    for (first <- Creations; second <- Creations) overlapAtEveryStep(dir, Map.empty, first, second)

  @Test def aSaveFailsIfOneOfItsFilesIsRemoved(@TempDir dir: LocalPath): Unit = {
    val folder = new SavedFolder(dir, Old)
    def removeOne(): Unit = folder.hidden.filter(_.endsWith("day=1/part-first")).foreach { file =>
      Files.delete(dir.resolve(file))
    }
    assertTrue(Try(new folder.Job().write(Append, "first", () => removeOne())).isFailure)
    assertEquals(Old, contents(folder.out))
  }

  @Test def whatAnotherToolWroteSinceStaysAndSoDoTheOldFiles(@TempDir dir: LocalPath): Unit =
    for (save <- Seq(Append, Overwrite, Dynamic)) atEveryStep(dir, Marked) { (folder, at) =>
      val job = new folder.Job
      val wasKilled = isKilled(at)(job.write(save, "first", _))
      val wasHalfDone = !Set(Old, save.after(Old, "first").get)(folder.visible)
      if (wasHalfDone) {
        val mended = Map("day=1/part-mended" -> "mended", "day=3/part-mended" -> "mended")
        put(folder.out, mended)
        job.write(NextNight, "next")
        assertTrue(mended.toSet.subsetOf(folder.visible.toSet), s"$save, step $at")
        assertEquals(Old.size, contents(dir).values.count(_ == "old"), s"$save, step $at")
      }
      wasKilled
    }

  @Test def oldFilesThatAnEarlierReleaseMovedAsideAreKept(@TempDir dir: LocalPath): Unit = {
    val staging = dir.resolve(".carpool-staging-old")
    put(staging, Map("sealed/replaced-1/part-0" -> "old"))
    val path = new org.apache.hadoop.fs.Path(s"file:$staging")
    StagingFolder.revoke(path.getFileSystem(new org.apache.hadoop.conf.Configuration), path)
    assertFalse(Files.exists(staging))
    assertEquals(Seq("old"), contents(dir).values.toSeq)
  }

  private def killAtEveryStep(dir: LocalPath, save: Save, isRemote: Boolean, isSameJob: Boolean) =
    atEveryStep(dir, Marked, isRemote) { (folder, at) =>
      val job = new folder.Job
      val wasKilled = isKilled(at)(job.write(save, "first", _))
      val whole = save.after(Old, "first").get
      // Someone who has looked at the folder must not be contradicted later.
      val expected = if (folder.visible == whole) whole else Old
      val next = NextNight.copy(folders = Seq("day=1/", "day=9/"))
      (if (isSameJob) job else new folder.Job).write(next, "next")
      assertEquals(next.after(expected, "next").get, folder.visible, s"$save, step $at")
      if (isSameJob) assertEquals(Set.empty, folder.hidden, s"$save, step $at")
      wasKilled
    }

  private def overlapAtEveryStep(dir: LocalPath, before: Tree, first: Save, second: Save): Unit =
    atEveryStep(dir, before) { (folder, at) =>
      var saved = Seq.empty[(Save, String)]
      def attempt(save: Save, id: String, step: () => Unit): Unit =
        if (Try(new folder.Job().write(save, id, step)).isSuccess) saved :+= save -> id
      val pause = new Interruption(at)(attempt(second, "second", () => ()))
      attempt(first, "first", pause.step)
      val possible = saved.permutations.flatMap {
        _.foldLeft(Option(before)) { case (tree, (save, id)) => tree.flatMap(save.after(_, id)) }
      }
      val story = s"$first, with $second at step $at: $saved left ${folder.visible}"
      assertTrue(saved.nonEmpty && possible.contains(folder.visible), story)
      pause.hasCome
    }

  /** @param trial says whether the save had that many steps */
  private def atEveryStep(dir: LocalPath, before: Tree, isRemote: Boolean = false)(
      trial: (SavedFolder, Int) => Boolean
  ): Unit = {
    val steps = Iterator.from(1).takeWhile { at =>
      Folders.empty(dir)
      trial(new SavedFolder(dir, before, isRemote), at)
    }
    assertTrue(steps.size > 10)
  }

  private def isKilled(at: Int)(body: (() => Unit) => Unit): Boolean =
    try { body(new Interruption(at)(throw Killed).step); false }
    catch { case Killed => true }

  private final class Interruption(at: Int)(event: => Unit) {
    private var steps = 0

    val step: () => Unit = () => {
      steps += 1
      if (steps == at) event
    }

    def hasCome: Boolean = steps >= at
  }
}
