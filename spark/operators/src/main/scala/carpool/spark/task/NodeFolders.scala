package carpool.spark.task

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.spec.DataFolder
import carpool.shuffle.worker.storage.FolderSet

/** The data folders that a node uses, as its tasks see them. Thread-safe. */
private[task] final class NodeFolders(val all: Seq[DataFolder]) {
  val stages: FolderSet = each(_.stages)
  val spills: FolderSet = each(_.executorTemp)

  /** For the files that are to become blobs. */
  lazy val staging: FolderSet = each(_.staging)

  /** The files that have this blob's name. */
  def blobs(digest: Digest): Iterator[Path] =
    all.iterator.map(_.blob(digest)).filter(Files.exists(_))

  private def each(subfolder: DataFolder => Path) = new FolderSet(all.map(subfolder).asJava)
}
