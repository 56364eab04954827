package carpool.spark.lake

import java.io.{EOFException, IOException}
import java.net.{SocketTimeoutException, URI}
import java.nio.file.{Files, Path}

import scala.util.control.ControlThrowable

import carpool.metadata.common.UserError
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog._
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.io.TempDir
import org.junit.jupiter.api.{BeforeEach, Test}

/** Each test takes some of Hive's steps by hand, and then ends the rename as a kill would. */
class RenamesTest {
  private var isDown = false
  private val catalog = new InMemoryCatalog {
    override def tableExists(database: String, table: String): Boolean =
      if (isDown) throw new IOException("no answer") else super.tableExists(database, table)
  }
  private var isService = false
  private def renames = new Renames(catalog, new Configuration, isService)
  private var lake: Path = _
  private object Killed extends ControlThrowable

  @BeforeEach def makeDatabase(@TempDir folder: Path): Unit = {
    lake = folder
    catalog.createDatabase(CatalogDatabase("dw", "", lake.toUri, Map.empty), false)
  }

  @Test def aTableGetsItsFolderBackWhenEitherNameIsUsed(): Unit = {
    create("ledger")
    fill("ledger")
    for (use <- Seq(() => settle("ledger"), () => renames.settleUnused("dw", "Archive"))) {
      killAfterTheMove()
      assertTrue(use())
      assertHasRows("ledger")
    }
  }

  @Test def aPausedRenameThatCommitsAfterItWasUndoneKeepsTheRows(): Unit = {
    create("ledger")
    fill("ledger")
    killAfterTheMove()
    settle("ledger")
    catalog.renameTable("dw", "ledger", "archive")
    move("archive", "ledger")

    settle("archive")
    assertHasRows("archive")
  }

  @Test def theNewNameIsFreeOnceTheRenameIsUndone(): Unit = {
    create("ledger")
    fill("ledger")
    killAfterTheMove()
    renames.settleUnused("dw", "archive")

    fill("archive") // CREATE TABLE AS SELECT writes its files first.
    renames.settleUnused("dw", "archive")
    create("archive")
    Seq("archive", "ledger").foreach { table => settle(table); assertHasRows(table) }
    assertEquals(2, lake.toFile.list.length)
  }

  @Test def filesInBothFoldersAreRefusedAndLeftAlone(): Unit = {
    create("ledger")
    fill("ledger")
    killAfterTheMove()
    fill("ledger")

    val message = assertThrows(classOf[UserError], () => settle("ledger")).getMessage
    assertTrue(message.contains(s"$lake/archive"), message)
    Seq("ledger", "archive").foreach(assertHasRows)
  }

  @Test def aRenameThatFailsOrSucceedsLeavesOnlyTheTable(): Unit = {
    create("ledger")
    fill("ledger")
    def failing(): Unit = { move("ledger", "archive"); throw new IOException }
    assertThrows(classOf[IOException], () => renames.ofTable("dw", "ledger", "archive")(failing()))
    assertEquals(Seq("ledger"), lake.toFile.list.toSeq)

    renames.ofTable("dw", "ledger", "archive")(catalog.renameTable("dw", "ledger", "archive"))
    assertEquals(Seq("archive"), lake.toFile.list.toSeq)
    assertFalse(settle("archive"))
  }

  @Test def aTableGetsItsFolderBackAfterAServiceHasDiedInItsRename(): Unit = {
    isService = true
    create("ledger")
    fill("ledger")
    def dying(): Unit = { move("ledger", "archive"); isDown = true; throw new EOFException }
    assertThrows(classOf[EOFException], () => renames.ofTable("dw", "ledger", "archive")(dying()))
    isDown = false

    assertTrue(settle("ledger"))
    assertHasRows("ledger")
  }

  @Test def aFolderIsNotMovedWhileAServiceMayStillBeRenamingIt(): Unit =
    for ((from, to, end) <- Seq(("a", "b", Killed), ("c", "d", new SocketTimeoutException))) {
      isService = true
      create(from)
      fill(from)
      def unanswered(): Unit = { move(from, to); throw end }
      assertThrows(end.getClass, () => renames.ofTable("dw", from, to)(unanswered()))

      val message = assertThrows(classOf[UserError], () => settle(from)).getMessage
      assertTrue(message.contains("may still be at work"), message)
      assertHasRows(to)

      move(to, from) // The catalog of this test moves the folder itself.
      catalog.renameTable("dw", from, to)
      assertTrue(settle(to))
      assertHasRows(to)
      assertFalse(settle(to))
    }

  @Test def aServiceRenamesATableWhoseFilesItsClientCannotReach(): Unit = {
    isService = true
    catalog.alterDatabase(CatalogDatabase("dw", "", new URI("unknown://lake/dw"), Map.empty))
    catalog.createTable(
      CatalogTable(
        TableIdentifier("ledger", Some("dw")),
        CatalogTableType.MANAGED,
        CatalogStorageFormat.empty.copy(locationUri = Some(new URI("unknown://lake/dw/ledger"))),
        new StructType
      ),
      false
    )
    assertEquals("renamed", renames.ofTable("dw", "ledger", "archive")("renamed"))
  }

  @Test def aPartitionsFolderFollowsItsNewNameFromWhereverItWasLeft(): Unit = {
    val steps = Seq("Day=1/Hour=1", "day=2/hour=2", "Day=2/hour=2", "Day=2/Hour=2")
    val cases = steps.map(Seq("Day", "Hour") -> _) :+ (Seq("day") -> "day=1")
    for (((columns, leftAt), number) <- (cases ++ cases).zipWithIndex) {
      isService = number >= cases.size
      val table = s"scans$number"
      def spec(value: Int) = columns.map(_ -> s"$value").toMap
      def folder(value: Int) = columns.map(it => s"$it=$value").mkString(s"$table/", "/", "")
      create(table, columns)
      register(table, spec(1), folder(1))
      fill(folder(1))
      killed(renames.ofPartition("dw", table, spec(1), spec(2)) {
        register(table, spec(2), folder(2).toLowerCase)
        move(folder(1), s"$table/$leftAt")
        throw Killed
      })

      assertTrue(settle(table))
      assertHasRows(folder(2))
      assertEquals(
        lake.resolve(folder(2)),
        Path.of(catalog.getPartition("dw", table, spec(2)).location)
      )
      assertFalse(settle(table))
    }
  }

  private def killAfterTheMove(): Unit =
    killed(renames.ofTable("dw", "ledger", "archive") { move("ledger", "archive"); throw Killed })

  private def killed(rename: => Unit): Unit = assertThrows(classOf[ControlThrowable], () => rename)

  private def settle(table: String) = renames.settle(catalog.getTable("dw", table))

  private def storageAt(folder: String) =
    CatalogStorageFormat.empty.copy(locationUri = Some(lake.resolve(folder).toUri))

  private def create(name: String, columns: Seq[String] = Nil): Unit = {
    val schema = ("id" +: columns).foldLeft(new StructType)(_.add(_, "string"))
    val table = CatalogTable(
      TableIdentifier(name, Some("dw")),
      CatalogTableType.MANAGED,
      storageAt(name),
      schema
    )
    catalog.createTable(table.copy(partitionColumnNames = columns), false)
  }

  /** Leaves the partition without a folder. */
  private def register(table: String, values: Map[String, String], folder: String): Unit = {
    catalog.createPartitions(
      "dw",
      table,
      Seq(CatalogTablePartition(values, storageAt(folder))),
      false
    )
    Files.delete(lake.resolve(folder))
  }

  private def fill(folder: String): Unit =
    Files.writeString(Files.createDirectories(lake.resolve(folder)).resolve("part-0"), "rows")

  private def move(from: String, to: String): Unit = {
    Files.createDirectories(lake.resolve(to).getParent)
    Files.move(lake.resolve(from), lake.resolve(to))
  }

  private def assertHasRows(folder: String): Unit =
    assertEquals("rows", Files.readString(lake.resolve(s"$folder/part-0")))
}
