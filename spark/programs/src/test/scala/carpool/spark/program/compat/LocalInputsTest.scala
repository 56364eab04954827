package carpool.spark.program.compat

import java.io.FileNotFoundException
import java.nio.file.{Files, Path}

import scala.util.Using

import carpool.spark.plan.LocalSpark
import org.apache.spark.carpool.LocalInputs
import org.apache.spark.rdd.RDD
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
      val inputs = rdds.map(inputsOf)
      for ((stage, _) <- inputs) assertEquals(List(files.tail.map(_.toString)), stage.samples)
      Files.delete(files(1))
      for ((stage, tasks) <- inputs) tasks.foreach(stage.requireReachable)
      Files.delete(files(2))
      for ((stage, tasks) <- inputs; own <- tasks)
        assertThrows(classOf[FileNotFoundException], () => stage.requireReachable(own))
      rdds.foreach(rdd => assertEquals(Nil, inputsOf(rdd)._1.samples))
    }

  @Test def filesMayBeDeletedOnceTheyAreHandledOrOld(@TempDir dir: Path): Unit =
    Using.resource(new LocalSpark()) { local =>
      import local.session.sparkContext
      val files = (10 until 70).map(n => Files.writeString(dir.resolve(s"$n"), "1"))
      val lines = sparkContext.textFile(files.mkString(","), 1)
      val (stage, tasks) = inputsOf(lines ++ sparkContext.parallelize(Seq("2"), 1))

      files.take(50).foreach(Files.delete)
      tasks.foreach(stage.requireReachable)

      val unsampled = files.lastIndexWhere(file => !stage.samples.head.contains(s"$file"))
      files.filter(_ != files(unsampled)).foreach(Files.deleteIfExists)
      stage.requireReachable(tasks.find(_ == List(List(s"${files(unsampled)}"))).get)
      stage.requireReachable(tasks.last) // It reads no file.
    }

  private def inputsOf(rdd: RDD[_]) =
    LocalInputs.of(Seq(rdd), rdd.partitions.indices.map(index => Seq(rdd -> index)))
}
