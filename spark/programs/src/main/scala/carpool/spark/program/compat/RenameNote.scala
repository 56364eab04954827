package carpool.spark.program.compat

import java.io.IOException

import scala.util.Try

import carpool.metadata.common.{Json, UserError}
import carpool.spark.commit.{CommitFiles, CommitLock}
import carpool.spark.commit.CommitFiles.{below, HiddenPrefix}
import carpool.spark.commit.HadoopWrites.unobserved
import org.apache.hadoop.fs.{FileSystem, Path}

/**
 * A hidden file which says that a table's files may not be where its metastore says, because a
 * rename has begun. It lies in the lake, so that the jobs of every pool find it.
 *
 * @param folder has the note, and the lock that all its notes share
 */
final class RenameNote(fs: FileSystem, folder: Path, name: String) {
  private val files = new CommitFiles(fs)
  private val file = below(folder, s"${HiddenPrefix}renaming-$name")

  def exists: Boolean = files.exists(file)

  /** When this returns, the note is on disk. */
  def write(words: Seq[String]): Unit = unobserved {
    files.write(folder, file, Json.toBytes(words.toArray))
    files.syncTree(file)
    files.syncFolder(folder)
  }

  /** Empty if there is no note, or if its writer was killed before it had written all of it. */
  def read(): Seq[String] =
    if (!exists) Nil
    // We would move the folders that it names with our rights.
    else if (unobserved(files.isAnotherUsers(folder, file)))
      throw refusal("another user began it. A job of that user settles it by using the table")
    else {
      val bytes = files.read(file)
      Try(Json.fromBytes(bytes, classOf[Array[String]]).toSeq).getOrElse(Nil)
    }

  def remove(): Unit = unobserved(files.delete(folder, file))

  /** Waits for a rename whose process is alive, and takes the lock from one whose process is not. */
  def locked[T](body: => T): T = {
    val lock =
      new CommitLock(files, below(folder, s"${HiddenPrefix}rename"), "rename", CommitLock.Patience)
    val hold =
      try unobserved(Iterator.continually { lock.awaitFree(); lock.tryAcquire() }.flatten.next())
      catch { case e: IOException if exists => throw refusal(s"it cannot be settled ($e)") }
    try hold.showingLife(body)
    finally Try(unobserved(hold.release())) // Otherwise the next rename does it.
  }

  /** Moves the folder that has the files, if that is one of `others`, to `home`. */
  def gather(home: Path, others: Seq[Path]): Unit = unobserved {
    (home +: others).map(fs.makeQualified).distinct.filter(files.list(_).nonEmpty) match {
      case found if found.forall(_ == fs.makeQualified(home)) => ()
      case Seq(other) =>
        try {
          files.deleteIfEmpty(home)
          files.makeFolder(home.getParent)
          files.move(folder, other, home)
          Seq(other, home).foreach(moved => files.syncUpwards(moved.getParent))
        } catch { case e: IOException => throw refusal(s"$other cannot be moved to $home ($e)") }
      case several =>
        throw refusal(s"there are files in ${several.mkString(" and ")}. They belong in $home")
    }
  }

  def refusal(reason: String): UserError = new UserError(
    s"a rename in $folder was interrupted, and $reason. " +
      s"If you put the table's files in place yourself, remove $file afterwards"
  )
}
