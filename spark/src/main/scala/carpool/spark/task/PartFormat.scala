package carpool.spark.task

import java.io.{BufferedOutputStream, OutputStream}
import java.util.zip.{Deflater, GZIPOutputStream}

import scala.util.Using

import carpool.spark.output.ParquetPart
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.{StringType, StructType}

/** How the inputs of a job's last stage become its files. */
sealed trait PartFormat extends Serializable {
  def fileName(input: Int): String

  /** The columns that the files have for a job that reads them as a table. */
  def columns: StructType

  def isWritten(input: Int, rows: Iterator[InternalRow]): Boolean

  /** Closes the file, and returns how many rows it wrote. */
  def write(rows: Iterator[InternalRow], file: OutputStream, counters: Counters): Long
}

object PartFormat {
  final case class Parquet(columns: StructType) extends PartFormat {
    override def fileName(input: Int): String = f"part-$input%05d.parquet"

    /** The first part is written even if it is empty, so that an empty result has its schema. */
    override def isWritten(input: Int, rows: Iterator[InternalRow]): Boolean =
      input == 0 || rows.hasNext

    override def write(rows: Iterator[InternalRow], file: OutputStream, counters: Counters): Long =
      ParquetPart.write(rows, columns, file)
  }

  /** [[Lines]]. They are kept gzipped, since every copy crosses the link; `get` unpacks them. */
  case object Text extends PartFormat {
    private val BufferBytes = 1 << 16

    override def fileName(input: Int): String = f"part-$input%05d.gz"

    override def columns: StructType = new StructType().add("value", StringType)

    override def isWritten(input: Int, rows: Iterator[InternalRow]): Boolean = true

    override def write(
        rows: Iterator[InternalRow],
        file: OutputStream,
        counters: Counters
    ): Long = {
      val gzip = new GZIPOutputStream(file, BufferBytes) {
        `def`.setLevel(Deflater.BEST_SPEED)
      }
      Using.resource(new BufferedOutputStream(gzip, BufferBytes))(Lines.write(rows, _, counters))
    }
  }
}
