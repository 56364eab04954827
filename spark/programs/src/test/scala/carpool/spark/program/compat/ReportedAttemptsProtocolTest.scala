package carpool.spark.program.compat

import java.net.URI
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.shuffle.worker.storage.Folders
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat
import org.apache.hadoop.mapreduce.task.{JobContextImpl, TaskAttemptContextImpl}
import org.apache.hadoop.mapreduce.{JobID, TaskAttemptID, TaskType}
import org.apache.spark.internal.io.FileNameSpec
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class ReportedAttemptsProtocolTest {
  @Test def onlyTheAttemptWhoseResultArrivedIsCommitted(@TempDir dir: Path): Unit = {
    val settings = new Configuration
    settings.set(FileOutputFormat.OUTDIR, s"${dir.toUri}")
    val job = new JobContextImpl(settings, new JobID("job", 0))
    val protocol = new ReportedAttemptsProtocol("job", s"${dir.toUri}")
    protocol.setupJob(job)

    val results = for (attempt <- 0 to 2) yield {
      val id = new TaskAttemptID("job", 0, TaskType.MAP, 0, attempt)
      val task = new TaskAttemptContextImpl(settings, id)
      protocol.setupTask(task)
      val name = FileNameSpec("", s"-attempt-$attempt")
      val file = Path.of(URI.create(protocol.newTaskTempFile(task, Some("day=1"), name)))
      Files.createDirectories(file.getParent)
      Files.createFile(file)
      protocol.commitTask(task)
    }
    protocol.commitJob(job, Seq(results(1)))

    val names = Folders.list(dir.resolve("day=1")).asScala.map(file => s"${file.getFileName}")
    assertEquals(Seq("part-00000-job-attempt-1"), names.toSeq)
  }
}
