package carpool.spark.commit

import java.io.File
import java.net.URI
import java.nio.file.{Files, Path => LocalPath}

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import carpool.metadata.jobs.{DeposedException, ProgramState, Redactor}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path, RawLocalFileSystem}
import org.apache.hadoop.fs.permission.FsPermission
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** A try is paused before each of its steps in turn, and wakes when its successor has finished. */
class StagingFolderTest {
  private val Old = Map("day=1/part-0" -> "old", "day=2/part-0" -> "old", "_SUCCESS" -> "old")

  @Test def aDeposedOverwriteChangesNothingWhereverItWasPaused(@TempDir dir: LocalPath): Unit =
    atEveryStep(dir, Old)(target => (Seq(target), false))

  @Test def nothingEitherIfItWritesANewFolder(@TempDir dir: LocalPath): Unit =
    atEveryStep(dir, Map.empty)(_ => (Nil, false))

  @Test def nothingEitherIfItAppends(@TempDir dir: LocalPath): Unit =
    atEveryStep(dir, Old)(_ => (Nil, false))

  @Test def nothingEitherIfItOverwritesPartitions(@TempDir dir: LocalPath): Unit =
    atEveryStep(dir, Old)(_ => (Nil, true))

  @Test def anOverwriteOfPartitionsKeepsTheOthersAndLeavesNothingBehind(
      @TempDir dir: LocalPath
  ): Unit = {
    val job = new Job(dir, Old)
    job.write("new", () => (), Nil, replacesPartitions = true)

    val expected = filesOf("new") + ("day=2/part-0" -> "old")
    assertEquals(expected.map { case (name, text) => s"out/$name" -> text }, contents(dir))
    assertEquals(s"  confirmed: overwrite partitions in ${job.target}", job.state.writes.describe)
    assertTrue(job.state.stagingFolders.isEmpty)
  }

  private def atEveryStep(dir: LocalPath, before: Map[String, String])(
      mode: Path => (Seq[Path], Boolean)
  ): Unit = {
    val pauses = Iterator.from(1).takeWhile { pauseAt =>
      val job = new Job(dir.resolve(s"$pauseAt"), before)
      val (replaced, replacesPartitions) = mode(job.target)
      var steps = 0
      var leftBySuccessor = Option.empty[Map[String, String]]
      def step(): Unit = {
        steps += 1
        if (steps == pauseAt) {
          job.write("second", () => (), replaced, replacesPartitions)
          leftBySuccessor = Some(job.visible)
        }
      }
      Try(job.write("first", () => step(), replaced, replacesPartitions))
      leftBySuccessor.foreach { expected =>
        assertTrue(filesOf("second").toSet.subsetOf(expected.toSet), s"$expected")
        assertEquals(expected, job.visible, s"after a pause at step $pauseAt")
      }
      leftBySuccessor.nonEmpty
    }
    assertTrue(pauses.size > 10)
  }

  private def filesOf(writer: String) =
    Map("day=1/part-shared" -> writer, s"day=3/part-$writer" -> writer, "_SUCCESS" -> writer)

  private def contents(folder: LocalPath): Map[String, String] =
    Using.resource(Files.walk(folder)) {
      _.iterator.asScala
        .filter(Files.isRegularFile(_))
        .map(file => s"${folder.relativize(file)}" -> Files.readString(file))
        .toMap
    }

  private def put(folder: LocalPath, files: Map[String, String]): Unit =
    files.foreach { case (name, text) =>
      Files.createDirectories(folder.resolve(name).getParent)
      Files.writeString(folder.resolve(name), text)
    }

  /** A job's record and its target folder. */
  private final class Job(dir: LocalPath, before: Map[String, String]) {
    private val out = dir.resolve("out")
    val target = new Path(s"file:$out")
    var state: ProgramState = ProgramState.NONE
    put(out, before)

    def visible: Map[String, String] = contents(out).filterNot(_._1.startsWith("."))

    /** @param step runs before each use of a path, and before and after each use of the journal */
    def write(
        id: String,
        step: () => Unit,
        replaced: Seq[Path],
        replacesPartitions: Boolean
    ): Unit = {
      state = state.beginTry(id, null)
      def journal(change: ProgramState => ProgramState) = {
        step()
        if (state.tryId != id) throw new DeposedException("job")
        state = change(state)
        try state
        finally step()
      }
      val fs = new RawLocalFileSystem {
        // Hadoop would start a process for this, at each of thousands of steps.
        override def setPermission(path: Path, permission: FsPermission): Unit = ()

        override def pathToFile(path: Path): File = {
          step()
          super.pathToFile(path)
        }
      }
      fs.initialize(URI.create("file:///"), new Configuration(false))
      val recorder = new WriteRecorder(id, new Redactor(java.util.List.of()), journal, () => ())
      val staging = new StagingFolder(recorder, fs, target, replaced, replacesPartitions)
      put(LocalPath.of(staging.output.toUri.getPath), filesOf(id))
      try staging.commit()
      catch {
        case failure: Exception =>
          staging.abort()
          throw failure
      }
    }
  }
}
