package carpool.spark.lake.cache

import java.nio.file.Path
import java.util.concurrent.{CompletableFuture, ConcurrentLinkedQueue}

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.metadata.common.{Names, UserError}
import carpool.metadata.jobs.{Job, Night}
import carpool.node.TwoNodes
import carpool.spark.load.source.{ReaderRows, SlicedRows, Workers}
import carpool.spark.load.{Loads, StoredColumn}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => LakePath}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, Expression, Literal, RaiseError}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.io.TempDir
import org.junit.jupiter.api.{AfterEach, BeforeEach, Test}

/** What the pool copies, keeps and drops of a lake whose files are numbers. */
class CopyStoreTest {
  private val loads = new Loads
  private val filled = new ConcurrentLinkedQueue[Int]
  private var nodes: TwoNodes = _
  private var store: CopyStore = _

  @BeforeEach def start(@TempDir dir: Path): Unit = {
    nodes = new TwoNodes(dir.resolve("pool"), 64L << 20)
    store = new CopyStore(nodes.pool, dir.resolve("pool"), hasExecutors = false)
  }

  @AfterEach def stop(): Unit = {
    nodes.close()
    loads.close()
  }

  @Test def onlyChangedFilesAreCopiedAgainAndTheRowsKeepTheTablesOrder(): Unit = {
    assertEquals(1 to 5, fill(new Lake(1 to 5)))
    assertEquals(Seq(6), fill(new Lake(1 to 6)))
    assertEquals(Seq(7), fill(new Lake(Seq(1, 2, 7, 4, 5, 6))))
    assertEquals(rowsIn(Seq(1, 2, 7, 4, 5, 6)).size, storedRows)
    assertEquals(Seq(2), fill(new Lake(Seq(1, 2, 7, 4, 5, 6), touched = Set(2))))
  }

  @Test def timeTravelDropsNoCurrentFile(): Unit = {
    fill(new Lake(Seq(1, 3, 4)))
    assertEquals(Seq(2), fill(new Lake(Seq(1, 2), isCurrent = false)))
    assertEquals(Nil, fill(new Lake(Seq(1, 3, 4))))
  }

  @Test def aFileWithoutRowsIsRemembered(): Unit = {
    assertEquals(Seq(10), fill(new Lake(Seq(10))))
    assertEquals(Seq(1, 20, 2, 30), fill(new Lake(Seq(10, 1, 20, 2, 30))))
    assertEquals(Nil, fill(new Lake(Seq(1, 20, 2))))
  }

  @Test def smallFilesShareChunksWithinTheirPartitionAndNoRowIsReadTwice(): Unit = {
    val dice = new Random(1)
    var files: Seq[Int] = 1 to 400
    fill(new Lake(files))
    assertTrue(cached.flatMap(_.chunks.asScala).size < 200)
    for (_ <- 1 to 12) {
      files = (1 to 400).filter(file => files.contains(file) != (dice.nextInt(30) == 0))
      val scan =
        new Lake(files, isWanted = _ < 200 && dice.nextInt(3) > 0, isCurrent = dice.nextBoolean())
      val rows = rowsOf(copyOf(scan, isAsked = true).get)
      assertEquals(rows.distinct, rows)
      assertEquals(Nil, rowsIn(scan.chosen).diff(rows))
      assertEquals(Nil, rows.diff(rowsIn(files.filter(_ < 200))))
    }
  }

  @Test def aJobThatMayNotOpenAFileGetsNoCopyOfIt(): Unit = {
    fill(new Lake(1 to 400))
    assertThrows(
      classOf[UserError],
      () => copyOf(new Lake(1 to 400, closed = Set(2)), isAsked = true)
    )
    // Nor is it given a chunk that it shares with the files that the job does want.
    assertEquals(Seq(1), fill(new Lake(1 to 400, isWanted = _ == 1, closed = Set(2))))
  }

  @Test def aConditionThatMayThrowSeesNoRowOfASkippedFile(): Unit = {
    fill(new Lake(1 to 400))
    val throwing = Seq(new RaiseError(Literal("no")))
    assertEquals(Seq(1), fill(new Lake(1 to 400, isWanted = _ == 1, conditions = throwing)))
    // The chunk that it shared is replaced, and not kept beside the new ones.
    fill(new Lake(1 to 400))
    assertEquals(rowsIn(1 to 400).size, storedRows)
  }

  @Test def ofJobsThatWantTheSameFilesOneFills(): Unit = {
    val copies = Seq.fill(4)(
      CompletableFuture.supplyAsync(
        () => copyOf(new Lake(1 to 5), isAsked = true),
        new Thread(_).start()
      )
    )
    copies.foreach(copy => assertEquals(rowsIn(1 to 5), rowsOf(copy.join().get)))
    assertEquals(1 to 5, filled.asScala.toSeq)
  }

  @Test def theCopyThatWasUsedLongestAgoMakesRoomButNotForAnUnlistedTable(): Unit = {
    def large(table: String, bytes: Long = 1) = new Lake(Seq(1), table, bytes = bytes)
    Seq("a", "b", "a").foreach(table => fill(large(table)))
    val oneCopyBytes = cached.head.chunks.asScala.map(it => it.bytes * it.holders.size).sum
    // Its estimate leaves room for one of the two.
    val third = large("c", ((64L << 20) - oneCopyBytes * 3 / 2) / 4)
    assertThrows(classOf[UserError], () => copyOf(third, isAsked = false))
    fill(third)
    assertEquals(Nil, fill(large("a")))
    assertEquals(Seq(1), fill(large("b")))
  }

  @Test def anEvictedCopyCountsUntilTheJobsThatMayReadItHaveEnded(): Unit = {
    fill(new Lake(Seq(1), "a"))
    val oneCopyBytes = cached.head.chunks.asScala.map(it => it.bytes * it.holders.size).sum
    val large = new Lake(Seq(1), "b", bytes = ((64L << 20) - oneCopyBytes / 2) / 4)
    val job = new Job("long", Job.SQL, "SELECT 1")
    nodes.pool.journal.submit(new Night("night", Seq(job).asJava, 0, true, false, 0))

    assertThrows(classOf[UserError], () => copyOf(large, isAsked = true))
    assertEquals(Nil, cached)

    nodes.pool.journal.cancel(Seq("long").asJava)
    assertEquals(Seq(1), fill(large))
  }

  @Test def theScansOfAStatementAllGetCopiesAlthoughOneIsOfAnEarlierVersion(): Unit = {
    val scans =
      Seq(new Lake(Seq(1, 2), isCurrent = false), new Lake(Seq(1, 3)), new Lake(Seq(1, 3)))
    val copies = store.copiesOf(scans, isAsked = true).flatten
    assertEquals(scans.map(it => rowsIn(it.chosen)), copies.map(rowsOf))
    assertEquals(Seq(1, 3, 2), filled.asScala.toSeq)
  }

  @Test def noCopyOfRelease060IsFound(): Unit = {
    val hashes = Seq("t", "n").map(Piece.hashOf(_).take(12)) :+ Piece.hashOf("t\nn\n")
    val old = hashes.mkString(Names.LAKE_CACHE_PREFIX, "_", "")
    assertTrue(CopyName("t", "n", "").hasOtherColumnsThan(old))
  }

  @Test def aPartOfASegmentCanBeCutAgain(): Unit = {
    fill(new Lake(1 to 5))
    val copy = copyOf(new Lake(1 to 5, isWanted = Set(3, 4)), isAsked = true).get
    val (segment, digests) =
      (copy.snapshot.table.segments.get(0), copy.snapshot.chunks.map(_.digest).toSet)
    val remade = new ConcurrentLinkedQueue[Array[Byte]]
    Using.resource(new Workers(1))(copy.recipes.head.cut(segment, digests, _)(remade.add))
    assertEquals(digests, remade.asScala.map(carpool.link.Digest.of).toSet)
  }

  /** Checks the rows, and gives the files that had to be copied. */
  private def fill(scan: Lake): Seq[Int] = {
    filled.clear()
    assertEquals(rowsIn(scan.chosen), copyOf(scan, isAsked = true).toSeq.flatMap(rowsOf))
    filled.asScala.toSeq
  }

  private def copyOf(scan: Lake, isAsked: Boolean) = store.copiesOf(Seq(scan), isAsked).head

  private def rowsOf(copy: CopyStore.Copy) = StoredColumn.first(nodes.pool, copy.snapshot)

  private def cached =
    nodes.pool.catalog.tables.asScala.toSeq.filter(_.name.startsWith(Names.LAKE_CACHE_PREFIX))

  private def storedRows = cached.flatMap(_.chunks.asScala).map(_.rows).sum.toInt

  /** Every tenth file has none. */
  private def rowsIn(files: Seq[Int]): Seq[Int] =
    files.filter(_ % 10 > 0).flatMap(file => (0 until 50).map(file * 100 + _))

  /** A partition has a hundred files. */
  private final class Lake(
      files: Seq[Int],
      table: String = "t",
      isWanted: Int => Boolean = _ => true,
      val isCurrent: Boolean = true,
      touched: Set[Int] = Set.empty,
      closed: Set[Int] = Set.empty,
      bytes: Long = 100,
      val conditions: Seq[Expression] = Nil
  ) extends LakeScan {
    val chosen: Seq[Int] = files.filter(isWanted)

    private def pieceOf(file: Int) =
      new Piece(s"${file / 100}", s"$file", Seq(new LakePath(s"/$file")), bytes)(() =>
        if (closed(file)) throw new UserError("permission denied") else s"${touched(file)}"
      )

    private val byKey = files.map(pieceOf).map(it => it.key -> it).toMap

    override val name: CopyName = CopyName(table, "n", "")
    override val wanted: IndexedSeq[Piece] = chosen.map(pieceOf).toIndexedSeq
    override protected def other(key: String): Option[Piece] = byKey.get(key)
    override def isGone(key: String): Boolean = !byKey.contains(key)
    override def prunedAtRunTimeBy: AttributeSet = AttributeSet.empty
    override def hadoopConf: Option[Configuration] = None
    override def inPlace(): LogicalPlan = throw new UnsupportedOperationException

    override def rowsOf(pieces: IndexedSeq[Piece]): SlicedRows = {
      val numbers = pieces.map(_.paths.head.getName.toInt)
      filled.addAll(numbers.asJava)
      new ReaderRows(
        loads.spark,
        StructType.fromDDL("n INT"),
        pieces.map(it => ReaderRows.File(it.paths.head, it.bytes, None)),
        place => rowsIn(Seq(numbers(place))).iterator.map(InternalRow(_))
      )
    }
  }
}
