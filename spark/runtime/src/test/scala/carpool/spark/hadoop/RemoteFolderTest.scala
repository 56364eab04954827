package carpool.spark.hadoop

import java.io.ByteArrayInputStream
import java.nio.file.{Files, Path}
import java.nio.file.attribute.PosixFilePermissions

import scala.concurrent.duration.Duration
import scala.util.Using

import carpool.metadata.common.UserError
import carpool.node.client.OutputList
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => HadoopPath}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertThrows, assertTrue}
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

  @Test def aPrivateFolderStaysPrivate(@TempDir dir: Path): Unit = {
    val ownerOnly = PosixFilePermissions.fromString("rwx------")
    val out = Files.setPosixFilePermissions(Files.createDirectory(dir.resolve("out")), ownerOnly)
    get(out, Parts)
    assertEquals(ownerOnly, Files.getPosixFilePermissions(out))
  }

  @Test def onS3TheMarkerStandsOnlyBesideAWholeOutput(@TempDir dir: Path): Unit =
    Using.resource(new FlakyBucket(dir)) { bucket =>
      val (before, after) = (Seq("part-00000", "part-00002"), Seq("part-00000", "part-00001"))
      val target = bucket.newTarget()
      def prepared(names: Seq[String], text: String) = {
        val folder = new RemoteFolder(target, names, bucket.conf, Duration.Zero)
        names.foreach(folder.write(_, new ByteArrayInputStream(text.getBytes)))
        folder
      }
      def parts = bucket.contents(target).filter(_._1.startsWith("part-"))
      def isMarked = bucket.fs.exists(new HadoopPath(target, OutputList.SUCCESS))
      val (oldParts, newParts) = (before.map(_ -> "old").toMap, after.map(_ -> "new").toMap)

      val trials = Iterator.from(0).takeWhile { changes =>
        // This one also has to cope with what the last trial left.
        prepared(before, "old").publish()
        assertEquals(oldParts, parts)
        val folder = prepared(after, "new")
        val wasCutOff = bucket.isCutOffAfter(changes)(folder.publish())
        assertTrue(!isMarked || Set(oldParts, newParts)(parts), s"after $changes changes: $parts")
        wasCutOff
      }
      assertTrue(trials.size > 10)
      assertEquals(newParts, parts)
      assertTrue(isMarked)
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
