package carpool.spark.reference

import java.nio.file.{Files, Path}
import java.util.zip.GZIPOutputStream

import scala.util.Using

import carpool.spark.common.Failures
import carpool.spark.hadoop.RecordLimit
import org.apache.spark.SparkException
import org.junit.jupiter.api.Assertions.{assertThrows, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class RecordedReferenceTest {
  @Test def itStopsAtAHugeLineAsTheLoaderDoes(@TempDir dir: Path): Unit = {
    val file = dir.resolve("a.txt.gz")
    Using.resource(new GZIPOutputStream(Files.newOutputStream(file))) { out =>
      val megabyte = Array.fill(1 << 20)('a'.toByte)
      for (_ <- 0L to (RecordLimit.MaxLineBytes >> 20) + 1) out.write(megabyte)
    }

    Using.resource(RecordedReferenceMain.newSession()) { session =>
      val failure = assertThrows(classOf[SparkException], () => session.read.text(s"$file").count())
      assertTrue(Failures.causes(failure).exists(_.isInstanceOf[RecordLimit.Exceeded]))
    }
  }
}
