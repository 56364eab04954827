package org.apache.spark.carpool

import java.io.ByteArrayInputStream

import carpool.spark.program.protocol.Records
import carpool.spark.task.RowSource
import org.apache.spark.{InterruptibleIterator, ShuffleDependency, SparkConf, TaskContext}
import org.apache.spark.shuffle._
import org.apache.spark.shuffle.sort.SortShuffleManager

/** Lets the RDDs of an application read their shuffles from the exchange. See [[Records]]. */
final class RecordShuffle(conf: SparkConf) extends SortShuffleManager(conf) {
  override def getReader[K, C](
      handle: ShuffleHandle,
      startMap: Int,
      endMap: Int,
      start: Int,
      end: Int,
      task: TaskContext,
      metrics: ShuffleReadMetricsReporter
  ): ShuffleReader[K, C] = handle match {
    case ours: RecordShuffle.Handle =>
      () => ours.read(start until end, task).asInstanceOf[Iterator[Product2[K, C]]]
    case _ => super.getReader(handle, startMap, endMap, start, end, task, metrics)
  }
}

object RecordShuffle {

  /** What a task calls a partition of a shuffle among its sources. */
  def key(shuffleId: Int, partition: Int): String = s"shuffle $shuffleId $partition"

  private[carpool] final class Handle(
      stock: BaseShuffleHandle[_, _, _],
      sources: Map[String, RowSource]
  ) extends ShuffleHandle(stock.shuffleId) {

    def read(partitions: Range, task: TaskContext): Iterator[Product2[Any, Any]] = {
      val shuffle = stock.dependency.asInstanceOf[ShuffleDependency[Any, Any, Any]]
      val serializer = shuffle.serializer.newInstance()
      val records = partitions.iterator.flatMap { partition =>
        val check = Keys.check(shuffle.partitioner, partition, shuffle.serializer)
        Records
          .batches(sources(key(shuffleId, partition)), task)
          .flatMap(b =>
            serializer.deserializeStream(new ByteArrayInputStream(b._2)).asKeyValueIterator
          )
          .tapEach(record => check(record._1))
      }
      val stably = new StableRecords(task, shuffle.serializer)
      val combined = shuffle.aggregator.fold(records) { aggregator =>
        if (shuffle.mapSideCombine) stably.combineCombiners(records, aggregator)
        else stably.combineValues(records, aggregator)
      }
      val sorted =
        shuffle.keyOrdering.fold[Iterator[Product2[Any, Any]]](combined)(stably.sort(combined, _))
      new InterruptibleIterator(task, sorted)
    }
  }
}
