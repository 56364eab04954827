package carpool.spark.load.format

import java.nio.file.Path
import java.sql.Timestamp

import scala.util.Using

import org.apache.hadoop.fs.{Path => HadoopPath}
import org.apache.hadoop.hive.ql.exec.vector.TimestampColumnVector
import org.apache.orc.{OrcFile, TypeDescription}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.io.TempDir

import carpool.metadata.common.UserError
import carpool.spark.load.{Loads, Origin}

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OrcLoadTest {
  private val loads = new Loads

  @AfterAll def stop(): Unit = loads.close()

  @Test def everyValueArrivesWithItsPartition(@TempDir dir: Path): Unit = {
    save(
      dir.resolve("day=1"),
      "1.25 kg, TIMESTAMP '2026-03-01 10:00:00.123456' at, TIMESTAMP_NTZ '1500-03-01 10:00:00' old, " +
        "array(named_struct('bay', 'nørth')) bays, CAST(NULL AS INT) n"
    )
    assertEquals(
      Seq("1.25|2026-03-01 10:00:00.123456|1500-03-01 10:00:00|[{nørth}]|null|1"),
      lines(dir)
    )
  }

  @Test def aFileWhoseValuesWouldChangeIsRefused(@TempDir dir: Path): Unit = {
    save(dir.resolve("a"), "1 n")
    save(dir.resolve("b"), "5000000000 n")
    assertThat(refusal(lines(dir))).contains("/b/", "n as BIGINT")
    assertEquals(Seq("1", "5000000000"), lines(dir, Some("n BIGINT")))
    assertEquals(Seq("1.0", "5000000000.0"), lines(dir, Some("n DECIMAL(30,1)")))
  }

  @Test def aFileWithOtherColumnsIsRefusedUnlessTheyAreMerged(@TempDir dir: Path): Unit = {
    save(dir.resolve("a"), "1 n")
    save(dir.resolve("b"), "'x' s, 2 N")
    assertThat(refusal(lines(dir))).contains("the column s", "mergeSchema")
    val merged = Origin(s"$dir", options = Map("mergeSchema" -> "true"))
    assertEquals(Seq("1|null", "2|x"), loads(merged).lines)
  }

  @Test def columnsWithoutNamesAreReadByPosition(@TempDir dir: Path): Unit = {
    save(dir, "1 _col0, 'x' _col1")
    assertEquals(Seq("1|x"), lines(dir, Some("n INT, s STRING")))
    assertThat(refusal(lines(dir, Some("s STRING, n INT")))).contains("s as INT")
    assertThat(refusal(lines(dir, Some("s STRING")))).contains("2 columns without names")
  }

  @Test def nanosecondsAreCutOnlyWithASchema(@TempDir dir: Path): Unit = {
    val schema = TypeDescription.fromString("struct<at:timestamp>")
    val settings = OrcFile.writerOptions(loads.spark.sessionState.newHadoopConf()).setSchema(schema)
    Using.resource(OrcFile.createWriter(new HadoopPath(s"$dir/a.orc"), settings)) { writer =>
      val batch = schema.createRowBatch()
      val time = Timestamp.valueOf("2026-03-01 10:00:00.123456789")
      batch.cols(0).asInstanceOf[TimestampColumnVector].set(0, time)
      batch.size = 1
      writer.addRowBatch(batch)
    }
    assertThat(refusal(lines(dir))).contains("finer than a microsecond in at")
    assertThat(lines(dir, Some("at TIMESTAMP")).head).endsWith(":00.123456")
  }

  @Test def earlyDatesAreRefusedUnlessTheirCalendarIsKnown(@TempDir dir: Path): Unit = {
    for (name <- Seq("date-0001", "times-1500"); schema <- Seq(None, Some("v DATE")))
      assertThat(refusal(lines(fromArrow(name), schema))).contains("before 1582-10-15 in v")
    assertEquals(Seq("1582-10-15"), lines(fromArrow("date-1582")))
    save(dir, "DATE '0001-01-01' v")
    assertEquals(Seq("0001-01-01"), lines(dir))
  }

  @Test def timesThatSparkCannotReadAreRefusedWithTheCause(): Unit = {
    assertThat(refusal(lines(fromArrow("time-zoned")))).contains("times with a zone in v")
    assertThat(refusal(lines(fromArrow("time-1969")))).contains("times before 1970")
  }

  /** These files are from pyarrow.orc.write_table, and each has one row. */
  private def fromArrow(name: String) = Path.of(getClass.getResource(s"$name.orc").toURI)

  private def save(folder: Path, columns: String): Unit =
    loads.spark.sql(s"SELECT $columns").write.mode("append").orc(folder.toString)

  private def lines(dir: Path, schema: Option[String] = None): Seq[String] =
    loads(Origin(s"$dir", schema = schema)).lines

  private def refusal(load: => Any): String =
    assertThrows(classOf[UserError], () => load).getMessage
}
