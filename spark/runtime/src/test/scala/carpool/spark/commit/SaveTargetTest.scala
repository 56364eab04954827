package carpool.spark.commit

import java.nio.file.{Files, Path => LocalPath}

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileSystem, Path}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class SaveTargetTest {
  private val fs = FileSystem.getLocal(new Configuration)

  @Test def aFolderSurvivesOnlyIfItReallyLiesInADeclaredOne(@TempDir dir: LocalPath): Unit = {
    val (lake, disk) = (dir.resolve("lake"), dir.resolve("lake-of-one-disk"))
    Seq(lake, disk).foreach(Files.createDirectory(_))
    Files.createSymbolicLink(lake.resolve("out"), disk)
    Files.createSymbolicLink(disk.resolve("in"), lake)
    val paths = Seq("lake/a/b", "lake-of-one-disk/a", "lake/out/a", "lake-of-one-disk/in/a", "a")

    val surviving = paths.filter { path =>
      new SaveTarget(fs, new Path(s"file:$dir/$path"), Seq(lake)).survivesANode(".staging-")
    }

    assertEquals(Seq("lake/a/b", "lake-of-one-disk/in/a"), surviving)
  }

  @Test def nothingIsAssumedOfAnUnknownFileSystem(): Unit = {
    val target = new SaveTarget(fs, new Path("memory://cache/out"), Nil)

    assertFalse(target.isReachedByTasks)
    assertFalse(target.survivesANode(".staging-"))
  }
}
