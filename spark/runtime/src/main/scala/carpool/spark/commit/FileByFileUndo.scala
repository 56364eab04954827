package carpool.spark.commit

import carpool.spark.commit.CommitFiles.below
import carpool.spark.commit.CommitPlan.{isMarker, Move, PlanFile}
import org.apache.hadoop.fs.{FileUtil, Path}

/**
 * Undoes a commit on an object store, where an interrupted rename leaves each file at its source, at
 * its destination or at both. It deletes the new files that the plan names, and moves back the old
 * files that the commit's folder has. It can be interrupted and run again.
 *
 * @param folder the commit's own
 * @param moves those of its [[CommitPlan]], without the markers
 */
private final class FileByFileUndo(files: CommitFiles, folder: Path, moves: Seq[Move]) {
  private val base = folder.getParent.getParent
  private val (additions, removals) = moves.partition(_.isAddition)
  private val newFiles = additions.flatMap(visibleFiles).toSet
  private val oldFiles = removals.flatMap(visibleFiles).toSet

  /** Returns false if some old files stay aside, because another tool has written in their place. */
  def run(): Boolean = {
    for (file <- newFiles -- oldFiles if isUnsettled && !files.isFolder(file))
      files.delete(base, file)
    for (move <- additions if isUnsettled) deleteEmptyFolders(below(base, move.visible))
    removals.map(restore).forall(identity)
  }

  /** Once another process has finished this undo, the same names may belong to a later write. */
  private def isUnsettled = files.exists(below(folder, PlanFile))

  private def restore(removal: Move): Boolean = {
    val (held, visible) = (below(folder, removal.held), below(base, removal.visible))
    val names =
      if (files.isFolder(held)) files.filesIn(held).toSet
      else Set("").filter(_ => files.exists(held))
    def isAnotherTools(name: String) =
      !names(name) && !isMarker(name) && !oldFiles(below(visible, name))
    val canRestore = names.isEmpty || !files.filesIn(visible).exists(isAnotherTools)
    if (canRestore) {
      for (name <- names if isUnsettled) restoreFile(below(held, name), below(visible, name))
    }
    canRestore
  }

  private def restoreFile(held: Path, visible: Path): Unit =
    if (!files.exists(visible)) {
      files.makeFolder(visible.getParent)
      files.move(base, held, visible)
    } else if (newFiles(visible)) {
      // The file there may be the new one of the same name. A copy replaces it in one step.
      FileUtil.copy(files.fs, held, files.fs, visible, false, true, files.fs.getConf)
    }

  /** Deleting a folder's last object leaves a marker, by which a new target would seem to exist. */
  private def deleteEmptyFolders(path: Path): Unit = if (files.isFolder(path)) {
    for (entry <- files.list(path) if !entry.isFile && !entry.isHiddenFolder)
      deleteEmptyFolders(below(path, entry.name))
    files.deleteIfEmpty(path)
  }

  private def visibleFiles(move: Move): Seq[Path] = {
    val visible = below(base, move.visible)
    if (move.contents.isEmpty) Seq(visible) else move.contents.map(below(visible, _))
  }
}
