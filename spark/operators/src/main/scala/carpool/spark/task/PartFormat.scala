package carpool.spark.task

import java.io.{BufferedOutputStream, OutputStream}
import java.util.zip.{Deflater, GZIPOutputStream}

import scala.util.Using

import carpool.spark.output.ParquetPart
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Expression, UnsafeProjection}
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

/** How the rows of a last stage's input are divided among files. */
sealed trait FileCuts extends Serializable {

  /** Gives `write` the position and the rows of each file in turn. It must read them to their end. */
  def each[T](rows: Iterator[InternalRow])(write: (Long, Iterator[InternalRow]) => T): Seq[T]

  /** The numbers in the names of all an output's files, which are given by input and position. */
  def numbers(files: Seq[(Int, Long)]): Seq[Int] =
    files.map(files.sortBy(_.swap).zipWithIndex.toMap)
}

object FileCuts {
  case object OneForEachInput extends FileCuts {
    override def each[T](rows: Iterator[InternalRow])(
        write: (Long, Iterator[InternalRow]) => T
    ): Seq[T] =
      Seq(write(0, rows))

    override def numbers(files: Seq[(Int, Long)]): Seq[Int] = files.map(_._1)
  }

  /** @param position is bound to the rows, and ascends with them. No two inputs have the same value. */
  final case class ByPosition(position: Expression) extends FileCuts {
    override def each[T](
        rows: Iterator[InternalRow]
    )(write: (Long, Iterator[InternalRow]) => T): Seq[T] = {
      val (ahead, project) = (rows.buffered, UnsafeProjection.create(Seq(position)))
      def nextPosition = project(ahead.head).getLong(0)
      def writeNext() = {
        val own = nextPosition
        val ownRows = new Iterator[InternalRow] {
          override def hasNext: Boolean = ahead.hasNext && nextPosition == own
          override def next(): InternalRow = ahead.next()
        }
        write(own, ownRows)
      }
      if (!ahead.hasNext) Seq(write(Long.MinValue, ahead))
      else Vector.unfold(())(_ => Option.when(ahead.hasNext)(writeNext() -> ()))
    }
  }

  /** For a sort whose stripes turned out uneven. It is planned again before it is run. */
  case object Impossible extends FileCuts {
    override def each[T](rows: Iterator[InternalRow])(
        write: (Long, Iterator[InternalRow]) => T
    ): Seq[T] =
      throw new IllegalStateException("a sort cannot be written from partitions that go by hash")
  }
}
