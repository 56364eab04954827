package carpool.spark.task

import java.io.{BufferedInputStream, IOException, InputStream}
import java.nio.file.{Files, Path}
import java.nio.file.StandardOpenOption.{APPEND, CREATE}

import scala.collection.mutable

import carpool.spark.columnar.ColumnSplit
import carpool.spark.scratch.CheckedRecords

/**
 * One partition's blocks on disk, in a file for each column, so that a job which shares a scan with
 * others reads only its own columns. Each append adds one record to every file. Appends must not
 * overlap, and must all be over before the first read.
 *
 * @param slot tells its files from those of the other partitions in `folder`
 */
private final class ColumnFiles(folder: Path, slot: Int, split: ColumnSplit) {
  private var records = 0
  private var longestRecordBytes = 0

  /** @param parts of some blocks, as [[ColumnSplit.split]] gives them */
  def append(parts: Array[Array[Byte]]): Unit = {
    for ((bytes, part) <- parts.zipWithIndex) {
      val record = CheckedRecords.frame(place(part, records), bytes, 0, bytes.length)
      Files.write(fileOf(part), record, CREATE, APPEND)
      longestRecordBytes = longestRecordBytes.max(bytes.length)
    }
    records += 1
  }

  /** Gives the blocks of one append at a time, of which only `columns` can be decoded. */
  final class Reader(columns: Array[Int]) extends AutoCloseable {
    private val wanted = split.partsOf(columns)
    private val opened = mutable.Map.empty[Int, InputStream]
    private var recordsRead = 0

    def hasNext: Boolean = recordsRead < records

    @throws[IOException]("if a file is gone or has changed")
    def next(): Array[Byte] = {
      val parts = new Array[Array[Byte]](split.parts)
      for (part <- wanted) {
        val in =
          opened.getOrElseUpdate(part, new BufferedInputStream(Files.newInputStream(fileOf(part))))
        parts(part) = CheckedRecords.read(in, place(part, recordsRead), longestRecordBytes)
      }
      recordsRead += 1
      split.join(parts)
    }

    override def close(): Unit = opened.values.foreach(_.close())
  }

  private def fileOf(part: Int) = folder.resolve(s"$slot-$part")

  private def place(part: Int, record: Int) = slot.toLong << 48 | part.toLong << 32 | record
}
