package carpool.spark.hadoop

import java.io.FileNotFoundException
import java.nio.file.{Files, Path => LocalPath}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.metadata.jobs.{Job, Save}
import carpool.spark.commit.CommitFiles
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path

/** Fetches the files of a job's [[Save]]s from where its tasks wrote them, with the job's Hadoop settings. */
private final class SavedFiles(job: Job) {
  private val conf = new Configuration()
  FileSystems.Settings.foreach { case (key, value) => conf.set(key, value) }
  for (case (s"spark.hadoop.$key", value) <- job.settings.asScala if !key.startsWith("fs.file."))
    conf.set(key, value)

  /** Gives the copy, which lies in `folder` under the file's name, once it has been verified. */
  def fetch(save: Save, file: Save.File, folder: LocalPath): LocalPath = {
    val copy = folder.resolve(file.name).normalize
    require(copy.getParent.startsWith(folder), s"${file.name} lies outside the output's folder")
    Files.createDirectories(copy.getParent)
    val source = CommitFiles.below(new Path(save.folder), file.path)
    def refuse(what: String) = throw new UserError(
      s"${ReadErrors.shown(s"$source")} $what. The job saved it there, and the pool keeps no copy. " +
        "To make it anew, run the job again."
    )
    FileSystems.explaining("read", s"$source") {
      try Using.resource(source.getFileSystem(conf).open(source))(Files.copy(_, copy))
      catch {
        case _: FileNotFoundException => refuse("has been removed, or this machine does not see it")
      }
    }
    if (Digest.of(copy) != file.digest) refuse("has been changed or damaged")
    copy
  }
}

private object SavedFiles {
  def in(saves: java.util.List[Save]): Seq[(Save, Save.File)] =
    saves.asScala.toSeq.flatMap(save => save.files.asScala.map(save -> _))
}
