package carpool.spark.programs

import java.io.IOException
import java.nio.file.{Files, StandardCopyOption}
import java.util.UUID

import scala.util.Try

import carpool.pool.jobs.WriteLog.Write
import org.apache.hadoop.fs._

/**
 * One write of files to a folder. The files are prepared in a hidden folder that no other write
 * uses, and are then moved into place. Making this object records the write as begun.
 *
 * A try that is deposed cannot commit, wherever it was paused. It first gathers its files in the
 * subfolder `sealed`, and then checks the journal. From then on it changes the target only by
 * renames out of that subfolder or into it, and nothing makes the subfolder again. A later try
 * removes the whole staging folder before it changes anything. So either the check fails, or every
 * rename after that removal does.
 *
 * @param replaced the target, or folders in it, whose contents the write replaces
 * @param replacesPartitions whether it also replaces each partition that it has files for
 */
final class StagingFolder(
    recorder: WriteRecorder,
    fileSystem: FileSystem,
    target: Path,
    replaced: Seq[Path] = Nil,
    replacesPartitions: Boolean = false
) {
  import StagingFolder._

  private val fs = withoutChecksums(fileSystem)
  recorder.revokeEarlierTries(fileSystem, target)

  /** Beside a target that is to be made or replaced whole, so that one rename makes it appear. */
  private val root = {
    val isWhole = !target.isRoot && (replaced.contains(target) || !fs.exists(target))
    val name = recorder.stagingPrefix + UUID.randomUUID.toString.take(8)
    new Path(if (isWhole) target.getParent else target, name)
  }

  private val sealedFolder = new Path(root, "sealed")
  private var evicted = 0
  private var mayHaveChangedTarget = false

  private val pending = {
    val operation =
      if (replaced.nonEmpty) "overwrite files in"
      else if (replacesPartitions) "overwrite partitions in"
      else "write files to"
    recorder.begin(new Write(operation, target.toString), Some(root))
  }

  /** Where the writer puts what belongs in the target. It does not exist yet. */
  val output: Path = new Path(root, "output")

  def commit(): Unit = {
    val ready = new Path(sealedFolder, "output")
    HadoopWrites.unobserved {
      fs.mkdirs(sealedFolder)
      move(fs, output, ready)
      recorder.requireCurrent()
      mayHaveChangedTarget = true
      replaced.filter(fs.exists).foreach(evict)
      merge(ready, target)
      fs.delete(root, true)
    }
    pending.confirm()
  }

  /** Removes nothing but this write's own folder. It never throws. */
  def abort(): Unit = Try {
    HadoopWrites.unobserved(fs.delete(root, true))
    if (!mayHaveChangedTarget) pending.withdraw()
  }

  private def merge(from: Path, to: Path): Unit = {
    // Another write may make the same folder at the same moment.
    val isMoved = !fs.exists(to) && (try { move(fs, from, to); true }
    catch { case _: IOException if fs.exists(to) => false })
    if (!isMoved) {
      // The marker of a complete output comes last.
      fs.listStatus(from).sortBy(_.getPath.getName == "_SUCCESS").foreach { entry =>
        val destination = new Path(to, entry.getPath.getName)
        val isReplacing = entry.isFile || replacesPartitions && holdsFiles(entry.getPath)
        if (isReplacing && fs.exists(destination)) evict(destination)
        if (entry.isFile) move(fs, entry.getPath, destination)
        else merge(entry.getPath, destination)
      }
    }
  }

  private def holdsFiles(folder: Path) = fs.listStatus(folder).exists(_.isFile)

  /** Stands for a delete, which a try that has lost its staging folder could still carry out. */
  private def evict(path: Path): Unit = {
    evicted += 1
    try move(fs, path, new Path(sealedFolder, s"replaced-$evicted"))
    catch { case _: IOException if !fs.exists(path) => () } // A concurrent append took its marker.
  }
}

private object StagingFolder {

  /** Removes an earlier try's staging folder. The rename takes it from that try in one step. */
  def revoke(fileSystem: FileSystem, folder: Path): Unit = HadoopWrites.unobserved {
    val (fs, revoked) = (withoutChecksums(fileSystem), folder.suffix("-revoked"))
    fs.delete(revoked, true)
    try move(fs, folder, revoked)
    catch { case _: IOException if !fs.exists(folder) => () }
    fs.delete(revoked, true)
  }

  /** Lists and moves checksum files like any others. */
  private def withoutChecksums(fs: FileSystem): FileSystem = fs match {
    case checksummed: ChecksumFileSystem => checksummed.getRawFileSystem
    case other => other
  }

  /**
   * Throws if `from` or the parent of `to` is missing. A plain Hadoop rename would not do: locally
   * it falls back to a copy that makes the parent, and on HDFS it moves into a folder that exists.
   */
  private def move(fs: FileSystem, from: Path, to: Path): Unit = fs match {
    case local: RawLocalFileSystem =>
      val (source, destination) = (local.pathToFile(from).toPath, local.pathToFile(to).toPath)
      Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE)
    case _ => FileUtil.rename(fs, from, to, Options.Rename.NONE)
  }
}
