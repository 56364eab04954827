package carpool.spark.app

import org.apache.spark.{NarrowDependency, Partition, TaskContext}
import org.apache.spark.carpool.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.catalyst.InternalRow

/** For each chosen partition of an RDD, one row of `Records.Schema`: what `function` made of it. */
private final class ResultRDD[T, U](
    source: RDD[T],
    function: (TaskContext, Iterator[T]) => U,
    chosen: Seq[Int]
) extends RDD[InternalRow](source.context, Seq(new ResultRDD.Chosen(source, chosen.toVector))) {
  private val partitionsOfSource = source.getNumPartitions

  override protected def getPartitions: Array[Partition] =
    chosen.zipWithIndex.map { case (p, index) =>
      ResultRDD.Part(index, source.partitions(p))
    }.toArray

  override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
    val part = split.asInstanceOf[ResultRDD.Part].of
    val result = Tasks.asPartition(task, part.index, partitionsOfSource, () => ()) { own =>
      Internals.serialise(function(own, source.iterator(part, own)))
    }
    Iterator(InternalRow(part.index, result))
  }
}

private object ResultRDD {
  private final case class Part(index: Int, of: Partition) extends Partition

  private final class Chosen[T](source: RDD[T], chosen: Vector[Int])
      extends NarrowDependency[T](source) {
    override def getParents(partition: Int): Seq[Int] = Seq(chosen(partition))
  }
}
