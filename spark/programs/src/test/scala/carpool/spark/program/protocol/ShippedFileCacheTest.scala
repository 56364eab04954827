package carpool.spark.program.protocol

import java.io.ByteArrayInputStream
import java.nio.file.{Files, Path}
import java.util.concurrent.atomic.AtomicInteger

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import org.junit.jupiter.api.Assertions.{assertArrayEquals, assertEquals}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class ShippedFileCacheTest {
  private val FileBytes = 5 << 20
  private val fetches = new AtomicInteger

  /** Reads a file that is filled with that byte, through a cache that has room for two. */
  private def read(folder: Path, filling: Int): Digest = {
    val bytes = Array.fill(FileBytes)(filling.toByte)
    val file = new StoredFile("lib.jar", Digest.of(bytes), FileBytes, 0, java.util.List.of())
    val source = new ShippedFileCache(folder, 2L * FileBytes)
      .source(file, () => { fetches.incrementAndGet(); new ByteArrayInputStream(bytes) })
    assertArrayEquals(bytes, source.open().readAllBytes())
    file.digest
  }

  @Test def readersThatStartTogetherFetchAFileOnce(@TempDir folder: Path): Unit = {
    java.util.stream.IntStream.range(0, 8).parallel.forEach(_ => read(folder, 1))
    assertEquals(1, fetches.get)
  }

  @Test def theProcessesOfOneNodeShareAFolder(@TempDir node: Path): Unit = {
    val temps = Seq("executor", "programs/7", "driver/application1").map("scratch/" + _)
    def folders = temps.map(it => ShippedFileCache.folderFor(node.resolve(it))).distinct
    assertEquals(3, folders.size)
    Files.createDirectory(node.resolve("blobs"))
    assertEquals(Seq(node.resolve("scratch/shipped-files")), folders)
  }

  @Test def aDamagedCopyIsReplaced(@TempDir folder: Path): Unit = {
    Files.write(folder.resolve(read(folder, 1).hex), new Array[Byte](FileBytes))
    Seq(1, 1).foreach(read(folder, _))
    assertEquals(2, fetches.get)
  }

  @Test def theFileThatWasUsedLongestAgoMakesRoom(@TempDir folder: Path): Unit = {
    Seq(1, 2, 1, 3, 1).foreach(read(folder, _))
    assertEquals(3, fetches.get)
    read(folder, 2)
    assertEquals(4, fetches.get)
  }

  @Test def aFolderThatCannotBeMadeCostsOnlyFetches(@TempDir folder: Path): Unit = {
    Seq(1, 1).foreach(read(Files.writeString(folder.resolve("file"), ""), _))
    assertEquals(2, fetches.get)
  }
}
