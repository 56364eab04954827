package carpool.spark.task

import scala.collection.immutable.TreeMap
import scala.jdk.CollectionConverters._

import carpool.spark.columnar.ColumnRouter
import carpool.spark.columnar.ColumnRouter.{HashRouter, RangeRouter}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.GenerateOrdering
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning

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

    /** A quicker way to the same partitions, if the keys are plain columns. */
    def byColumns: Option[ColumnRouter] = None
  }

  final case class ByExpression(partitions: Int, id: Expression) extends Router {
    override def open(): Route = new Route {
      override val byColumns: Option[ColumnRouter] = id match {
        case Pmod(CollationAwareMurmur3Hash(keys, seed), Literal(count: Int, _), _)
            if count == partitions =>
          plainFields(keys).map(fields => new HashRouter(fields.toArray, seed, count))
        case _ => Stripes.routerOf(id)
      }
      private lazy val project = UnsafeProjection.create(Seq(id))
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
      override val byColumns: Option[ColumnRouter] =
        Option.when(partitions == 1)(ColumnRouter.SINGLE)
      private var last = 0
      override def begin(input: Int): Unit = last = input % partitions
      override def apply(row: InternalRow): Int = {
        last = if (last + 1 == partitions) 0 else last + 1
        last
      }
    }
  }

  /** Partition p takes the rows whose keys equal value p. Any other row goes by its keys' hash. */
  final case class ByValues(partitions: Int, keys: Seq[Expression], values: Seq[InternalRow])
      extends Router {
    override def open(): Route = new Route {
      private val types = keys.map(_.dataType)
      private val ordering = RowOrdering.createNaturalAscendingOrdering(types)
      private val places = TreeMap.from(values.zipWithIndex)(ordering)
      private val keyOf = new InterpretedProjection(keys)
      private val byHash = HashPartitioning(keys, partitions).partitionIdExpression
      override def apply(row: InternalRow): Int =
        places.getOrElse(keyOf(row), byHash.eval(row).asInstanceOf[Int])
    }
  }

  /** Partition p takes the keys above bound p - 1, up to and including bound p. */
  final case class ByRange(partitions: Int, order: Seq[SortOrder], bounds: Array[InternalRow])
      extends Router {
    override def open(): Route = new Route {
      override lazy val byColumns: Option[ColumnRouter] = plainFields(order.map(_.child)).map {
        fields =>
          val keys = order.lazyZip(fields).map { (key, field) =>
            new RangeRouter.Key(
              field,
              key.dataType,
              key.isAscending,
              key.nullOrdering == NullsFirst
            )
          }
          val toUnsafe = UnsafeProjection.create(order.map(_.dataType).toArray)
          new RangeRouter(keys.asJava, bounds.toSeq.map(toUnsafe(_).copy()).asJava)
      }
      private lazy val keyOf = UnsafeProjection.create(order.map(_.child))
      private lazy val ordering = keyOrdering(order)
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

  private def plainFields(keys: Seq[Expression]): Option[Seq[Int]] = {
    val fields = keys.collect {
      case BoundReference(field, dataType, _) if ColumnRouter.canRouteBy(dataType) => field
    }
    Option.when(fields.nonEmpty && fields.size == keys.size)(fields)
  }

  private def keyOrdering(order: Seq[SortOrder]): Ordering[InternalRow] =
    GenerateOrdering.generate(order.zipWithIndex.map { case (key, position) =>
      val column = BoundReference(position, key.dataType, key.nullable)
      SortOrder(column, key.direction, key.nullOrdering, Nil)
    })
}
