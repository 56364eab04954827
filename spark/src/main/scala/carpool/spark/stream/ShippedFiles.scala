package carpool.spark.stream

import java.nio.file.{Files, Path}

import scala.util.Using

import carpool.pool.{StoredFile, UserError}
import carpool.spark.plan.Identified
import carpool.spark.task.{BlockSource, ChunkSource}

/** The files that came with a job, and where this process can read them. */
final class ShippedFiles private (files: Seq[(StoredFile, Option[BlockSource])])
    extends Identified
    with Serializable {
  override def identity: String =
    files.map { case (file, _) => s"${file.name} ${file.digest}" }.mkString("\n")

  def from(source: StoredFile => BlockSource): ShippedFiles =
    ShippedFiles(files.map(_._1), source)

  /** Gives the folder a verified copy of each. All are executable, as they are under Hadoop. */
  def unpackInto(folder: Path): Unit = files.foreach { case (file, source) =>
    val target = folder.resolve(file.name).normalize
    if (!target.startsWith(folder)) throw new UserError(s"can't ship a file as '${file.name}'")
    val bytes = source.fold(Array.emptyByteArray)(s => Using.resource(s.open())(_.readAllBytes()))
    Files.createDirectories(target.getParent)
    ProcessTree.whileNoneStarts(Files.write(target, bytes))
    target.toFile.setExecutable(true)
  }

  override def toString: String = files.map(_._1.name).mkString("[", ", ", "]")
}

object ShippedFiles {

  /** By default they are read through the node that this process belongs to. */
  def apply(files: Seq[StoredFile], source: StoredFile => BlockSource = ChunkSource): ShippedFiles =
    new ShippedFiles(files.map(file => file -> Option.when(file.bytes > 0)(source(file))))
}
