package carpool.spark.program.client.reads

import scala.collection.mutable
import scala.reflect.ClassTag

import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD

/**
 * `toLocalIterator` and an RDD's `take` are several actions, each of which goes on at the partition
 * where the last one ended. They must all read one version of the files. Thread-safe.
 *
 * @param current gives the version for an action that continues no other
 */
private[client] final class PartialReads[Version](current: () => Version) {

  /** By an RDD, and by a thread too, since PySpark makes another RDD for each round of a `take`. */
  private val unfinished = mutable.WeakHashMap.empty[AnyRef, (Int, Version)]

  def versionFor(rdd: RDD[_], partitions: Seq[Int]): Version = {
    val next = partitions.last + 1
    val isLast = next == rdd.getNumPartitions
    synchronized {
      val readers = Seq(rdd, Thread.currentThread)
      val version = readers
        .flatMap(unfinished.get)
        .collectFirst { case (start, earlier) if start == partitions.head => earlier }
        .getOrElse(current())
      if (isLast) unfinished --= readers else readers.foreach(unfinished(_) = (next, version))
      version
    }
  }
}

private[client] object PartialReads {

  /** Gives each iterator an RDD of its own, so that no other action can be taken for its next one. */
  def install(): Unit = {
    Interception.around(BytecodePatch.LocalIterator) { call =>
      call.receiver match {
        case _: IteratedRDD[_] => call.proceed()
        case shared => iterated(shared).toLocalIterator
      }
    }
    Interception.around(BytecodePatch.PythonLocalIterator) { call =>
      call.proceed(iterated(call.arguments.head) +: call.arguments.tail)
    }
  }

  private def iterated(shared: AnyRef): RDD[Any] = {
    val rdd = shared.asInstanceOf[RDD[Any]]
    new IteratedRDD(rdd)(Internals.classTagOf(rdd))
  }

  private final class IteratedRDD[T: ClassTag](source: RDD[T]) extends RDD[T](source) {
    override protected def getPartitions: Array[Partition] = firstParent[T].partitions

    override def compute(split: Partition, task: TaskContext): Iterator[T] =
      firstParent[T].iterator(split, task)
  }
}
