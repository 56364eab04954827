package carpool.spark.plan

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.metadata.catalog.ColumnBytes
import carpool.metadata.common.Json
import carpool.spark.driver.InProcessPool
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class MeasuredWidthsTest {
  @Test def aWidthIsKeptToWithinAFewPercent(): Unit = {
    val widths = Array(0.001, 0.3, 1, 7.7, 5000)
    val stored = Json.fromBytes(Json.toBytes(ColumnBytes.of(widths)), classOf[ColumnBytes])
    widths.lazyZip(stored.widths).foreach((exact, kept) => assertEquals(exact, kept, exact / 20))
    assertEquals(0, ColumnBytes.of(Array(0)).widths.head, 1e-4)
  }

  /** By their types, the two queries are the same. */
  @Test def onlyTheWindowThatLeavesTheWideColumnBehindGetsAReply(@TempDir dir: Path): Unit =
    Using.resource(new InProcessPool(dir)) { pool =>
      val random = new Random(1)
      val lines = "id,kind,note" +: (1 to 4000).map { id =>
        s"$id,k${random.nextInt(4)},n${random.alphanumeric.take(60).mkString}"
      }
      pool.load("notes", Files.write(dir.resolve("notes.csv"), lines.asJava))
      def by(key: String) = key -> (s"SET ${JobSettings.RepliesKey} = 1; " +
        s"SELECT *, count(*) OVER (PARTITION BY $key) AS n FROM notes")

      val replies = pool.withDriver() { driver =>
        driver.serve()
        pool.submit(by("kind"), by("note"))
        Seq("kind", "note").map(pool.awaitEnd(_).output.choices.ofKind("replies").size)
      }

      assertEquals(Seq(1, 0), replies)
    }
}
