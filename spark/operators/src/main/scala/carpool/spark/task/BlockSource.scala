package carpool.spark.task

import java.io.InputStream

import scala.jdk.OptionConverters._

import carpool.metadata.spec.StoredFile
import carpool.spark.columnar.BlockDecoder
import carpool.spark.columnar.chunk.ChunkReader
import org.apache.spark.{InterruptibleIterator, TaskContext}
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/** Bytes that are opened in the task that reads them. As rows, they are a chunk, or blocks end to end. */
trait BlockSource extends RowSource {
  def open(): InputStream

  /** Which partition's rows to take, if the blocks are those of a share of several. */
  def slot: Int = BlockDecoder.NO_SLOT

  /** Its blocks, of which only these columns need to be readable. */
  protected def openBlocks(columns: Array[Int]): InputStream = ChunkReader.blocks(open())

  final override def batches(
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Iterator[ColumnarBatch] =
    BlockSource.decode(openBlocks(columns), slot, stored, columns, task)
}

object BlockSource {
  private[task] def decode(
      in: InputStream,
      slot: Int,
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Iterator[ColumnarBatch] = {
    val decoder = new BlockDecoder(stored, columns)
    task.addTaskCompletionListener[Unit] { _ =>
      decoder.close()
      in.close()
    }
    new InterruptibleIterator(task, decoder.batches(in, slot))
  }
}

final case class ChunkSource(file: StoredFile) extends BlockSource {
  override def open(): InputStream = {
    countInput(file.bytes)
    LocalNode.current.chunk(file)
  }

  /** A chunk that is not stored by column, or that this node lacks, is opened whole. */
  override protected def openBlocks(columns: Array[Int]): InputStream = {
    val node = LocalNode.current
    node
      .pathsOf(file)
      .flatMap(ChunkReader.columns(_, file.digest, columns, () => node.chunk(file)).toScala)
      .nextOption()
      .fold(super.openBlocks(columns)) { read =>
        countInput(read.bytes)
        read.blocks
      }
  }

  private def countInput(bytes: Long): Unit =
    Option(TaskContext.get()).foreach(Tasks.countInput(_, bytes))
}
