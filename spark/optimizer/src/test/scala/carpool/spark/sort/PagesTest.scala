package carpool.spark.sort

import java.io.ByteArrayInputStream

import java.util.function.BooleanSupplier
import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.spark.columnar.{BlockDecoder, Blocks, RandomRows}
import carpool.spark.plan.GreedyOperator.takeAllMemory
import carpool.spark.plan.LocalSpark
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.types._
import org.apache.spark.sql.vectorized.ColumnarBatch
import org.apache.spark.unsafe.types.UTF8String
import org.junit.jupiter.api.Test

/** Compares with a stable sort by Spark's ordering: every bit of every value, of every type. */
class PagesTest {
  import PagesTest._

  @Test def sortsDecodedBlocks(): Unit = for (seed <- 0 until 120) {
    val example = new Example(seed)
    import example._
    val buffer = new PageBuffer(schema)
    val chosen = rows.grouped(1 + random.nextInt(6000)).toVector.flatMap { block =>
      val wanted = block.indices.filter(_ => seed % 2 == 0 || random.nextBoolean())
      for (batch <- batchesOf(schema, block))
        buffer.add(batch, if (seed % 2 == 0) null else wanted.toArray, wanted.size)
      wanted.map(block)
    }
    assert(areSame(rowsOf(schema, buffer.sorted(order)), sorted(chosen)), s"seed $seed: $keys")
  }

  @Test def mergesWithTiesToTheEarlierInput(): Unit = for (seed <- 200 until 280) {
    val example = new Example(seed)
    import example._
    val cuts = Seq.fill(random.nextInt(7))(random.nextInt(rows.size + 1)).sorted
    val inputs = (0 +: cuts).lazyZip(cuts :+ rows.size).map { (from, to) =>
      val blocks = sorted(rows.slice(from, to)).grouped(50 + random.nextInt(3000))
      Batches.toPages(schema, blocks.flatMap(batchesOf(schema, _)))
    }
    val merged = Batches.fromPages(schema, new MergedPages(inputs.asJava, order))
    val actual = RandomRows.canonical(schema, merged.flatMap(_.rowIterator.asScala))
    assert(areSame(actual, sorted(rows)), s"seed $seed: $keys")
  }

  @Test def finishesASortByAPrefixAlsoWhenItsMemoryIsTaken(): Unit =
    Using.resource(new LocalSpark(LocalSpark.Cramped: _*)) { spark =>
      spark.session.sparkContext.parallelize(Seq(0), 1).foreach { _ =>
        for (seed <- 300 until 330) {
          val example = new Example(seed, Seq(0, 1, 30000, 30000, 30000))
          import example._
          val prefix = 1 + random.nextInt(keys.size)
          val blocks = sorted(rows, prefix).grouped(50 + random.nextInt(3000)).map { block =>
            if (random.nextInt(6) == 0) takeAllMemory()
            block
          }
          val (input, buffer) = (blocks.flatMap(batchesOf(schema, _)), new PageBuffer(schema))
          val addMore: BooleanSupplier = () => input.nextOption().map(buffer.add(_)).nonEmpty
          val actual =
            rowsOf(schema, new PrefixSort(TaskContext.get(), buffer, addMore, order, prefix))
          assert(areSame(actual, sorted(rows)), s"seed $seed: $prefix of $keys")
        }
      }
    }

  /** Each string is a prefix of the next, so a round of the radix sort sets only a few apart. */
  @Test def sortsLongStringsThatFillSeveralSlabs(): Unit = {
    val schema = StructType.fromDDL("s string, id int")
    val random = new Random(1)
    val lengths = random.shuffle(Vector.tabulate(5000)(_ / 2) :+ (3 << 20))
    val rows = RandomRows.canonical(
      schema,
      lengths.zipWithIndex.map { case (n, id) => InternalRow(UTF8String.fromString("a" * n), id) }
    )
    for (ascending <- Seq(true, false)) {
      val buffer = new PageBuffer(schema)
      rows.foreach(buffer.add)
      val pages =
        buffer.sorted(new ColumnOrder(schema, Seq(new SortKey(0, ascending, true)).asJava))
      val batches = Batches.fromPages(schema, pages)
      val expected = rows.sortBy(_.getUTF8String(0).numBytes * (if (ascending) 1 else -1))
      assert(RandomRows.canonical(schema, batches.flatMap(_.rowIterator.asScala)) == expected)
    }
  }
}

object PagesTest {
  private final class Example(seed: Int, sizes: Seq[Int] = Seq(0, 1, 60, 700, 5000, 14000)) {
    val random = new Random(seed * 7919L)
    private val fields =
      (if (seed % 3 == 0) RandomRows.Flat else RandomRows.Everything).fields.toSeq
    private val orderable = fields.filter(field => RowOrdering.isOrderable(field.dataType))
    private val keyFields = random.shuffle(orderable).take(1 + random.nextInt(3))
    val schema: StructType =
      StructType(keyFields ++ random.shuffle(fields).take(3)).add("id", LongType)

    val keys: Seq[SortOrder] = keyFields.zipWithIndex.map { case (field, i) =>
      val direction = if (random.nextBoolean()) Ascending else Descending
      val nulls = if (random.nextBoolean()) NullsFirst else NullsLast
      SortOrder(BoundReference(i, field.dataType, nullable = true), direction, nulls, Nil)
    }

    val order = new ColumnOrder(
      schema,
      keys.zipWithIndex.map { case (key, i) =>
        new SortKey(i, key.isAscending, key.nullOrdering == NullsFirst)
      }.asJava
    )

    val rows: Vector[UnsafeRow] = {
      val size = sizes(random.nextInt(sizes.size))
      val drawn = RandomRows.canonical(schema, RandomRows(schema, size, random.nextLong()))
      for ((row, id) <- drawn.zipWithIndex) row.setLong(schema.size - 1, id)
      drawn
    }

    /** Blocks hold every bit of every value, but not what Spark leaves behind a null interval. */
    def areSame(rows: Seq[UnsafeRow], others: Seq[UnsafeRow]): Boolean =
      Blocks.encode(schema, rows).sameElements(Blocks.encode(schema, others))

    def sorted(rows: Vector[UnsafeRow], keyCount: Int = keys.size): Vector[UnsafeRow] =
      rows.sorted[InternalRow](RowOrdering.create(keys.take(keyCount), Nil))
  }

  private def batchesOf(schema: StructType, rows: Seq[UnsafeRow]): Iterator[ColumnarBatch] = {
    val decoder = new BlockDecoder(schema, schema.indices.toArray)
    decoder.batches(new ByteArrayInputStream(Blocks.encode(schema, rows))) ++ {
      decoder.close()
      Nil
    }
  }

  private def rowsOf(schema: StructType, pages: PageSource): Vector[UnsafeRow] = {
    val rows = Iterator.continually(pages.next()).takeWhile(_ != null).flatMap { page =>
      Iterator.tabulate(page.size())(new PageRow(schema).at(page, _))
    }
    RandomRows.canonical(schema, rows)
  }
}
