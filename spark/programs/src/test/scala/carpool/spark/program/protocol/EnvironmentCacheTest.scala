package carpool.spark.program.protocol

import java.nio.file.{Files, Path}

import carpool.link.Digest
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class EnvironmentCacheTest {
  @Test def whatOneJobDoesToItsEnvironmentNeverReachesALaterOne(@TempDir dir: Path): Unit = {
    var unpackings = 0
    def environmentOf(job: String): Path = {
      val into = dir.resolve(job)
      new EnvironmentCache(dir.resolve("cache"), minFreeBytes = 0).provide(new Digest(1, 2), into) {
        unpackings += 1
        Files.writeString(Files.createDirectories(into.resolve("lib")).resolve("a.py"), "sound")
        Files.createSymbolicLink(into.resolve("lib64"), Path.of("lib"))
      }
      assertThat(into.resolve("lib64/a.py")).hasContent("sound")
      into
    }

    Files.delete(environmentOf("deletes").resolve("lib/a.py"))
    Files.writeString(environmentOf("overwrites").resolve("lib/a.py"), "wrong")
    assertThat(unpackings).isEqualTo(1)

    environmentOf("later")
    assertThat(unpackings).isEqualTo(2)
  }
}
