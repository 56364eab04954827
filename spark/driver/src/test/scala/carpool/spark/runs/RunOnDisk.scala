package carpool.spark.runs

import java.io.ByteArrayInputStream
import java.nio.ByteBuffer
import java.nio.file.{Files, Path}

import carpool.link.Digest
import carpool.spark.scratch.CheckedRecords

/** A kept run's file, which a test can give wrong rows under sound checksums. */
final case class RunOnDisk(file: Path) {
  private val fields = file.getFileName.toString.split("-")

  def partition: Int = fields(0).toInt

  def rows: Long = fields(2).toLong

  private def place = {
    val (family, slice) = (Digest.parse(s"${file.getParent.getFileName}"), Digest.parse(fields(3)))
    RunFile.indexPlace(
      KeptSlices(family, family, Nil, Map.empty).fileName(Slice(slice, slice, 1), partition)
    )
  }

  /** @param countedRows what its name is to say */
  def replaceByRowsOf(other: RunOnDisk, countedRows: Long): Unit = {
    val bytes = Files.readAllBytes(other.file)
    val start = ByteBuffer.wrap(bytes.takeRight(8)).getLong.toInt
    val index =
      CheckedRecords.read(new ByteArrayInputStream(bytes.drop(start)), other.place, bytes.length)
    val forged =
      bytes.take(start) ++ CheckedRecords.frame(place, index, 0, index.length) ++ bytes.takeRight(8)
    val name = fields.updated(2, s"$countedRows").init :+ Digest.of(forged).hex
    Files.delete(file)
    Files.write(file.resolveSibling(name.mkString("-")), forged)
  }
}
