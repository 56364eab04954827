package carpool.spark.stream

import java.nio.file.{Files, Path}

import scala.util.Using

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.metadata.spec.StoredFile
import carpool.spark.common.Identified
import carpool.spark.scratch.{DamagedFileException, UnpackedFiles}
import carpool.spark.task.{BlockSource, ChunkSource}

/** The files that came with a job, and where this process can read them. */
final class ShippedFiles private (files: Seq[(StoredFile, Option[BlockSource])])
    extends Identified
    with Serializable {
  override def identity: String =
    files.map { case (file, _) => s"${file.name} ${file.digest}" }.mkString("\n")

  def names: Seq[String] = files.map(_._1.name)

  def bytes: Long = files.map(_._1.bytes).sum

  def only(isWanted: String => Boolean): ShippedFiles =
    new ShippedFiles(files.filter(it => isWanted(it._1.name)))

  def from(source: StoredFile => BlockSource): ShippedFiles =
    ShippedFiles(files.map(_._1), source)

  /**
   * Gives the folder a verified copy of each. All are executable, as they are under Hadoop. Verify
   * them again once they have been used.
   */
  def unpackInto(folder: Path): UnpackedFiles = {
    val unpacked = new UnpackedFiles
    files.foreach { case (file, source) =>
      val target = folder.resolve(file.name).normalize
      if (!target.startsWith(folder)) throw new UserError(s"can't ship a file as '${file.name}'")
      def read() = source.fold(Array.emptyByteArray) { source =>
        val bytes = Using.resource(source.open())(_.readAllBytes())
        if (Digest.of(bytes) == file.digest) bytes
        else throw new DamagedFileException(s"a copy of ${file.name} has changed")
      }
      val bytes = read()
      Files.createDirectories(target.getParent)
      ProcessTree.whileNoneStarts(Files.write(target, bytes))
      target.toFile.setExecutable(true)
      unpacked.add(target, bytes, () => read())
    }
    unpacked
  }

  override def toString: String = names.mkString("[", ", ", "]")
}

object ShippedFiles {

  /** By default they are read through the node that this process belongs to. */
  def apply(files: Seq[StoredFile], source: StoredFile => BlockSource = ChunkSource): ShippedFiles =
    new ShippedFiles(files.map(file => file -> Option.when(file.bytes > 0)(source(file))))
}
