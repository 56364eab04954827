package carpool.spark.task

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.GenerateOrdering

/** Says which partition a row goes to. The answer depends only on the input and its rows. */
sealed trait Router extends Serializable {
  def partitions: Int

  /** For one thread. */
  def open(): Router.Route
}

object Router {
  abstract class Route {
    def begin(input: Int): Unit = ()
    def apply(row: InternalRow): Int
  }

  final case class ByExpression(partitions: Int, id: Expression) extends Router {
    override def open(): Route = new Route {
      private val project = UnsafeProjection.create(Seq(id))
      override def begin(input: Int): Unit = project.initialize(input)
      override def apply(row: InternalRow): Int = project(row).getInt(0)
    }
  }

  /** One that only a task can make. */
  final case class Deferred(partitions: Int, make: () => Route) extends Router {
    override def open(): Route = make()
  }

  final case class InTurn(partitions: Int) extends Router {
    override def open(): Route = new Route {
      private var last = 0
      override def begin(input: Int): Unit = last = input % partitions
      override def apply(row: InternalRow): Int = {
        last = if (last + 1 == partitions) 0 else last + 1
        last
      }
    }
  }

  /** Partition p takes the keys above bound p - 1, up to and including bound p. */
  final case class ByRange(partitions: Int, order: Seq[SortOrder], bounds: Array[InternalRow])
      extends Router {
    override def open(): Route = new Route {
      private val keyOf = UnsafeProjection.create(order.map(_.child))
      private val ordering = keyOrdering(order)
      override def begin(input: Int): Unit = keyOf.initialize(input)
      override def apply(row: InternalRow): Int = {
        val key = keyOf(row)
        var low = 0
        var high = bounds.length
        while (low < high) {
          val middle = (low + high) >>> 1
          if (ordering.compare(key, bounds(middle)) > 0) low = middle + 1 else high = middle
        }
        low
      }
    }
  }

  /** Cuts at equal steps of the samples' weight. They are rows of [[KeySampleExec]]. */
  def byRange(partitions: Int, order: Seq[SortOrder], samples: Array[InternalRow]): ByRange = {
    val sorted = samples.sorted(keyOrdering(order))
    val rowsUpTo = sorted.map(_.getDouble(order.size)).scanLeft(0.0)(_ + _).tail
    val bounds = (1 until partitions).filter(_ => sorted.nonEmpty).map { p =>
      val rows = rowsUpTo.last * p / partitions
      sorted(rowsUpTo.search(rows)(Ordering.Double.TotalOrdering).insertionPoint)
    }
    ByRange(partitions, order, bounds.toArray)
  }

  private def keyOrdering(order: Seq[SortOrder]): Ordering[InternalRow] =
    GenerateOrdering.generate(order.zipWithIndex.map { case (key, position) =>
      val column = BoundReference(position, key.dataType, key.nullable)
      SortOrder(column, key.direction, key.nullOrdering, Nil)
    })
}
