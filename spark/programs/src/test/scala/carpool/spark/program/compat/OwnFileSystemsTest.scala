package carpool.spark.program.compat

import java.lang.ref.Reference
import java.net.URI
import java.nio.file.{Files, Path}

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{LocalFileSystem, RawLocalFileSystem, Path => HadoopPath}
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class OwnFileSystemsTest {
  @Test def closingThemLateDeletesNothingThatALaterJobHasSaved(@TempDir folder: Path): Unit = {
    val program = new ProgramClassLoader(Nil, getClass.getClassLoader, Nil, folder)
    val settings = new Configuration
    settings.setClassLoader(program)
    var isClosed = false
    val raw = new RawLocalFileSystem {
      override def close(): Unit = { super.close(); isClosed = true }
    }
    val local = new LocalFileSystem(raw)
    local.initialize(URI.create("file:///"), settings)
    OwnFileSystems.noted(settings, local)
    val saved = for ((fs, name) <- Seq(local -> "local", raw -> "raw")) yield {
      val scratch = Files.createDirectory(folder.resolve(name))
      assertTrue(fs.deleteOnExit(new HadoopPath(scratch.toUri)))
      Files.writeString(scratch.resolve("part-0"), "rows")
    }

    program.fileSystems.close()
    Reference.reachabilityFence(local) // As Hadoop's cache would hold it.

    assertTrue(isClosed)
    assertEquals(saved, saved.filter(Files.exists(_)))
  }
}
