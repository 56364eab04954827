package carpool.spark.load.source

import java.io.{File, RandomAccessFile}
import java.nio.file.{Files, LinkOption, Path}
import java.nio.file.attribute.PosixFilePermission

import scala.util.{Try, Using}

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * Finds a local file whose writer is in the middle of a line. A writer with a buffer is there most of
 * the time, and its file need not change during a load. Linux shows only the processes of this
 * machine, and to an ordinary user only that user's own.
 */
private[load] object LocalWriters {
  def requireNoneInMidLine(files: Seq[Path]): Unit = {
    val byRealPath = files.map(file => file.toRealPath() -> file).toMap
    for {
      process <- entriesOf(new File("/proc")) if process.getName.forall(_.isDigit)
      descriptor <- entriesOf(new File(process, "fd")).map(_.toPath)
      file <- Try(Files.readSymbolicLink(descriptor)).toOption.flatMap(byRealPath.get)
      if isForWriting(descriptor) && lacksLastNewline(file)
    } throw new UserError(
      s"${ReadErrors.shown(file.toString)} is still being written by process ${process.getName}. " +
        "Load it once that has closed it"
    )
  }

  /** A process may end, or be closed to this user. */
  private def entriesOf(folder: File): Seq[File] = Option(folder.listFiles).toSeq.flatten

  private def isForWriting(descriptor: Path): Boolean =
    Try(Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)).toOption
      .exists(_.contains(PosixFilePermission.OWNER_WRITE))

  private def lacksLastNewline(file: Path): Boolean =
    Using.resource(new RandomAccessFile(file.toFile, "r")) { in =>
      in.length > 0 && {
        in.seek(in.length - 1)
        in.read() != '\n'
      }
    }
}
