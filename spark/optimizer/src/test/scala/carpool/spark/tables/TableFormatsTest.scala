package carpool.spark.tables

import java.nio.file.{Files, Path}

import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class TableFormatsTest {
  private val Tables = Map(
    "Delta Lake" -> "_delta_log/0.json",
    "Iceberg" -> "metadata/00001-a.metadata.json",
    "Hudi" -> ".hoodie/hoodie.properties",
    "Paimon" -> "schema/schema-0"
  )

  @Test def aTableIsRefusedFromAboveAndFromInside(@TempDir root: Path): Unit =
    Tables.foreach { case (format, marker) =>
      val lake = root.resolve(format.replace(' ', '-'))
      touch(lake, s"t/$marker", "t/data/day=1/a.parquet")
      Seq("", "t", "t/data", "t/data/day=1/a.parquet").foreach { named =>
        assertTrue(refusalOf(lake.resolve(named)).exists(_.contains(format)), s"$format $named")
      }
    }

  @Test def aTransactionalHiveTableIsRefused(@TempDir root: Path): Unit = {
    touch(root, "day=1/delete_delta_0000002_0000002_0000/bucket_00000")
    assertTrue(refusalOf(root).exists(_.contains("Hive")))
  }

  @Test def aStreamsOutputIsTakenOnlyWhereSparkFollowsItsLog(@TempDir root: Path): Unit = {
    touch(root, "_spark_metadata/0", "day=1/a.parquet")
    assertEquals(None, refusalOf(root))
    assertTrue(refusalOf(root.resolve("day=1")).exists(_.contains("streaming")))
  }

  @Test def foldersThatOnlyHaveSuchNamesAreTaken(@TempDir root: Path): Unit = {
    touch(root, "metadata/notes.json", "schema/a.json", "base_20260301/a.json")
    assertEquals(None, refusalOf(root))
  }

  private def touch(root: Path, names: String*): Unit = names.map(root.resolve).foreach { file =>
    Files.createDirectories(file.getParent)
    Files.createFile(file)
  }

  private def refusalOf(path: Path): Option[String] = {
    val files = fs.FileSystem.getLocal(new Configuration)
    val named = files.getFileStatus(new fs.Path(s"$path"))
    Try(new TableFormats(files, isGlob = false).requirePlainFiles(Seq(named))).failed.toOption
      .map(_.getMessage)
  }
}
