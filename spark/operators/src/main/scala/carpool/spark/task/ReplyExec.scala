package carpool.spark.task

import carpool.spark.common.NestedTypes.typesIn
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.{GeographyType, GeometryType, LongType}

/**
 * Turns an operator's rows into replies to the chunks that they came from. See [[AttachExec]].
 *
 * A reply has the chunk, the row's number in it, a checksum, and then the new columns. The checksum
 * is null but in the last reply to each chunk, where it covers the requests of all of them.
 *
 * @param requested the columns of the request, as they came from the chunk
 * @param columns the new ones
 * @param child is sorted by `chunk` and `number`
 * @param tags turn `chunk` from a tag into a place. They are filled in when its stage is bound.
 */
final case class ReplyExec(
    chunk: Attribute,
    number: Attribute,
    requested: Seq[Attribute],
    columns: Seq[Attribute],
    child: SparkPlan,
    checksum: Attribute = AttributeReference("checksum", LongType)(),
    tags: Option[ChunkTags] = None
) extends UnaryExecNode {
  override def output: Seq[Attribute] = Seq(chunk, number, checksum) ++ columns

  override def producedAttributes: AttributeSet = AttributeSet(checksum)

  override def requiredChildOrdering: Seq[Seq[SortOrder]] =
    Seq(Seq(chunk, number).map(SortOrder(_, Ascending)))

  override protected def doExecute(): RDD[InternalRow] = {
    val (values, input) =
      (Seq(chunk, number, ReplyExec.hashOf(number, requested)) ++ columns, child.output)
    val (width, chunks) = (output.size, tags.get)
    child.execute().mapPartitions { rows =>
      val toReply = UnsafeProjection.create(values, input)
      new ReplyExec.WithChecksums(rows.map(toReply(_)), width, chunks.positions)
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

object ReplyExec {
  private[task] val ChunkColumn = 0
  private[task] val NumberColumn = 1
  private[task] val ChecksumColumn = 2

  /** One row's part of a checksum. It leaves out the columns that Spark cannot hash. */
  private[task] def hashOf(number: Expression, requested: Seq[Attribute]): Expression =
    new XxHash64(number +: requested.filter(canBeHashed))

  /** Spark rejects a map or a variant. It accepts the spatial types, but then fails on their values. */
  private def canBeHashed(column: Attribute): Boolean =
    new XxHash64(Seq(column)).checkInputDataTypes().isSuccess &&
      !typesIn(column.dataType).exists {
        case _: GeometryType | _: GeographyType => true
        case _ => false
      }

  /** @param rows each has its own hash in the place of the checksum */
  private final class WithChecksums(rows: Iterator[UnsafeRow], width: Int, placeOf: Long => Int)
      extends Iterator[InternalRow] {
    private val ahead = rows.buffered
    private val row = UnsafeRow.createFromByteArray(0, width)
    private var sum = 0L

    override def hasNext: Boolean = ahead.hasNext

    override def next(): InternalRow = {
      row.copyFrom(ahead.next())
      sum += row.getLong(ChecksumColumn)
      if (ahead.hasNext && ahead.head.getInt(ChunkColumn) == row.getInt(ChunkColumn))
        row.setNullAt(ChecksumColumn)
      else {
        row.setLong(ChecksumColumn, sum)
        sum = 0
      }
      row.setInt(ChunkColumn, placeOf(row.getInt(ChunkColumn).toLong))
      row
    }
  }
}
