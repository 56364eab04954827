package carpool.spark.programs

import java.nio.file.{Files, Path}
import java.util.concurrent.ConcurrentHashMap

import carpool.pool.UserError
import org.apache.hadoop.fs.{FileSystem, Path => HadoopPath}

/**
 * Refuses a save to a local path that the next run might not find: one in a working folder that
 * ends with the program, or on a disk that the pool's other machines do not have.
 *
 * @param temp this process's folder for temporary files, of which nobody expects more
 * @param isShared whether the other machines see that staging folder
 * @param tell adds a note to the job's report
 */
final class LocalSaves(
    temp: Path,
    workingFolder: Path,
    isShared: Path => Boolean,
    tell: String => Unit
) {
  private val substitute = new SubstituteFolder(temp)
  private val sharedFolders = ConcurrentHashMap.newKeySet[Path]()

  /**
   * @param isInOutput whether the job's output has all the rows that the target will have. That is
   *   enough for a save in the working folder, which is how a program names a part of its output.
   */
  def check(staging: Path, target: Path, isInOutput: Boolean): Unit = {
    val isDoomed = substitute.contains(target)
    if (isDoomed || !target.startsWith(temp) && !isShared(staging)) {
      val (shown, why) =
        if (isDoomed) (workingFolder.relativize(target), SubstituteFolder.Explanation)
        else (target, "that path is on one machine's disk, and the next run may be on another")
      val isRelative =
        isDoomed || workingFolder.getParent != null && target.startsWith(workingFolder)
      if (!isInOutput || !isRelative) {
        throw new UserError(
          s"cannot save to $shown: $why. Save to a file system that all nodes share, or use " +
            "saveAsTable. A job can also give .option(\"carpool.deliver\", \"false\"), and leave " +
            "the rows in its output for `carpool get`."
        )
      }
      if (isDoomed) substitute.excuse(target)
      tell(s"what it saved to $shown lasts only in the job's output, for `carpool get`: $why")
    }
  }

  /**
   * For a file by which a sink such as Delta Lake commits what its tasks have written. On a disk
   * that is not shared, each task's files would stay on that task's machine.
   */
  def checkCommitFile(file: Path, stagingPrefix: String): Unit =
    if (!file.startsWith(temp) && !sharedFolders.contains(file.getParent)) {
      val probe = file.resolveSibling(stagingPrefix + CommitLock.randomId())
      Files.createDirectories(probe)
      try
        if (!isShared(probe)) {
          throw new UserError(
            s"cannot commit $file: that path is on one machine's disk, and the tasks that write " +
              "the rows run on others too. Save to a file system that all nodes share, or use saveAsTable."
          )
        }
      finally Files.deleteIfExists(probe)
      sharedFolders.add(file.getParent)
    }
}

object LocalSaves {

  /** That of the program that this process runs: see [[WriteRecorder.current]]. */
  @volatile var current: Option[LocalSaves] = None

  /** Throws, and aborts the write, if its target is not fit to save to. */
  def check(fs: FileSystem, staging: StagingFolder, target: HadoopPath, isInOutput: Boolean): Unit =
    staging.orAbort {
      for (saves <- current; root <- LocalSync.fileOf(fs, staging.root)) {
        val isInside = staging.root.getParent == target
        val local = if (isInside) root.getParent else root.resolveSibling(target.getName)
        saves.check(root, local, isInOutput)
      }
    }
}
