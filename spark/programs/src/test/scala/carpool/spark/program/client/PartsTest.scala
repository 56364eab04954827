package carpool.spark.program.client

import java.lang.management.ManagementFactory
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import carpool.spark.output.ParquetPart
import org.apache.spark.sql.{Encoders, Row}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.classic.{Dataset, SparkSession}
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Delivers four parts with rows of 1 MB, as a program's process does. */
object LongRowsDelivery {
  private val Rows = 150

  def main(args: Array[String]): Unit = {
    val spark = SparkSession
      .builder()
      .master("local[4]")
      .config("spark.ui.enabled", "false")
      .config("spark.driver.host", "127.0.0.1")
      .getOrCreate()
    val (schema, part) = (StructType.fromDDL("document BINARY"), Path.of(args(0), "part"))
    val random = new Random(1)
    val rows =
      Iterator.fill(Rows)(InternalRow(random.alphanumeric.take(32).mkString.repeat(32000).getBytes))
    ParquetPart.write(rows, schema, Files.newOutputStream(part))
    val files = (1 to 4).map { n =>
      new StoredFile(s"$n.parquet", Digest.of(part), Files.size(part), Rows, java.util.List.of())
    }
    val columns = DataTypeUtils.toAttributes(schema)
    Using.resource(
      new Parts(spark, columns, schema, files, (_, to) => Files.copy(part, to): Unit)
    ) { parts =>
      val frame = new Dataset[Row](spark, parts.plan, Encoders.row(schema))
      frame.write.options(parts.writerOptions).parquet(s"${args(0)}/out")
      assertEquals(1, Using.resource(Tables.workersFor(Seq(parts.source(schema))))(_.threads))
    }
    assertEquals(4L * Rows, spark.read.schema(schema).parquet(s"${args(0)}/out").count())
    spark.stop()
  }
}

class PartsTest {
  @Test def longRowsAreDeliveredWithinAProgramsDefaultHeap(@TempDir dir: Path): Unit = {
    val opens = ManagementFactory.getRuntimeMXBean.getInputArguments.asScala
      .filter(_.startsWith("--add-opens"))
    val heap = Seq("-Xmx1g", "-XX:+UseParallelGC", "-XX:+ExitOnOutOfMemoryError")
    val command = Seq(ProcessHandle.current.info.command.get) ++ heap ++ opens ++
      Seq(
        "-cp",
        System.getProperty("java.class.path"),
        "carpool.spark.program.client.LongRowsDelivery",
        s"$dir"
      )
    val log = dir.resolve("log")
    val process =
      new ProcessBuilder(command.asJava)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile)
        .start()
    assertEquals(0, process.waitFor(), Files.readString(log))
  }
}
