package carpool.spark.task

import java.io.ByteArrayInputStream

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.pool.UserError
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.Blame
import carpool.spark.columnar.BlockDecoder
import org.apache.spark.TaskContext
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeProjection}
import org.apache.spark.sql.catalyst.plans.physical.BroadcastMode
import org.apache.spark.sql.execution.LeafExecNode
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
 */
final class RowsBroadcast(blocks: Broadcast[Array[Byte]], schema: StructType, mode: BroadcastMode)
    extends Broadcast[Any](blocks.id) {

  override protected def getValue(): Any = {
    val bytes = blocks.value
    bytes.synchronized {
      RowsBroadcast.built
        .computeIfAbsent(bytes, _ => mutable.Map.empty)
        .getOrElseUpdate(mode, mode.transform(RowsBroadcast.decode(bytes, schema)))
    }
  }

  override protected def doUnpersist(blocking: Boolean): Unit = blocks.unpersist(blocking)

  override protected def doDestroy(blocking: Boolean): Unit = blocks.destroy()
}

object RowsBroadcast {
  private val MostBytes = Runtime.getRuntime.maxMemory / 4
  private val RowOverheadBytes = 64

  /** Tables live as long as Spark keeps the blocks. Joins may build them on different keys. */
  private val built = java.util.Collections.synchronizedMap(
    new java.util.WeakHashMap[Array[Byte], mutable.Map[BroadcastMode, Any]]
  )

  /** Rows that every process must hold may not take a process down, and other jobs with it. */
  def requireSmall(bytes: Long): Unit = if (bytes > MostBytes) {
    val message = s"the job broadcasts over ${MostBytes >> 20} MB, too much for a node's memory: " +
      "remove its BROADCAST hint, or give the join an equality and a MERGE hint"
    // A task can be tried on a node with more.
    throw if (TaskContext.get() == null) new UserError(message)
    else new StageFailure(Blame.MEMORY, message)
  }

  def decode(blocks: Array[Byte], schema: StructType): Array[InternalRow] = {
    val decoder = new BlockDecoder(schema, schema.indices.toArray)
    val toUnsafe = UnsafeProjection.create(schema)
    var bytes = 0L
    try
      decoder
        .batches(new ByteArrayInputStream(blocks))
        .flatMap(_.rowIterator.asScala)
        .map[InternalRow] { row =>
          val copy = toUnsafe(row).copy()
          bytes += copy.getSizeInBytes + RowOverheadBytes
          requireSmall(bytes)
          copy
        }
        .toArray
    finally decoder.close()
  }
}
