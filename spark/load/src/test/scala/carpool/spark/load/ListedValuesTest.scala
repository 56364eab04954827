package carpool.spark.load

import java.nio.file.{Files, Path}

import scala.util.Using

import org.apache.spark.sql.streaming.Trigger
import org.assertj.core.api.Assertions.assertThatThrownBy
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

/** One listing decides which files are read, and values that differ in them differ in the table. */
class ListedValuesTest extends SourceChanges {
  @Test def escapesInFoldersAreUtf8(): Unit = {
    val values = Seq("100%", "Malm%C3%B6", "S%C3%A3o%20Paulo", "a%25C3%25B6%2Fb", "%F0%9F%9A%9A")
    for ((value, id) <- values.zipWithIndex) write(s"logs/k%C3%B6p=$value/a.csv", id)
    assertEquals(Seq("0|100%", "1|Malmö", "2|São Paulo", "3|a%C3%B6/b", "4|🚚"), lines("logs"))
    append("logs")
    commands.drop("t", "k%C3%B6p=Malm%C3%B6")
    commands.drop("t", "köp=São Paulo")
    sync("logs")
    assertIds(0, 3, 4)
    write("logs/k%C3%B6p=20%deal/a.csv", 5)
    assertRefused(append("logs"), "20%deal", "%25")
  }

  @Test def filesOfSeveralFormatsAreRefused(): Unit = {
    write("export/orders.csv", 1)
    append("export")
    text("export/README.txt", "Export of orders")
    assertRefused(commands.load("t", s"$dir/export"), "README.txt", "orders.csv", "pathGlobFilter")
    commands.load("t", s"$dir/export", "--option", "pathGlobFilter=*.csv")
    assertIds(1)
    move("export/orders.csv", "export/part-00000")
    assertRefused(commands.load("t", s"$dir/export"), "README.txt", "part-00000", "--format")
    for (name <- Seq("app.log", "app.log.1", "app.log.2026.03.01")) text(s"logs/$name", "line")
    assertEquals(Seq.fill(3)("line"), lines("logs"))
  }

  @Test def hiddenFoldersAreNotReadThoughSparkListsThem(): Unit = {
    for (
      folder <- Seq("plain/monday", "keyed/day=1"); hidden <- Seq("", "/_metadata", "/_metadata2")
    )
      text(s"$folder$hidden/a.json", if (hidden.isEmpty) """{"id": 1}""" else """{"files": 1}""")
    text("keyed/_common_metadata/v=1/a.json", """{"files": 1}""")
    text("keyed/day=1/b.json._COPYING_", """{"id": 2}""")
    assertEquals(Seq("1"), lines("plain"))
    assertEquals(Seq("1|1"), lines("keyed"))
  }

  @Test def aStreamsFolderMustHaveExactlyTheFilesOfItsLog(): Unit = {
    val spark = commands.loads.spark
    text("input/a.json", """{"id": 1}""")
    val writer = spark.readStream.schema("id INT").json(s"$dir/input").writeStream
    writer.trigger(Trigger.AvailableNow).option("checkpointLocation", s"$dir/state")
    writer.start(s"$dir/stream").awaitTermination()
    write("first.csv", 0)
    append("first.csv")
    copy("stream", "copy")
    append("copy")
    assertIds(0, 1)
    commands.loads.exported(dir.resolve("stream/batch.parquet"), "SELECT 2 id")
    for (command <- Seq(append(_: String), sync(_: String, "--delete")))
      assertRefused(command("stream"), "batch.parquet", "_spark_metadata")
    Files.move(dir.resolve("stream/_spark_metadata"), dir.resolve("log"))
    delete("copy")
    assertRefused(append("stream"), "from another folder")
    append("stream", "--confirm-new")
    assertIds(0, 1, 2)
  }

  @Test def aColumnThatSpellsOneNumberInTwoWaysNeedsAType(): Unit = {
    text("logs/a.csv", "id,firmware,price,kg", "1,1.1,1.10,5", "2,1.2,2.5,0.50")
    text("logs/b.csv", "id,firmware,price,kg", "3,1.10,1.10,5.0")
    assertThatThrownBy(() => lines("logs")).hasMessageContainingAll("firmware", "--schema")
    text("logs/c.csv", "id,firmware,price,kg", "4,01.5,1.10,5")
    assertEquals(
      Seq("1|1.1|1.1|5.0", "2|1.2|2.5|0.5", "3|1.10|1.1|5.0", "4|01.5|1.1|5.0"),
      lines("logs")
    )
  }

  @Test def aPointThatMayMarkThousandsNeedsAType(): Unit = {
    for (rows <- Seq(Seq("id;parcels", "1;950", "2;1.001"), Seq("parcels\tkg", "1.001\t1,5"))) {
      text("a.csv", rows: _*)
      assertThatThrownBy(() => lines("a.csv")).hasMessageContainingAll("'1.001'", "--schema")
    }
    text("a.csv", "id;kg", "1;0.951", "2;1.001")
    assertEquals(Seq("1|0.951", "2|1.001"), lines("a.csv"))
    for (separator <- Seq(",", "\t")) {
      text("a.csv", s"id${separator}kg", s"2${separator}1.001")
      assertEquals(Seq("2|1.001"), lines("a.csv"))
    }
  }

  @Test def oneShortPriceAmongManyIsComparedWithThemAll(): Unit = {
    text("logs/a.csv", "price" +: (1 to 60000).map(it => s"$it.50"): _*)
    text("logs/b.csv", "price", "70000.5")
    assertEquals("price DOUBLE", commands.loads(Origin(s"$dir/logs")).columns.toDDL)
    text("logs/b.csv", "price", "59999.5")
    assertThatThrownBy(() => lines("logs")).hasMessageContainingAll("59999.50", "--schema")
  }

  @Test def anAppendDoesNotSpellTheTablesNumbersInAnotherWay(): Unit = {
    text("logs/a.csv", "id,firmware,price", "1,1.1,1.10")
    append("logs")
    text("logs/b.csv", "id,firmware,price", "2,1.11,1.25", "3,2,2.50")
    append("logs")
    text("logs/c.csv", "id,firmware,price", "4,1.10,1.10")
    assertRefused(append("logs"), "firmware", "--schema")
    append("logs", "--schema", "id INT, firmware DOUBLE, price DOUBLE")
    assertIds(1, 2, 3, 4)
  }

  @Test def foldersWithTimesOfDayGiveText(): Unit = {
    write("logs/slot=10%3A30%3A00/a.csv", 1)
    assertEquals("id INT,slot STRING", commands.loads(Origin(s"$dir/logs")).columns.toDDL)
    assertEquals(Seq("1|10:30:00"), lines("logs"))
  }

  /** pandas wrote the file from a frame with the column v, whose index id is 101, 102 and 103. */
  @Test def anIndexThatPandasDidNotStoreIsNotLostUnasked(): Unit = {
    val file = Path.of(getClass.getResource("format/range-index.parquet").toURI)
    Files.copy(file, dir.resolve("a.parquet"))
    commands.load("t", s"$dir/a.parquet", "--schema", "v STRING")
    for (options <- Seq(Nil, Seq("--schema", "id BIGINT, v STRING")))
      assertRefused(commands.load("t", s"$dir/a.parquet", options: _*), "index id", "index=True")
  }

  @Test def aFileWhoseWriterIsInTheMiddleOfALineIsRefused(): Unit =
    Using.resource(Files.newOutputStream(dir.resolve("a.csv"))) { out =>
      out.write("id\n1\n".getBytes)
      sync("a.csv")
      out.write("23".getBytes)
      assertRefused(sync("a.csv"), "a.csv is still being written")
      out.write("45".getBytes)
      out.close()
      Using.resource(Files.newInputStream(dir.resolve("a.csv")))(_ => sync("a.csv"))
      assertIds(1, 2345)
    }

  @Test def linesDoNotKeepTheirCarriageReturnsUnasked(): Unit = {
    text("mixed.txt", "a\rb\r", "c")
    assertEquals(Seq("a\rb\r", "c"), lines("mixed.txt"))
    append("mixed.txt")
    for ((ending, typed) <- Seq("\r\n" -> "\\r\\n", "\r" -> "\\r")) {
      val file = commands.loads.write(dir.resolve("a.txt"), s"a${ending}b$ending".getBytes)
      assertRefused(append("a.txt"), s"lineSep=$$'$typed'")
      val origin = Origin(s"$file", options = Map("lineSep" -> ending))
      assertEquals(Seq("a", "b"), commands.loads(origin).lines)
    }
  }

  private def text(name: String, lines: String*): Unit =
    commands.loads.write(dir.resolve(name), lines.mkString("", "\n", "\n").getBytes)

  private def lines(name: String): Seq[String] = commands.loads(Origin(s"$dir/$name")).lines.sorted
}
