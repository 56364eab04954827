package carpool.spark.load

import java.io.OutputStream
import java.nio.file.{Files, Path}

import scala.util.Using

import com.github.luben.zstd.ZstdOutputStream
import org.apache.hadoop.fs.{Path => HadoopPath}
import org.apache.hadoop.io.compress.CompressionCodecFactory
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.io.TempDir

import carpool.metadata.common.UserError
import carpool.spark.hadoop.{LocalFiles, RecordLimit}
import carpool.spark.load.source.{SourceLinks, Survey, Workers}

/** Sources that someone has made to do harm: huge lines in small files, and links. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HostileSourceTest {
  private val Endings = Seq("gz", "gzip", "bz2", "deflate", "lz4", "snappy", "zst", "zstd")
  private val spark = LoadMain.localSpark(threads = 2)
  private val conf = spark.sparkContext.hadoopConfiguration
  private val workers = new Workers(2)

  @AfterAll def stop(): Unit = {
    workers.close()
    spark.stop()
  }

  @Test def everyCodecStillReadsOrdinaryLines(@TempDir dir: Path): Unit = for (ending <- Endings) {
    val file = compressed(dir.resolve(s"a.txt.$ending"))(_.write("one\ntwo\n".getBytes))
    Files.writeString(dir.resolve("_SUCCESS"), "done")
    assertEquals(2L, rowsOf(file, "text"), ending)
  }

  @Test def everyCodecStopsAtAHugeLine(@TempDir dir: Path): Unit = for (ending <- Endings) {
    val file = compressed(dir.resolve(s"a.$ending"))(beyondTheLimit(""))
    Files.writeString(dir.resolve("_SUCCESS"), "done")
    val formats = if (ending == "gz") Seq("text", "csv", "json") else Seq("text")
    for (format <- formats) {
      assertThat(assertThrows(classOf[UserError], () => rowsOf(file, format)).getMessage)
        .contains(s"a.$ending", "expands to a line of over")
    }
  }

  @Test def aFileOfManyRecordsMayBeLargerThanTheLimit(@TempDir dir: Path): Unit = {
    val file = compressed(dir.resolve("a.zst"))(beyondTheLimit("|"))
    assertThat(rowsOf(file, "text", "lineSep" -> "|")).isGreaterThan(64L)
  }

  @Test def aFolderWithHalfOfASaveIsRefused(@TempDir dir: Path): Unit = {
    val commit = Files.createDirectories(dir.resolve(".carpool-commit/killed"))
    Files.writeString(commit.resolve("plan.json"), """[[["old-1", "a"], ["old-2", "b"]], []]""")
    Seq(commit.resolve("old-1"), dir.resolve("b")).foreach(Files.writeString(_, "row"))
    assertThat(assertThrows(classOf[UserError], () => rowsOf(dir, "text")).getMessage)
      .contains("half done")
  }

  @Test def aLinkOutOfTheSourceIsRefused(@TempDir dir: Path): Unit = {
    val secret = Files.writeString(Files.createDirectory(dir.resolve("other")).resolve("s"), "s")
    def refusal(name: String, link: String, target: Path, suffix: String = "") = {
      val place = dir.resolve(name).resolve(link)
      Files.createDirectories(place.getParent)
      Files.createSymbolicLink(place, target)
      assertThrows(classOf[UserError], () => confined(s"$dir/$name$suffix")).getMessage
    }
    assertThat(refusal("file", "day=1/a.txt", secret)).contains("a.txt", "--follow-links")
    assertThat(refusal("folder", "day=1", secret.getParent)).contains("day=1", "--follow-links")
    assertThat(refusal("glob", "a.txt", secret, "/*.txt")).contains("--follow-links")
    assertThat(refusal("deep", "x", secret.getParent, "/*/s")).contains("--follow-links")
    assertThat(refusal("star", "*.txt", secret, "/*.txt")).contains("--follow-links")
    assertThat(refusal("stars", "*", secret.getParent, "/*/s")).contains("--follow-links")
    assertThat(refusal("loop", "x/up", dir.resolve("loop"))).contains("folder that it is in")
  }

  @Test def theSourceMayBeALinkAndHaveItsOwnButGainNoOthers(@TempDir dir: Path): Unit = {
    val source = Files.createDirectory(dir.resolve("source"))
    Files.createSymbolicLink(source.resolve("b"), Files.writeString(source.resolve("a"), "a"))
    val files = confined(s"${Files.createSymbolicLink(dir.resolve("latest"), source)}")
    files.open(new HadoopPath(s"$dir/latest/b")).close()
    Files.createSymbolicLink(source.resolve("late"), Files.writeString(dir.resolve("s"), "s"))
    assertThrows(classOf[UserError], () => files.open(new HadoopPath(s"$dir/latest/late")))
  }

  private def confined(source: String) = {
    val files = new LocalFiles
    files.initialize(java.net.URI.create("file:///"), conf)
    SourceLinks.confine(files, new HadoopPath(source))
    files
  }

  private def rowsOf(file: Path, format: String, options: (String, String)*) = {
    val origin = Origin(s"$file", Some(format), options = options.toMap)
    Survey.of(new SourceFinder(spark, origin).find(None), workers).rows
  }

  private def beyondTheLimit(separator: String)(out: OutputStream): Unit = {
    val megabyte = ("a" * (1 << 20) + separator).getBytes
    out.write("{\"a\": \"".getBytes)
    for (_ <- 0L to (RecordLimit.MaxLineBytes >> 20) + 1) out.write(megabyte)
  }

  private def compressed(file: Path)(write: OutputStream => Unit): Path = {
    val out = Files.newOutputStream(file)
    def codec = new CompressionCodecFactory(conf).getCodec(new HadoopPath(s"$file"))
    val isZstd = s"$file".matches(".*[.]zstd?")
    Using.resource[OutputStream, Unit](
      if (isZstd) new ZstdOutputStream(out) else codec.createOutputStream(out)
    )(write)
    file
  }
}
