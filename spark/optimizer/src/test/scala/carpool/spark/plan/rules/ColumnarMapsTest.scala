package carpool.spark.plan.rules

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, InputStream}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.spark.columnar._
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.operators.{PagedRows, StableSortExec}
import carpool.spark.plan.LocalSpark
import carpool.spark.task._
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.Row
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.vectorized.OnHeapColumnVector
import org.apache.spark.sql.types.{LongType, StructType}
import org.apache.spark.sql.vectorized.ColumnarBatch
import org.apache.spark.unsafe.types.UTF8String
import org.assertj.core.api.Assertions.{assertThat, assertThatThrownBy}
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}

/** A columnar map must give the very rows, and the very pieces, of the plan that it replaces. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ColumnarMapsTest {
  import ColumnarMapsTest._

  private val spark =
    new LocalSpark("spark.sql.codegen.fallback" -> "false", "spark.sql.timeType.enabled" -> "true")

  @AfterAll def stop(): Unit = spark.close()

  private val Queries = Seq(
    "SELECT * FROM t",
    "SELECT id, name AS a, name AS b, price, code FROM t",
    "SELECT * FROM t WHERE hash(n, id, name) % 3 = 0 OR flag",
    "SELECT id, name, blob FROM t WHERE hash(id, n, ratio, code) % 50 = 0",
    "SELECT id, upper(code), name, wide, sum, try_add(n, 1), array(name, code), stop.city FROM t",
    "SELECT id, x, code, rand(7), monotonically_increasing_id() " +
      "FROM (SELECT *, rand(1) AS x FROM t) WHERE x < 0.7",
    "SELECT id, name, transform(shorts, x -> x % 3) FROM t",
    "SELECT /*+ BROADCAST(d) */ id, name, label, wide FROM t JOIN d ON pmod(hash(n, id), 9) = k",
    "SELECT /*+ BROADCAST(d) */ id, label, code FROM d RIGHT JOIN t " +
      "ON pmod(hash(n, id), 9) = k AND label < name",
    "SELECT /*+ BROADCAST(d) */ id, code, label, try_add(price, 1), -wide, -ratio, NOT flag FROM t " +
      "JOIN d ON pmod(hash(n, id), 2) = k % 2",
    "SELECT id, code, size(filter(shorts, x -> x > 0)) FROM t",
    "SELECT id, code FROM t WHERE NOT EXISTS (SELECT 1 FROM d WHERE k = pmod(hash(n, id), 9))"
  )

  @Test def everyTypeAndOperatorGivesTheSameRowsAndPieces(): Unit =
    for (seed <- 1 to 4) {
      val source = table(RandomRows.Everything, blocksOf(RandomRows.Everything, seed))
      val shares = if (seed % 2 == 0) Merged else Shares.unmerged(Partitions)
      Queries.foreach(query => assertSame(planOf(query, source), shares))
    }

  @Test def operatorsWithoutGeneratedCodeDoToo(): Unit = {
    val source = table(RandomRows.Everything, blocksOf(RandomRows.Everything, 5))
    spark.session.conf.set("spark.sql.codegen.wholeStage", "false")
    try Queries.foreach(query => assertSame(planOf(query, source), Merged))
    finally spark.session.conf.unset("spark.sql.codegen.wholeStage")
  }

  @Test def aCodebookGivesTheSamePieces(): Unit = {
    val inputs = (0 until 8).map(seed => blocks(Log, log(seed * 900, 900, 0).grouped(30).toSeq))
    val codebook = CodebookSample.train(Log, inputs.map(_.asJava).asJava).get
    val plan = planOf(
      "SELECT * FROM t WHERE id % 5 > 0",
      table(Log, blocks(Log, log(10000, 600, 0).grouped(250).toSeq))
    )
    assertThat(assertSame(plan, Merged, Some(codebook))).isNotEqualTo(assertSame(plan, Merged))
  }

  /** The rows take about 100 MB, so flushes fall in the middle of batches. */
  @Test def flushesFallOnTheSameRows(): Unit = {
    val source = table(Log, blocks(Log, Seq(log(0, 150000, 600))))
    val filtered = Seq("array", "upper").map(it => s"SELECT *, $it(kind) FROM t WHERE id % 9 > 0")
    for (query <- "SELECT * FROM t" +: filtered) assertSame(planOf(query, source), Merged)
  }

  @Test def numberedRowsKeepTheirNumbers(): Unit = {
    val source = table(Log, blocks(Log, log(0, 9000, 0).grouped(4000).toSeq))
    assertSame(RowNumbersExec(planOf("SELECT id, kind FROM t WHERE id % 3 > 0", source)), Merged)
  }

  /** Its strings fill several slabs, and its pages hold nested values too. */
  @Test def aSortsPagesGiveThePiecesOfItsRows(): Unit = {
    val tables = Seq(
      RandomRows.Everything -> blocksOf(RandomRows.Everything, 6),
      Log -> blocks(Log, Seq(log(0, 9000, 600)))
    )
    for ((schema, stored) <- tables) {
      val scan = planOf("SELECT * FROM t", table(schema, stored))
      val id = scan.output(schema.fieldIndex("id"))
      val sort = StableSortExec(Seq(SortOrder(id, Descending)), ColumnarToRowExec(scan))
      val router = byHash(Seq(id), sort)
      val digests = Seq(sort, PagedRows.of(sort)).map { plan =>
        piecesDigest(CollapseCodegenStages()(plan).execute(), schema, router, Merged, None)
      }
      assertThat(digests.last).isEqualTo(digests.head)
    }
  }

  /** A program's files that have changed are read by Spark's own reader. */
  @Test def batchesThatWereNotDecodedAreTakenAsRows(): Unit = {
    table(StructType.fromDDL("id bigint"), Nil)
    assertSame(planOf("SELECT id, id % 3 FROM t WHERE id % 7 > 0", Numbers), Merged)
  }

  @Test def anErrorIsThrownOnlyForARowThatPassesTheFilter(): Unit = {
    val source = table(Log, blocks(Log, Seq(log(0, 100, 0))))
    assertSame(planOf("SELECT id, kind, 1 / id FROM t WHERE id > 0", source), Merged)
    val failing = columnar(planOf("SELECT id, kind, 1 / id FROM t", source))
    assertThatThrownBy(() => failing.count()).hasMessageContaining("DIVIDE_BY_ZERO")
  }

  @Test def anOperatorThatReadsAheadIsLeftAlone(): Unit = {
    val plan = planOf("SELECT * FROM t SORT BY kind", table(Log, Nil))
    assertThat(ColumnarMaps(plan) eq plan).isTrue
  }

  /** Defines the views `t`, which is to be read from these blocks, and `d`. */
  private def table(schema: StructType, blocks: Seq[Array[Byte]]): RowSource = {
    val session = spark.session
    val noRows = session.sparkContext.emptyRDD[Row]
    session.createDataFrame(noRows, schema).createOrReplaceTempView("t")
    session
      .sql("SELECT int(id % 6) k, string(id) label FROM range(10)")
      .createOrReplaceTempView("d")
    Stored(Array.concat(blocks: _*))
  }

  private def planOf(query: String, source: RowSource): SparkPlan =
    spark.stockPlan(query).transformUp { case scan: RDDScanExec =>
      BlockScanExec(scan.output, scan.schema, scan.output.indices, Vector(source))
    }

  private def columnar(plan: SparkPlan): RDD[InternalRow] = {
    val map = RowTransitions(ColumnarMaps(plan))
    assertThat(map.isInstanceOf[ColumnarMapExec]).as(s"$plan").isTrue
    CollapseCodegenStages()(map).execute()
  }

  private def paged(plan: SparkPlan): RDD[InternalRow] = {
    val rows = ApplyColumnarRulesAndInsertTransitions(Nil, false)(plan)
    CollapseCodegenStages()(PagedRows.intoShuffle(rows)).execute()
  }

  private def byHash(keys: Seq[Attribute], plan: SparkPlan): Router = {
    val id = HashPartitioning(keys, Partitions).partitionIdExpression
    Router.ByExpression(Partitions, BindReferences.bindReference(id, plan.output))
  }

  /** Returns the digest of the pieces. */
  private def assertSame(plan: SparkPlan, shares: Shares, book: Option[Codebook] = None): Digest = {
    val router = byHash(plan.output.take(2), plan)
    // Copies are made through the rows' getters. They are encoded too, since their padding varies.
    def digests(rows: RDD[InternalRow]) =
      Seq(rows, rows.map(_.copy())).map(piecesDigest(_, plan.schema, router, shares, book))
    val expected = digests(spark.executable(plan).execute())
    for (rows <- Seq(columnar(plan), paged(plan))) {
      assertThat(digests(rows)).as(s"$plan").isEqualTo(expected)
      // A program wraps the iterator, so that the encoder gets one row at a time.
      val singly = piecesDigest(rows.map(identity), plan.schema, router, shares, book)
      assertThat(singly).as(s"$plan").isEqualTo(expected.head)
    }
    expected.head
  }
}

private object ColumnarMapsTest {
  private val Partitions = 10
  private val Merged = Shares.of(Array(7, 3, 7, 3, 7, 3, 9, 7, 3, 7), 4)
  private val Log = StructType.fromDDL("id bigint, kind string, place string, note string")

  private def log(first: Int, count: Int, noteBytes: Int): Seq[InternalRow] =
    (first until first + count).map { id =>
      val kind = Seq("picked up", "at the hub", "out for delivery", "", null)(id * 7 % 5)
      val strings = Seq(kind, s"depot ${id * 31 % 40}", s"note $id ".padTo(noteBytes, '.'))
      InternalRow.fromSeq(id.toLong +: strings.map(UTF8String.fromString))
    }

  /** Each has its own patterns of nulls and of repeats. */
  private def blocksOf(schema: StructType, seed: Int): Seq[Array[Byte]] =
    blocks(schema, Seq(700, 1, 2500, 40, 900).map(rows => RandomRows(schema, rows, seed * rows)))

  private def blocks(schema: StructType, groups: Seq[Seq[InternalRow]]): Seq[Array[Byte]] =
    groups.map { rows =>
      val out = new ByteArrayOutputStream
      val encoder = new PartitionedEncoder(schema, 1, (_, bytes, at, n) => out.write(bytes, at, n))
      Using.resource(encoder)(_ => rows.foreach(encoder.add(0, _)))
      out.toByteArray
    }

  private def piecesDigest(
      rows: RDD[InternalRow],
      schema: StructType,
      router: Router,
      shares: Shares,
      codebook: Option[Codebook]
  ): Digest = rows
    .mapPartitions { all =>
      val hasher = Digest.hasher()
      val sink: BlockSink = (share, bytes, at, n) => hasher.putLong(share.toLong).put(bytes, at, n)
      Using.resource(new RoutedEncoder(schema, router, shares, sink, codebook))(_.encode(0, all))
      Iterator(hasher.finish())
    }
    .first()

  private final case class Stored(bytes: Array[Byte]) extends BlockSource {
    override def open(): InputStream = new ByteArrayInputStream(bytes)
  }

  private object Numbers extends RowSource {
    override def batches(
        stored: StructType,
        columns: Array[Int],
        task: TaskContext
    ): Iterator[ColumnarBatch] = Iterator(300, 0, 20000).map { rows =>
      val vector = new OnHeapColumnVector(rows, LongType)
      (0 until rows).foreach(i => vector.putLong(i, i.toLong + rows))
      new ColumnarBatch(Array(vector), rows)
    }
  }
}
