package carpool.spark.program.client

import scala.collection.mutable
import scala.reflect.ClassTag

import org.apache.spark.{NarrowDependency, Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Subtask

/**
 * The partitions of a cached RDD or DataFrame. As in Spark, each is computed when it is first read, so
 * they may lie in several stages. Guarded by the [[Shipper]]'s lock.
 *
 * @param name is the same in every try, and no other cache of the Spark context has it
 * @param keep ships a stage whose partitions are the given ones, in that order
 * @param isWhole whether the partitions that are not wanted yet must be computed with those that are
 */
private final class Cache(
    name: String,
    val partitions: Int,
    keep: Seq[Int] => Shipped,
    isWhole: () => Boolean = () => false
) {
  private val kept = mutable.Map.empty[Int, Wanted.Partition]
  private var shipped = List.empty[Shipped]
  @volatile private var missing = partitions

  /** What a task's code holds in order to read the partition. */
  def source(partition: Int): Wanted.Cached = new Wanted.Cached(keyOf(partition), this, partition)

  /** Where these partitions are. It ships one stage for all that are nowhere yet. */
  def locate(wanted: Seq[Int]): Seq[Wanted.Partition] = {
    val needed = if (isWhole()) 0 until partitions else wanted.distinct.sorted
    val fresh = needed.filterNot(kept.contains)
    if (fresh.nonEmpty) {
      val stage = keep(fresh)
      shipped ::= stage
      for ((partition, place) <- fresh.zipWithIndex)
        kept(partition) = new Wanted.Partition(keyOf(partition), stage, place)
      missing -= fresh.size
    }
    wanted.map(kept)
  }

  def stages: Seq[Shipped] = shipped

  /** Thread-safe. */
  def isFull: Boolean = missing == 0

  private def keyOf(partition: Int) = s"$name $partition"
}

private object Cache {

  /** Only the chosen partitions of an RDD. Their tasks still see the numbers that they have there. */
  def only[T: ClassTag](rdd: RDD[T], chosen: Seq[Int]): RDD[T] =
    if (chosen.size == rdd.getNumPartitions) rdd else new ChosenRDD(rdd, chosen.toVector)

  private final class ChosenRDD[T: ClassTag](source: RDD[T], chosen: Vector[Int])
      extends RDD[T](source.context, Seq(new ChosenPartitions(source, chosen))) {
    private val partitionsOfSource = source.getNumPartitions

    override protected def getPartitions: Array[Partition] = ChosenPartitions.of(source, chosen)

    override def compute(split: Partition, task: TaskContext): Iterator[T] = {
      val part = ChosenPartitions.original(split)
      val own = Subtask.within(task, part.index, partitionsOfSource)
      val rows = own.run(source.iterator(part, own.context))
      new Iterator[T] {
        override def hasNext: Boolean = own.run(rows.hasNext)
        override def next(): T = own.run(rows.next())
      }
    }
  }
}

/** The dependency of an RDD that has one partition for each chosen partition of its source. */
private final class ChosenPartitions[T](source: RDD[T], chosen: Vector[Int])
    extends NarrowDependency[T](source) {
  override def getParents(partition: Int): Seq[Int] = Seq(chosen(partition))
}

private object ChosenPartitions {
  def of(source: RDD[_], chosen: Seq[Int]): Array[Partition] =
    chosen.zipWithIndex.map { case (p, index) => Part(index, source.partitions(p)) }.toArray

  def original(split: Partition): Partition = split.asInstanceOf[Part].of

  private final case class Part(index: Int, of: Partition) extends Partition
}
