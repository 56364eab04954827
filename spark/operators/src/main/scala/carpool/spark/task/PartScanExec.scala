package carpool.spark.task

import java.nio.file.Files
import java.util.zip.GZIPInputStream

import scala.util.Using

import carpool.spark.scratch.VerifiedCopy
import org.apache.spark.{InterruptibleIterator, Partition, SparkContext, TaskContext}
import org.apache.spark.paths.SparkPath
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeProjection}
import org.apache.spark.sql.execution.LeafExecNode
import org.apache.spark.sql.execution.datasources.{FileFormat, PartitionedFile}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.StructType
import org.apache.spark.unsafe.types.UTF8String

/** Reads some columns of another job's output, one part a partition. */
final case class PartScanExec(
    output: Seq[Attribute],
    format: PartFormat,
    columns: Seq[Int],
    @transient parts: IndexedSeq[BlockSource]
) extends LeafExecNode {
  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def doExecute(): RDD[InternalRow] = {
    val wanted = StructType(columns.map(format.columns))
    val read = format match {
      case PartFormat.Text => PartScanExec.lines _
      case PartFormat.Parquet(stored) => PartScanExec.fromCopy(parquetReader(stored, wanted)) _
    }
    new PartRDD(sparkContext, wanted, read, parts)
  }

  private def parquetReader(stored: StructType, wanted: StructType) =
    new ParquetFileFormat().buildReaderWithPartitionValues(
      session,
      stored,
      partitionSchema = new StructType(),
      wanted,
      filters = Nil,
      Map(FileFormat.OPTION_RETURNING_BATCH -> "false"),
      session.sessionState.newHadoopConf()
    )
}

object PartScanExec {
  private def lines(part: BlockSource, task: TaskContext): Iterator[InternalRow] = {
    val in = new GZIPInputStream(part.open(), 1 << 16)
    task.addTaskCompletionListener[Unit](_ => in.close())
    Lines.read(in).map(line => InternalRow(UTF8String.fromBytes(line)))
  }

  /** Spark's reader wants a file, and must get no byte but those that were verified. */
  private def fromCopy(
      read: PartitionedFile => Iterator[InternalRow]
  )(part: BlockSource, task: TaskContext): Iterator[InternalRow] = {
    val file = Files.createTempFile("part", ".parquet")
    task.addTaskCompletionListener[Unit](_ => Files.deleteIfExists(file))
    val copy = Using.resource(part.open())(VerifiedCopy.write(file, _))
    task.addTaskCompletionListener[Unit](_ => copy.close())
    val (path, bytes) = (SparkPath.fromPath(copy.path), copy.bytes)
    val rows = read(PartitionedFile(InternalRow.empty, path, 0, bytes, fileSize = bytes))
    Some(rows).collect { case open: AutoCloseable =>
      task.addTaskCompletionListener[Unit](_ => open.close())
    }
    rows
  }
}

private final class PartRDD(
    sc: SparkContext,
    columns: StructType,
    read: (BlockSource, TaskContext) => Iterator[InternalRow],
    @transient private val parts: IndexedSeq[BlockSource]
) extends RDD[InternalRow](sc, Nil) {
  override protected def getPartitions: Array[Partition] =
    Array.tabulate(parts.size)(index => BlockPartition(index, parts(index)))

  override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
    val rows = read(split.asInstanceOf[BlockPartition[BlockSource]].source, task).tapEach(_ =>
      Tasks.countRowsRead(task, 1)
    )
    new InterruptibleIterator(task, rows.map(UnsafeProjection.create(columns)))
  }
}
