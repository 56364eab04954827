package carpool.spark.commit

import java.nio.file.{Files, Path}
import java.util.concurrent.ConcurrentHashMap

import carpool.metadata.common.UserError
import carpool.node.program.SubstituteFolder
import org.apache.hadoop.fs.{FileSystem, Path => HadoopPath}

/**
 * Refuses a save to a local path that the next run might not find: one in a working folder that
 * ends with the program, or on a disk that the pool's other machines do not have.
 *
 * @param temp this process's folder for temporary files, of which nobody expects more
 * @param isShared whether the other machines see that staging folder
 */
final class LocalSaves(
    temp: Path,
    workingFolder: Path,
    isShared: Path => Boolean
) {
  private val substitute = new SubstituteFolder(temp)
  private val sharedFolders = ConcurrentHashMap.newKeySet[Path]()

  /** The job's output is no substitute for such a path, because the job's next run replaces it. */
  def check(staging: Path, target: Path): Unit = {
    def refuse(shown: Path, reason: String) = throw new UserError(
      s"cannot save to $shown: $reason. Save to a file system that all nodes share, or use " +
        "saveAsTable. A job can also give .option(\"carpool.deliver\", \"false\"), which leaves " +
        "the rows in its output, for `carpool get`, until the job runs again."
    )
    if (substitute.contains(target))
      refuse(workingFolder.relativize(target), SubstituteFolder.EXPLANATION)
    if (!target.startsWith(temp) && !isShared(staging))
      refuse(target, "that path is on one machine's disk, and the next run may be on another")
  }

  /**
   * For a file by which a sink such as Delta Lake commits what its tasks have written. On a disk
   * that is not shared, each task's files would stay on that task's machine.
   */
  def checkCommitFile(file: Path, stagingPrefix: String): Unit =
    requireShared(file.getParent, stagingPrefix, s"commit $file")

  /**
   * For a path that a sink's tasks write to. It makes no folder, since a sink may refuse one that
   * exists. A path such as /api/orders, of which no part is a folder here, may name no files at all.
   */
  def checkSinkPath(path: Path, stagingPrefix: String): Unit =
    Iterator
      .iterate(path)(_.getParent)
      .takeWhile(_.getParent != null)
      .find(Files.isDirectory(_))
      .filter(Files.isWritable)
      .foreach(requireShared(_, stagingPrefix, s"save to $path"))

  private def requireShared(folder: Path, stagingPrefix: String, action: String): Unit =
    if (!folder.startsWith(temp) && !sharedFolders.contains(folder)) {
      val probe = folder.resolve(stagingPrefix + CommitLock.randomId())
      Files.createDirectories(probe)
      try
        if (!isShared(probe)) {
          throw new UserError(
            s"cannot $action: that path is on one machine's disk, and the tasks that write " +
              "the rows run on others too. Save to a file system that all nodes share, or use saveAsTable."
          )
        }
      finally Files.deleteIfExists(probe)
      sharedFolders.add(folder)
    }
}

object LocalSaves {

  /** That of the program that this process runs: see [[WriteRecorder.current]]. */
  @volatile var current: Option[LocalSaves] = None

  /** Throws, and aborts the write, if its target is not fit to save to. */
  def check(fs: FileSystem, staging: StagingFolder, target: HadoopPath): Unit =
    staging.orAbort {
      for (saves <- current; root <- LocalSync.fileOf(fs, staging.root)) {
        val isInside = staging.root.getParent == target
        val local = if (isInside) root.getParent else root.resolveSibling(target.getName)
        saves.check(root, local)
      }
    }
}
