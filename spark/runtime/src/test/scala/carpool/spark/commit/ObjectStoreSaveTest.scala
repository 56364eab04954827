package carpool.spark.commit

import java.nio.file.{AccessDeniedException, Path => LocalPath}

import scala.concurrent.duration.Duration

import carpool.spark.hadoop.FlakyBucket
import carpool.spark.commit.SavedFolder.{Append, Dynamic, Old, Overwrite, Save, Tree}
import carpool.spark.commit.StagingFolder.IfExists
import org.apache.hadoop.fs.{
  FSDataOutputStream,
  FileAlreadyExistsException,
  FileSystem,
  FilterFileSystem,
  Path
}
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertThrows, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** A commit to S3 is cut off after each of its requests that change an object, in turn. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ObjectStoreSaveTest {
  private val Marker = "_SUCCESS"
  private val Marked = Old + (Marker -> "old")
  private val recorder = WriteRecorder.withoutJob("test")
  private var bucket: FlakyBucket = _

  @BeforeAll def start(@TempDir dir: LocalPath): Unit = bucket = new FlakyBucket(dir)
  @AfterAll def stop(): Unit = bucket.close()

  @Test def anOverwriteIsWholeOrUndoneEvenIfItReusesAName(): Unit =
    cutOffAtEveryChange(Overwrite, Marked + ("day=1/part-new" -> "old"))

  @Test def anAppendIsWholeOrUndone(): Unit = cutOffAtEveryChange(Append, Marked)

  @Test def aDynamicOverwriteAlsoKeepsTheOldMarker(): Unit = cutOffAtEveryChange(Dynamic, Marked)

  @Test def anUndoneSaveToANewPathLeavesNoFolder(): Unit = cutOffAtEveryChange(Append, Map.empty)

  @Test def anOverwriteNeedsNoRightsOutsideItsTarget(): Unit =
    cutOffAtEveryChange(Overwrite, Marked + ("day=1/part-new" -> "old"), isConfined = true)

  @Test def norDoesASaveToANewPathWhichStillGivesWayToAnother(): Unit = {
    val target = bucket.newTarget()
    val saves = Seq("first", "second").map { id =>
      val staging =
        new StagingFolder(recorder, confinedTo(target), target, ifExists = IfExists.Fail)
      bucket.put(staging.output, Map(s"part-$id" -> id))
      staging
    }

    saves.head.commit(1)
    assertThrows(
      classOf[FileAlreadyExistsException],
      () => saves.last.orAbort(saves.last.commit(1))
    )

    assertEquals(Map("part-first" -> "first"), bucket.contents(target))
  }

  @Test def aSaveThatGivesWayToAnyFolderNeverMakesItsTargetEarly(): Unit = {
    val target = bucket.newTarget()
    assertThrows(
      classOf[AccessDeniedException],
      () => new StagingFolder(recorder, confinedTo(target), target, ifExists = IfExists.Skip)
    )
    assertEquals(Map.empty, bucket.contents(target))
  }

  @Test def theUndoMayBeCutOffToo(): Unit = {
    val trials = Iterator.from(0).takeWhile { changes =>
      val (target, _) = cutOff(Overwrite, Marked, halfway)
      val wasCutOff = bucket.isCutOffAfter(changes)(settle(target))
      assertRecovers(target, Set(Marked), s"undo cut off after $changes changes")
      wasCutOff
    }
    assertTrue(trials.size > 5)
  }

  @Test def oldFilesStayAsideIfAnotherToolHasWrittenInTheirPlace(): Unit = {
    val (target, _) = cutOff(Overwrite, Marked, halfway)
    val mended = Map("day=1/part-mended" -> "mended")
    bucket.put(target, mended)
    settle(target)
    assertEquals(mended, bucket.contents(target))
    val kept = bucket.contents(target.getParent).keys.filter(_.startsWith(".carpool-kept"))
    assertEquals(Old.size, kept.count(_.endsWith("part-old")))
  }

  /** After so many changes, an overwrite's target has one of the new files and none of the old. */
  private lazy val halfway: Int = (0 to 200).find { changes =>
    bucket.contents(cutOff(Overwrite, Marked, changes)._1).values.toSeq == Seq("new")
  }.get

  private def cutOffAtEveryChange(save: Save, before: Tree, isConfined: Boolean = false): Unit = {
    val after = save.after(before, "new").get ++ filesOf(save)
    val trials = Iterator.from(0).takeWhile { changes =>
      val (target, wasCutOff) = cutOff(save, before, changes, isConfined)
      val possible = if (wasCutOff) Set(before, after) else Set(after)
      assertRecovers(target, possible, s"$save, cut off after $changes changes")
      wasCutOff
    }
    assertTrue(trials.size > 10)
  }

  private def assertRecovers(target: Path, whole: Set[Tree], story: String): Unit = {
    val meanwhile = bucket.contents(target).filterNot(_._1.startsWith(".carpool-"))
    if (!whole.exists(_ - Marker == meanwhile - Marker)) {
      assertFalse(meanwhile.contains(Marker), s"$story: $meanwhile")
      assertTrue(UnfinishedSaves.lockAt(bucket.fs, target).nonEmpty, s"$story: load would read it")
    }
    settle(target)
    val settled = bucket.contents(target).filterNot(_._1.startsWith(".carpool-staging"))
    assertTrue(whole(settled), s"$story: $settled")
    assertEquals(settled.nonEmpty, bucket.fs.exists(target), story)
    assertEquals(0, bucket.fs.globStatus(new Path(target.getParent, ".carpool-kept-*")).length)
  }

  /** Gives the target, and whether the commit had more changes to make. */
  private def cutOff(
      save: Save,
      before: Tree,
      changes: Int,
      isConfined: Boolean = false
  ): (Path, Boolean) = {
    val target = bucket.newTarget()
    bucket.put(target, before)
    val replaced = save.replaced.map(CommitFiles.below(target, _))
    val staging =
      new StagingFolder(
        recorder,
        if (isConfined) confinedTo(target) else bucket.fs,
        target,
        replaced,
        save.isDynamic,
        patience = Duration.Zero
      )
    bucket.put(staging.output, filesOf(save))
    target -> bucket.isCutOffAfter(changes)(staging.commit(save.files("new").size))
  }

  /** As under a policy that allows only that prefix. A save's first change anywhere is a new file. */
  private def confinedTo(target: Path): FileSystem = new FilterFileSystem(bucket.fs) {
    override def create(path: Path, overwrite: Boolean): FSDataOutputStream =
      if (s"$path".startsWith(s"$target/")) super.create(path, overwrite)
      else throw new AccessDeniedException(s"$path")
  }

  /** Spark writes no marker for a dynamic overwrite. */
  private def filesOf(save: Save) =
    save.files("new") ++ Option.unless(save.isDynamic)(Marker -> "new")

  private def settle(target: Path): Unit =
    StagingFolder.settleEarlierWrites(recorder, bucket.fs, target, Duration.Zero)
}
