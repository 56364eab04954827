package carpool.spark.hadoop

import java.io.ByteArrayInputStream
import java.nio.file.{Files, Path}

import scala.util.Using

import carpool.node.OutputList
import carpool.pool.UserError
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => HadoopPath}
import org.junit.jupiter.api.Assertions.{assertFalse, assertThrows, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class RemoteFolderTest {
  private val Parts = Seq("invoices/part-00000.parquet", "rejects/part-00000.parquet")

  @Test def aFolderWithAnyFileOfTheUsersIsRefused(@TempDir dir: Path): Unit =
    for {
      (name, index) <- Seq("part-numbers.xlsx", "part-00000-1f.parquet", "rejects/why").zipWithIndex
      hasOutput <- Seq(false, true)
    } {
      val out = dir.resolve(s"$index-$hasOutput")
      if (hasOutput) get(out, Parts)
      Files.createDirectories(out.resolve(name).getParent)
      val own = Files.writeString(out.resolve(name), "mine")
      assertThrows(classOf[UserError], () => get(out, Parts))
      assertTrue(Files.exists(own))
    }

  @Test def whatAnRddSavedIsNotReplacedByParquetFiles(@TempDir dir: Path): Unit = {
    val lines = Files.writeString(dir.resolve("part-00000"), "the only copy")
    assertThrows(classOf[UserError], () => get(dir, Seq("part-00000.parquet")))
    assertTrue(Files.exists(lines))
  }

  @Test def withoutAListAPartThatAnotherToolMayHaveWrittenIsRefused(@TempDir dir: Path): Unit =
    for (ending <- Seq("", ".parquet")) {
      val out = Files.createDirectory(dir.resolve(s"out$ending"))
      val theirs = Files.writeString(out.resolve(s"part-00007$ending"), "the only copy")
      assertThrows(classOf[UserError], () => get(out, Seq(s"part-00000$ending")))
      assertTrue(Files.exists(theirs))
    }

  @Test def theFoldersOfAnEarlierOutputGoWithIt(@TempDir dir: Path): Unit = {
    get(dir.resolve("out"), Parts)
    get(dir.resolve("out"), Seq("part-00000.parquet"))
    assertFalse(Files.exists(dir.resolve("out/rejects")))
  }

  @Test def anOutputWithoutAListIsKnownByItsNames(@TempDir dir: Path): Unit = {
    val out = Files.createDirectory(dir.resolve("out"))
    Seq("_stdout", "_SUCCESS").foreach(name => Files.createFile(out.resolve(name)))
    Files.writeString(out.resolve("part-00007.parquet"), "rows" * 50000 + OutputList.PARQUET_WRITER)
    get(out, Seq("part-00000.parquet"))
    assertFalse(Files.exists(out.resolve("part-00007.parquet")))
  }

  private def get(out: Path, names: Seq[String]): Unit = {
    val conf = new Configuration
    conf.setBoolean("fs.file.impl.disable.cache", true)
    Using.resource(new RemoteFolder(new HadoopPath(s"file:$out"), names, conf)) { folder =>
      names.foreach(folder.write(_, new ByteArrayInputStream(Array[Byte](1))))
      folder.publish()
    }
  }
}
