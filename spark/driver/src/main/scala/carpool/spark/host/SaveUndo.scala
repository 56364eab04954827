package carpool.spark.host

import scala.concurrent.duration._
import scala.util.control.NonFatal

import carpool.spark.commit.StagingFolder
import org.apache.hadoop.fs.{FileSystem, Path}

/**
 * Undoes the saves of a try that has ended.
 *
 * @param using lends the file system that has that path
 * @param warn is told of each save that may still be half done when [[run]] returns
 */
private final class SaveUndo(
    using: Path => (FileSystem => Unit) => Unit,
    warn: String => Unit,
    silence: FiniteDuration = 30.seconds
) {

  /** Blocks. A file system that does not answer holds up no other. */
  def run(stagingFolders: Seq[Path]): Unit =
    for (
      folders <- stagingFolders.groupBy(it => (it.toUri.getScheme, it.toUri.getAuthority)).values
    ) {
      val timeout = new StallTimeout(silence, longestStep = 1.hour)
      if (!timeout.await("undo-saves")(folders.foreach(undo(_, timeout))))
        report(folders, "its file system does not answer. The undo goes on if it answers again")
    }

  private def undo(folder: Path, timeout: StallTimeout): Unit =
    try
      using(folder) { fs =>
        timeout.asking(() => fs.exists(folder))(
          StagingFolder.revoke(fs, folder, () => timeout.step())
        )
      }
    catch { case e @ (NonFatal(_) | _: LinkageError) => report(Seq(folder), s"$e") }

  private def report(folders: Seq[Path], reason: String): Unit = warn(
    s"an interrupted save in ${folders.map(_.getParent).distinct.mkString(", ")} may be half done: " +
      s"$reason. The next program that uses its target undoes it."
  )
}
