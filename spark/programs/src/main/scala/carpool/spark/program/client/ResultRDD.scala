package carpool.spark.program.client

import java.io.{ByteArrayInputStream, InputStream, SequenceInputStream}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.program.protocol.Records
import org.apache.spark.{Partition, SparkException, TaskContext}
import org.apache.spark.carpool.ValueCodec
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.{Subtask, Tasks}
import org.apache.spark.sql.catalyst.InternalRow

/** For each chosen partition of an RDD, what `function` made of it, in rows of `Records.Schema`. */
private final class ResultRDD[T, U](
    source: RDD[T],
    function: (TaskContext, Iterator[T]) => U,
    chosen: Seq[Int]
) extends RDD[InternalRow](source.context, Seq(new ChosenPartitions(source, chosen.toVector))) {
  private val partitionsOfSource = source.getNumPartitions

  override protected def getPartitions: Array[Partition] = ChosenPartitions.of(source, chosen)

  override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
    val part = ChosenPartitions.original(split)
    val attempt = Subtask.attemptOf(task)
    val result = Tasks.asPartition(task, part.index, partitionsOfSource, attempt, () => ()) { own =>
      new ValueCodec().write(function(own, source.iterator(part, own)))
    }
    Iterator.range(0, result.length, ResultRDD.RowBytes).map { from =>
      InternalRow(split.index, result.slice(from, from + ResultRDD.RowBytes))
    }
  }
}

private object ResultRDD {
  private val RowBytes = 1 << 20

  /** The results in a stage's blocks, in order. */
  def read[U](blocks: InputStream, mostBytes: Long): Iterator[U] =
    Using.resource(Records.newDecoder()) { decoder =>
      val results = mutable.LinkedHashMap.empty[Int, Vector[InputStream]]
      var total = 0L
      Records.batches(blocks, decoder).foreach { case (index, bytes) =>
        total += bytes.length
        if (total > mostBytes) {
          throw new SparkException(
            s"the results are bigger than spark.driver.maxResultSize (${mostBytes >> 20} MB): " +
              "write them instead, or raise that and spark.driver.memory with --conf"
          )
        }
        results(index) = results.getOrElse(index, Vector.empty) :+ new ByteArrayInputStream(bytes)
      }
      val codec = new ValueCodec
      // Each one's bytes are garbage as soon as it is opened.
      results.keys.toList.iterator.map { index =>
        codec.read[U](
          new SequenceInputStream(results.remove(index).get.iterator.asJavaEnumeration)
            .readAllBytes()
        )
      }
    }
}
