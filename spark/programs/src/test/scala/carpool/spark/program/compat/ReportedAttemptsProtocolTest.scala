package carpool.spark.program.compat

import java.net.URI
import java.nio.file.{Files, Path}

import carpool.spark.commit.SavedFolder
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat
import org.apache.hadoop.mapreduce.lib.output.committer.manifest.ManifestCommitterFactory
import org.apache.hadoop.mapreduce.task.{JobContextImpl, TaskAttemptContextImpl}
import org.apache.hadoop.mapreduce.{JobID, TaskAttemptID, TaskType}
import org.apache.spark.internal.io.FileNameSpec
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class ReportedAttemptsProtocolTest {
  @Test def onlyTheAttemptWhoseResultArrivedIsCommitted(@TempDir dir: Path): Unit =
    assertOneIsCommitted(dir, new Configuration, attempts = 0 to 2)

  /** Hadoop gives it to Azure's and Google's stores by default. */
  @Test def alsoWithTheManifestCommitter(@TempDir dir: Path): Unit = {
    val settings = new Configuration
    settings.set(
      "mapreduce.outputcommitter.factory.scheme.file",
      classOf[ManifestCommitterFactory].getName
    )
    assertOneIsCommitted(dir, settings, attempts = 0 to 2)
  }

  @Test def alsoIfANewDriverRepeatsAnAttemptsNumber(@TempDir dir: Path): Unit =
    assertOneIsCommitted(dir, new Configuration, attempts = Seq(7, 7, 7))

  private def assertOneIsCommitted(dir: Path, settings: Configuration, attempts: Seq[Int]): Unit = {
    val output = dir.resolve("output")
    settings.set(FileOutputFormat.OUTDIR, s"file:$output")
    val job = new JobContextImpl(settings, new JobID("job", 0))
    val protocol = new ReportedAttemptsProtocol("job", s"file:$output")
    protocol.setupJob(job)

    val results = for ((attempt, place) <- attempts.zipWithIndex) yield {
      val id = new TaskAttemptID("job", 0, TaskType.MAP, 0, attempt)
      val task = new TaskAttemptContextImpl(job.getConfiguration, id)
      protocol.setupTask(task)
      for (suffix <- Seq("-all", s"-own-$place")) {
        val name = protocol.newTaskTempFile(task, Some("day=1"), FileNameSpec("", suffix))
        val file = Path.of(URI.create(name))
        Files.createDirectories(file.getParent)
        Files.writeString(file, s"$place")
      }
      protocol.commitTask(task)
    }
    protocol.commitJob(job, Seq(results(1)))

    Files.delete(output.resolve("._SUCCESS.crc"))
    assertEquals(
      Map("day=1/part-00000-job-all" -> "1", "day=1/part-00000-job-own-1" -> "1", "_SUCCESS" -> ""),
      SavedFolder.contents(output)
    )
  }
}
