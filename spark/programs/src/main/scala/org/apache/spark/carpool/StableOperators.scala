package org.apache.spark.carpool

import java.lang.invoke.SerializedLambda

import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.spark._
import org.apache.spark.rdd.{
  CoGroupedRDD,
  CoGroupPartition,
  OrderedRDDFunctions,
  PairRDDFunctions,
  RDD
}
import org.apache.spark.util.collection.CompactBuffer

/**
 * Besides its shuffle reader, Spark has four places where an RDD can spill. A [[Packer]] swaps each
 * for one that uses [[StableRecords]].
 */
private object StableOperators {
  private type Records = Iterator[Product2[Any, Any]]

  val Replacement: PartialFunction[AnyRef, AnyRef] = {
    case stock: CoGroupedRDD[_] => new CoGroup(stock)
    // The other three are used on an RDD that already has the right partitioner.
    case stock: Aggregator[_, _, _] => new Combiner(stock.asInstanceOf[Aggregator[Any, Any, Any]])
    case lambda: SerializedLambda if mapsPartitions(lambda, classOf[RDD[_]], "distinct") =>
      new Distinct
    case lambda: SerializedLambda
        if mapsPartitions(lambda, classOf[OrderedRDDFunctions[_, _, _]], "repartitionAndSort") =>
      val order = FieldUtils.readField(lambda.getCapturedArg(0), "ordering", true)
      new Sort(order.asInstanceOf[Ordering[Any]])
  }

  private def mapsPartitions(lambda: SerializedLambda, owner: Class[_], method: String): Boolean =
    lambda.getImplClass == owner.getName.replace('.', '/') &&
      lambda.getImplMethodName.startsWith("$anonfun$" + method) &&
      lambda.getInstantiatedMethodType.startsWith("(Lscala/collection/Iterator;)")

  private def stably = new StableRecords(TaskContext.get(), SparkEnv.get.serializer)

  private final class Combiner(stock: Aggregator[Any, Any, Any])
      extends Aggregator[Any, Any, Any](
        stock.createCombiner,
        stock.mergeValue,
        stock.mergeCombiners
      ) {
    private val keepsValues = isOfGroupByKey(stock.mergeValue)

    /** `groupByKey` keeps its values by reference in Spark too, so they need no copies. */
    override def combineValuesByKey(
        records: Iterator[_ <: Product2[Any, Any]],
        task: TaskContext
    ): Iterator[(Any, Any)] =
      if (keepsValues) stably.combineValues(records, this)
      else new ArrivalFold(stably, SparkEnv.get, this)(records)
  }

  private def isOfGroupByKey(function: AnyRef): Boolean =
    function.getClass.isHidden &&
      function.getClass.getName.startsWith(classOf[PairRDDFunctions[_, _]].getName) &&
      MethodUtils
        .invokeMethod(function, true, "writeReplace")
        .asInstanceOf[SerializedLambda]
        .getImplMethodName
        .startsWith("$anonfun$groupByKey")

  private final class Distinct extends (Iterator[Any] => Iterator[Any]) with Serializable {
    override def apply(all: Iterator[Any]): Iterator[Any] =
      stably.fold[Unit](all.map((_, null)))(_ => (), (_, _) => ()).map(_._1)
  }

  private final class Sort(order: Ordering[Any]) extends (Records => Records) with Serializable {
    override def apply(records: Records): Records = stably.sort(records, order)
  }

  /** Computes the partitions of `stock`. */
  private final class CoGroup(@transient private val stock: CoGroupedRDD[_])
      extends RDD[(Any, Array[Iterable[Any]])](stock.context, Nil) {
    private val sides = stock.dependencies.toVector

    override protected def getPartitions: Array[Partition] = stock.partitions

    override def compute(
        split: Partition,
        task: TaskContext
    ): Iterator[(Any, Array[Iterable[Any]])] = {
      val tagged = sides.indices.iterator.flatMap { side =>
        read(side, split.asInstanceOf[CoGroupPartition], task).map(r => (r._1, (side, r._2)))
      }
      def add(groups: Array[CompactBuffer[Any]], value: Any) = {
        val (side, own) = value.asInstanceOf[(Int, Any)]
        groups(side) += own
        groups
      }
      stably
        .fold(tagged)(add(Array.fill(sides.size)(new CompactBuffer[Any]), _), add)
        .asInstanceOf[Iterator[(Any, Array[Iterable[Any]])]]
    }

    private def read(side: Int, split: CoGroupPartition, task: TaskContext): Records =
      sides(side) match {
        case shuffle: ShuffleDependency[_, _, _] =>
          val metrics = task.taskMetrics().createTempShuffleReadMetrics()
          SparkEnv.get.shuffleManager
            .getReader[Any, Any](shuffle.shuffleHandle, split.index, split.index + 1, task, metrics)
            .read()
        case narrow =>
          narrow.rdd.iterator(split.narrowDeps(side).get.split, task).asInstanceOf[Records]
      }
  }
}
