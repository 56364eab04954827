package carpool.spark.load.source

import java.io.File
import java.nio.file.{Files, LinkOption, Path}
import java.nio.file.attribute.PosixFilePermission

import scala.util.Try

import com.sun.jna.{Function, Native, Platform}

/** Asks Linux who has a file open for writing. */
private[load] object LocalWriters {
  private val SetSignal = 10
  private val SetLease = 1024
  private val ReadLease = 0
  private val TryAgain = 11

  /** A lease's holder is signalled if a writer comes. This signal is ignored, and SIGIO would kill. */
  private val UrgentSignal = 23

  /** Those that no other machine can write to. */
  private val PrivateFileSystems =
    "ext[234]|xfs|btrfs|zfs|bcachefs|f2fs|tmpfs|ramfs|overlay|squashfs|erofs|vfat|exfat|ntfs3?|fuseblk".r

  /** For each of the files that has one, a writer's process id. A user sees only its own processes. */
  def visibleAmong(files: Seq[Path]): Seq[(Path, String)] = {
    val byRealPath = files.map(file => file.toRealPath() -> file).toMap
    for {
      process <- entriesOf(new File("/proc")) if process.getName.forall(_.isDigit)
      descriptor <- entriesOf(new File(process, "fd")).map(_.toPath)
      file <- Try(Files.readSymbolicLink(descriptor)).toOption.flatMap(byRealPath.get)
      if isForWriting(descriptor)
    } yield file -> process.getName
  }

  /**
   * Whether any process has the file open for writing, whatever its user or container. The kernel
   * grants a read lease only if none has. It is `None` for a file that other machines can write to,
   * and for another user's file, on which only root may take a lease.
   */
  def isOpen(file: Path): Option[Boolean] =
    if (!Try(Files.getFileStore(file).`type`).toOption.exists(PrivateFileSystems.matches)) None
    else
      try {
        val descriptor = call("open", file.toString, Int.box(0))
        def control(command: Int, value: Int) =
          call("fcntl", Int.box(descriptor), Int.box(command), Int.box(value))
        if (descriptor < 0) None
        else
          try
            if (control(SetSignal, UrgentSignal) < 0) None
            else if (control(SetLease, ReadLease) == 0) Some(false)
            else Option.when(Native.getLastError == TryAgain)(true)
          finally call("close", Int.box(descriptor))
      } catch { case _: LinkageError => None }

  private def call(name: String, arguments: AnyRef*): Int =
    Function.getFunction(Platform.C_LIBRARY_NAME, name).invokeInt(arguments.toArray)

  /** A process may end, or be closed to this user. */
  private def entriesOf(folder: File): Seq[File] = Option(folder.listFiles).toSeq.flatten

  private def isForWriting(descriptor: Path): Boolean =
    Try(Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)).toOption
      .exists(_.contains(PosixFilePermission.OWNER_WRITE))
}
