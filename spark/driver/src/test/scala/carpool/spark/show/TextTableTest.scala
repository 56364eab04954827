package carpool.spark.show

import java.io.ByteArrayOutputStream
import java.nio.file.{Files, Path}

import scala.util.Using

import carpool.spark.columnar.RandomRows
import carpool.spark.output.ParquetPart
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class TextTableTest {
  private val Zone = "Europe/Oslo"
  private val Awkward =
    """select '日本\n語' `a\tb`, repeat('x', 101) long, repeat('y', 100) fits, date'1500-01-01' old,
      |  parse_json('{"a": [1]}') doc, cast(null as string) nothing, x'00ff' bytes""".stripMargin

  @Test def anOutputLooksAsInSparksShow(@TempDir dir: Path): Unit = Using.resource(
    SparkSession
      .builder()
      .master("local[1]")
      .config("spark.ui.enabled", "false")
      .config("spark.driver.host", "127.0.0.1")
      .config("spark.sql.session.timeZone", Zone)
      .getOrCreate()
  ) { spark =>
    val awkward = spark.sql(Awkward)
    // A random array is no valid point.
    val random = StructType(RandomRows.Writable.filter(_.name != "point"))
    val outputs = Seq(
      random -> RandomRows(random, 40, 1),
      RandomRows.Flat -> Nil,
      awkward.schema -> awkward.queryExecution.executedPlan.executeCollect().toSeq
    )
    for ((schema, rows) <- outputs; shown <- Seq(1, 39, 40)) {
      val file = Files.createTempFile(dir, "part-", ".parquet")
      ParquetPart.write(rows.iterator, schema, Files.newOutputStream(file))
      val sparks = new ByteArrayOutputStream
      Console.withOut(sparks) {
        spark.read.parquet(file.toString).show(shown, TextTable.WidestCellChars)
      }
      val head = new ParquetHead(file)
      val ours = TextTable.of(head.schema, head.take(shown + 1), shown, Zone)
      assertEquals(sparks.toString.trim, ours)
    }
  }
}
