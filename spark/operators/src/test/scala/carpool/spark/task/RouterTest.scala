package carpool.spark.task

import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.spark.columnar.{BlockSink, ColumnRouter, RandomRows, Shares}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.types.{LongType, StructType}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.assertTrue
import org.junit.jupiter.api.Test

/** Routing by columns must give the pieces that Spark's own hash and ordering give row by row. */
class RouterTest {
  private val schema = RandomRows.Everything
  private val columns = schema.zipWithIndex.map { case (field, at) =>
    BoundReference(at, field.dataType, nullable = true)
  }
  private val plain = columns.filter(column => ColumnRouter.canRouteBy(column.dataType))

  @Test def hashKeysOfEveryPlainTypeGoWhereSparkSendsThem(): Unit =
    forEachKey { (rows, keys, random) =>
      assertSamePieces(schema, byHash(keys, 1 + random.nextInt(40)), rows)
    }

  @Test def rangeKeysOfEveryPlainTypeAndDirectionDoToo(): Unit =
    forEachKey { (rows, keys, random) =>
      val order = keys.map(key => orders(key)(random.nextInt(4)))
      val samples = random.shuffle(rows).take(random.nextInt(60))
      assertSamePieces(schema, byRange(order, 1 + random.nextInt(40), samples), rows)
    }

  @Test def theExtremeLongsAreToldFromNulls(): Unit = {
    val rows = Seq[Any](null, Long.MinValue, Long.MinValue + 1, -1L, 0L, Long.MaxValue)
      .map(InternalRow(_))
    for (key <- orders(BoundReference(0, LongType, nullable = true)); partitions <- 1 to 9)
      assertSamePieces(StructType.fromDDL("id bigint"), byRange(Seq(key), partitions, rows), rows)
  }

  @Test def stripesOfEveryIntegerTypeGoWhereTheirExpressionSendsThem(): Unit =
    for (seed <- 1 to 8; key <- columns if key.dataType.sql.endsWith("INT")) {
      val (partitions, stripes) = (1 + seed * 5, Stripes(seed * seed / 2 + 1))
      val router = Router.ByExpression(partitions, stripes.partitionOf(key, partitions))
      assertSamePieces(schema, router, RandomRows(schema, 400, seed))
    }

  @Test def floatsCollationsAndNestedOrComputedKeysAreLeftToSpark(): Unit = {
    val names = Seq("ratio", "real", "folded", "wide", "stop", "point", "nothing")
    for (key <- names.map(name => columns(schema.fieldIndex(name))) :+ IsNull(plain.head))
      assertTrue(byHash(Seq(plain.head, key), 7).open().byColumns.isEmpty, s"$key")
  }

  private def forEachKey(check: (Seq[InternalRow], Seq[Expression], Random) => Unit): Unit =
    for (seed <- 1 to 8) {
      val (rows, random) = (RandomRows(schema, 400, seed), new Random(seed))
      for (first <- plain) check(rows, first +: random.shuffle(plain).take(seed % 3), random)
    }

  private def orders(key: Expression) =
    for (direction <- Seq(Ascending, Descending); nulls <- Seq(NullsFirst, NullsLast))
      yield SortOrder(key, direction, nulls, Nil)

  private def byHash(keys: Seq[Expression], partitions: Int) =
    Router.ByExpression(partitions, HashPartitioning(keys, partitions).partitionIdExpression)

  private def byRange(order: Seq[SortOrder], partitions: Int, samples: Seq[InternalRow]) = {
    val keyAndWeight = UnsafeProjection.create(order.map(_.child) :+ Literal(1.0))
    Router.byRange(partitions, order, samples.map(keyAndWeight(_).copy(): InternalRow).toArray)
  }

  private def assertSamePieces(schema: StructType, router: Router, rows: Seq[InternalRow]): Unit = {
    assertTrue(router.open().byColumns.nonEmpty, s"$router")
    val route = router.open()
    val rowByRow = Router.Deferred(
      router.partitions,
      () => new Router.Route { override def apply(row: InternalRow): Int = route(row) }
    )
    def pieces(by: Router) = {
      val hasher = Digest.hasher()
      val sink: BlockSink = (share, bytes, at, n) => hasher.putLong(share.toLong).put(bytes, at, n)
      Using.resource(new RoutedEncoder(schema, by, Shares.unmerged(by.partitions), sink)) {
        _.encode(0, rows.iterator)
      }
      hasher.finish()
    }
    assertThat(pieces(router)).as(s"$router").isEqualTo(pieces(rowByRow))
  }
}
