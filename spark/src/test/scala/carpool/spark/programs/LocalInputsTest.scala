package carpool.spark.programs

import java.io.FileNotFoundException
import java.nio.file.{Files, Path}

import scala.util.Using

import carpool.spark.plan.LocalSpark
import org.apache.spark.carpool.LocalInputs
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class LocalInputsTest {
  @Test def aNodeMayMissSomeOfAStagesFilesButNotAll(@TempDir dir: Path): Unit =
    Using.resource(new LocalSpark("spark.sql.sources.useV1SourceList" -> "text")) { local =>
      import local.session.{read, sparkContext}
      val files = Seq("a", "b", "c").map(name => Files.writeString(dir.resolve(name), "1\n"))
      val rdds = Seq(
        read.text(s"$dir").queryExecution.toRdd,
        read.schema("n INT").csv(s"$dir").queryExecution.toRdd,
        sparkContext.textFile(s"$dir"),
        sparkContext.binaryFiles(s"$dir"),
        sparkContext.binaryRecords(s"$dir", 2)
      )
      rdds.foreach(_.partitions)

      Files.delete(files(0))
      val inputs = rdds.map(rdd => LocalInputs.of(Seq(rdd)))
      inputs.foreach(it => assertEquals(List(files.tail.map(_.toString)), it.samples))
      Files.delete(files(1))
      inputs.foreach(_.requireReachable())
      Files.delete(files(2))
      inputs.foreach(it =>
        assertThrows(classOf[FileNotFoundException], () => it.requireReachable())
      )
      assertEquals(LocalInputs.NoFiles, LocalInputs.of(rdds))
    }
}
