package carpool.spark.program.protocol

import java.nio.file.{Files, Path}

import carpool.shuffle.health.StageFailure
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class NodeJarsTest {
  @Test def aTaskGetsOnlyTheProgramsJarsInTheProgramsOrder(@TempDir dir: Path): Unit = {
    val needed =
      NodeJars.ofThisNode(s"${jars(dir, "first", "b" -> "2")}:${jars(dir, "second", "a" -> "1")}")
    val found = needed.locate(jars(dir, "worker", "a" -> "1", "b" -> "2", "extra" -> "3"))
    assertEquals(Seq("worker/b.jar", "worker/a.jar").map(dir.resolve), found)
  }

  @Test def aMissingOrDifferentJarIsNamed(@TempDir dir: Path): Unit = {
    val own = jars(dir, "driver", "aws" -> "1.0")
    val needed = NodeJars.ofThisNode(own)
    def assertFails(words: String, classPath: String): Unit = {
      val message = assertThrows(classOf[StageFailure], () => needed.locate(classPath)).getMessage
      assertTrue(message.contains(words) && message.contains("aws.jar"), message)
    }
    assertFails("is missing", "")
    assertFails("is missing", s"$dir/no-such-folder/*")
    assertFails("differs", jars(dir, "worker", "aws" -> "1.1"))
    assertFails("differs", jars(dir, "driver", "aws" -> "1.0.1"))
  }

  @Test def aMistypedEntryIsRefused(@TempDir dir: Path): Unit =
    for (entry <- Seq("no-such.jar", "no-such-folder/*"))
      assertThrows(classOf[NodeFault], () => NodeJars.ofThisNode(s"$dir/$entry"))

  /** Gives the class path for the folder. */
  private def jars(dir: Path, name: String, contents: (String, String)*): String = {
    val folder = Files.createDirectories(dir.resolve(name))
    for ((jar, text) <- contents) Files.writeString(folder.resolve(s"$jar.jar"), text)
    s"$folder/*"
  }
}
