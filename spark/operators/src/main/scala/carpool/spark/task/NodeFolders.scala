package carpool.spark.task

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.spec.DataFolder
import carpool.node.process.Jvm
import carpool.shuffle.worker.storage.FolderSet

/** The data folders that a node uses, as its tasks see them. Thread-safe. */
private[task] final class NodeFolders(val all: Seq[DataFolder]) {
  val stages: FolderSet = each(_.stages)

  /** A program's executor has folders that are deleted with it, though perhaps not on every disk. */
  val spills: FolderSet = each { folder =>
    sys.props.get(Jvm.PROGRAM_EXECUTOR_PROPERTY).fold(folder.executorTemp) { id =>
      Some(folder.programsTemp.resolve(id))
        .filter(Files.isDirectory(_))
        .getOrElse(Path.of(sys.props("java.io.tmpdir")))
    }
  }

  /** For the files that are to become blobs. */
  lazy val staging: FolderSet = each(_.staging)

  /** The files that have this blob's name. */
  def blobs(digest: Digest): Iterator[Path] =
    all.iterator.map(_.blob(digest)).filter(Files.exists(_))

  private def each(subfolder: DataFolder => Path) = new FolderSet(all.map(subfolder).asJava)
}
