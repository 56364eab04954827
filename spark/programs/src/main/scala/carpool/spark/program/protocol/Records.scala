package carpool.spark.program.protocol

import java.io.{ByteArrayOutputStream, InputStream}

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.spark.columnar.BlockDecoder
import carpool.spark.task.{Router, RowSource}
import org.apache.spark.{Aggregator, Partitioner, ShuffleDependency, TaskContext}
import org.apache.spark.carpool.Totals
import org.apache.spark.rdd.RDD
import org.apache.spark.serializer.Serializer
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.types.{BinaryType, IntegerType, StructType}

/**
 * An RDD's objects travel as rows of a partition's number and a batch of serialised records. Batches
 * are cut by counts, never by memory, so that every holder of a chunk makes the same ones.
 */
object Records {
  val Schema: StructType = new StructType().add("partition", IntegerType).add("batch", BinaryType)

  private val MaxBatchedBytes = 8 << 20
  private val MaxCombinedKeys = 100000

  /** A total may grow with every record. */
  private val MaxCombinedRecords = 1000000

  def router(partitions: Int): Router =
    Router.ByExpression(partitions, BoundReference(0, IntegerType, nullable = false))

  /** The map side of a shuffle. */
  def of(shuffle: ShuffleDependency[Any, Any, Any]): RDD[InternalRow] = {
    val (partitioner, serializer) = (shuffle.partitioner, shuffle.serializer)
    val combiner = shuffle.aggregator.filter(_ => shuffle.mapSideCombine)
    shuffle.rdd.mapPartitions { records =>
      val combined = combiner.fold(records)(combine(records, _))
      inRounds(combined)(batch(combined, partitioner, serializer))
    }
  }

  def batches(source: RowSource, task: TaskContext): Iterator[(Int, Array[Byte])] =
    source.rows(Schema, task).map(batchOf)

  def newDecoder() = new BlockDecoder(Schema, Array(0, 1))

  def batches(in: InputStream, decoder: BlockDecoder): Iterator[(Int, Array[Byte])] =
    decoder.batches(in).flatMap(_.rowIterator.asScala).map(batchOf)

  private def batchOf(row: InternalRow) = row.getInt(0) -> row.getBinary(1)

  private def inRounds[T](input: Iterator[_])(round: => Iterator[T]): Iterator[T] =
    Iterator.continually(()).takeWhile(_ => input.hasNext).flatMap(_ => round)

  private def combine(records: Iterator[Product2[Any, Any]], by: Aggregator[Any, Any, Any]) =
    inRounds[Product2[Any, Any]](records) {
      val totals = new Totals(by.createCombiner, by.mergeValue)
      var count = 0
      while (records.hasNext && totals.size < MaxCombinedKeys && count < MaxCombinedRecords) {
        totals.add(records.next())
        count += 1
      }
      totals.iterator
    }

  private def batch(
      records: Iterator[Product2[Any, Any]],
      partitioner: Partitioner,
      serializer: Serializer
  ): Iterator[InternalRow] = {
    final class Batch {
      val bytes = new ByteArrayOutputStream
      val stream = serializer.newInstance().serializeStream(bytes)
    }
    val open = mutable.TreeMap.empty[Int, Batch]
    var total = 0L
    while (records.hasNext && total < MaxBatchedBytes) {
      val record = records.next()
      val batch = open.getOrElseUpdate(partitioner.getPartition(record._1), new Batch)
      total -= batch.bytes.size
      batch.stream.writeKey(record._1).writeValue(record._2)
      total += batch.bytes.size
    }
    open.iterator.map { case (partition, batch) =>
      batch.stream.close()
      InternalRow(partition, batch.bytes.toByteArray)
    }
  }
}
