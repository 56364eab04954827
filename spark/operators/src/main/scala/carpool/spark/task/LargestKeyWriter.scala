package carpool.spark.task

import scala.collection.mutable
import scala.concurrent.duration._

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{
  BoundReference,
  Expression,
  ToPrettyString,
  UnsafeProjection,
  UnsafeRow
}
import org.apache.spark.sql.types.StructType

/**
 * The key that has the most bytes of an input's rows.
 *
 * @param rows that it has at least
 * @param rowsRead those of all keys
 * @param isWhole false if the input was too large to read to its end
 */
final case class LargestKey(
    values: Seq[String],
    rows: Long,
    bytes: Long,
    rowsRead: Long,
    isWhole: Boolean
)

/**
 * Finds an input's largest key in little memory, with the Space-Saving algorithm of Metwally and
 * others. It finds any key that has more than one part in 64 of the bytes.
 *
 * @param keys bound to `schema`
 */
final case class LargestKeyWriter(schema: StructType, keys: Seq[Expression])
    extends InputWriter[Option[LargestKey]] {
  import LargestKeyWriter._

  override def open(node: LocalNode): InputWriter.Open[Option[LargestKey]] = (_, rows) => find(rows)

  def find(rows: Iterator[InternalRow]): Option[LargestKey] = {
    val (keyOf, whole) = (UnsafeProjection.create(keys), UnsafeProjection.create(schema))
    val counts = mutable.Map.empty[UnsafeRow, Count]
    val deadline = Patience.fromNow
    var rowsRead = 0L
    while (rows.hasNext && (rowsRead % RowsBetweenLooks != 0 || deadline.hasTimeLeft())) {
      val row = rows.next()
      val key = keyOf(row)
      val count = counts.getOrElse(key, admit(key.copy(), counts))
      count.rows += 1
      count.bytes += whole(row).getSizeInBytes
      rowsRead += 1
    }
    counts.maxByOption(_._2.bytes).map { case (key, count) =>
      LargestKey(shown(key), count.rows, count.bytes, rowsRead, isWhole = !rows.hasNext)
    }
  }

  private def admit(key: UnsafeRow, counts: mutable.Map[UnsafeRow, Count]): Count = {
    val evicted = Option.when(counts.size == MaxKeys)(counts.minBy(_._2.atMostBytes))
    evicted.foreach(counts -= _._1)
    counts.getOrElseUpdate(key, new Count(evicted.fold(0L)(_._2.atMostBytes)))
  }

  private def shown(key: UnsafeRow): Seq[String] = keys.zipWithIndex.map { case (it, position) =>
    val value = BoundReference(position, it.dataType, nullable = true)
    ToPrettyString(value, Some("UTC")).eval(key).toString.take(MaxValueChars)
  }
}

object LargestKeyWriter {
  private val MaxKeys = 64
  private val MaxValueChars = 100
  private val Patience = 20.seconds
  private val RowsBetweenLooks = 1024

  /** @param missedBytes what the key may have had before it was last admitted */
  private final class Count(missedBytes: Long) {
    var rows = 0L
    var bytes = 0L

    def atMostBytes: Long = missedBytes + bytes
  }
}
