package carpool.spark.task

import java.io.ByteArrayInputStream

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.common.UserError
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.spark.columnar.BlockDecoder
import org.apache.spark.TaskContext
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeProjection}
import org.apache.spark.sql.catalyst.plans.physical.BroadcastMode
import org.apache.spark.sql.execution.LeafExecNode
import org.apache.spark.sql.execution.carpool.JoinTables
import org.apache.spark.sql.execution.joins.HashedRelationBroadcastMode
import org.apache.spark.sql.types.StructType

/** The build side of a broadcast join, whose rows the driver already has. */
final case class RowsBroadcastExec(output: Seq[Attribute], relation: RowsBroadcast)
    extends LeafExecNode {
  override def doExecuteBroadcast[T](): Broadcast[T] = relation.asInstanceOf[Broadcast[T]]

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("a broadcast has no partitions")
}

/**
 * Sends the rows as columnar blocks, a fraction of the size of Spark's hash table, and lets each
 * process build the table once for itself.
 *
 * @param ownBlocks for the process that makes it, which looks at the table to generate the join's code
 */
final class RowsBroadcast(
    rows: Broadcast[JoinRows],
    @transient private val ownBlocks: Array[Byte],
    schema: StructType,
    mode: BroadcastMode
) extends Broadcast[Any](rows.id) {

  override protected def getValue(): Any = {
    val bytes = if (ownBlocks == null) rows.value.blocks else ownBlocks
    BroadcastTables.getOrBuild(bytes, mode)(RowsBroadcast.build(bytes, schema, mode))
  }

  override protected def doUnpersist(blocking: Boolean): Unit = rows.unpersist(blocking)

  override protected def doDestroy(blocking: Boolean): Unit = rows.destroy()
}

object RowsBroadcast {
  private val MaxBytes = Runtime.getRuntime.maxMemory / 4

  /** What a row takes beside its own bytes, as an object in an array. */
  private val RowObjectBytes = 64

  /** Rows that every process must hold may not take a process down, and other jobs with it. */
  def requireSmall(bytes: Long, maxBytes: Long = MaxBytes): Unit = if (bytes > maxBytes) {
    val message = s"the job broadcasts over ${maxBytes >> 20} MB, too much for a node's memory. " +
      "If it has a BROADCAST hint, remove that. Spark always broadcasts the subquery of NOT IN: " +
      "use NOT EXISTS, which gives the same rows if the keys have no nulls. Give any other join " +
      "an equality and a MERGE hint"
    // A task can be tried on a node with more.
    throw if (TaskContext.get() == null) new UserError(message)
    else new StageFailure(FailureKind.MEMORY, message)
  }

  /**
   * Builds what a join looks its rows up in. The rows may take `maxBytes`. A hash table may take
   * twice that, which includes its index and the old array that it holds while it doubles one.
   */
  private[task] def build(
      blocks: Array[Byte],
      schema: StructType,
      mode: BroadcastMode,
      maxBytes: Long = MaxBytes
  ): Any = mode match {
    case hashed: HashedRelationBroadcastMode =>
      withRows(blocks, schema, overheadBytes = 0, maxBytes) { rows =>
        JoinTables.build(rows, hashed)(requireSmall(_, 2 * maxBytes))
      }
    case _ => mode.transform(decode(blocks, schema))
  }

  def decode(blocks: Array[Byte], schema: StructType): Array[InternalRow] =
    withRows(blocks, schema, RowObjectBytes, MaxBytes)(_.map(_.copy()).toArray)

  /** Each row is valid until the next. It counts towards `maxBytes` with `overheadBytes` added. */
  private def withRows[T](
      blocks: Array[Byte],
      schema: StructType,
      overheadBytes: Int,
      maxBytes: Long
  )(
      use: Iterator[InternalRow] => T
  ): T = Using.resource(new BlockDecoder(schema, schema.indices.toArray)) { decoder =>
    val toUnsafe = UnsafeProjection.create(schema)
    var bytes = 0L
    val rows = decoder.batches(new ByteArrayInputStream(blocks)).flatMap(_.rowIterator.asScala)
    use(rows.map(toUnsafe(_)).tapEach { row =>
      bytes += row.getSizeInBytes + overheadBytes
      requireSmall(bytes, maxBytes)
    })
  }
}
