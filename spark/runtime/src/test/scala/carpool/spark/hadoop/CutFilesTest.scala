package carpool.spark.hadoop

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, IOException, OutputStream}

import scala.util.{Random, Using}

import com.github.luben.zstd.ZstdOutputStream
import net.jpountz.lz4.LZ4FrameOutputStream
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.hadoop.io.compress.CompressionCodecFactory
import org.junit.jupiter.api.Assertions.{assertArrayEquals, assertEquals}
import org.junit.jupiter.api.Test
import org.xerial.snappy.SnappyFramedOutputStream

/** A compressed file that is cut at any byte is unreadable, unless the rest is a whole file. */
class CutFilesTest {
  private val conf = new Configuration(false)
  RecordLimit.install(conf)
  private val codecs = new CompressionCodecFactory(conf)

  /** Writers store the noise as it is, and compress the lines. */
  private val noise = new Random(1).nextBytes(60)
  private val lines = (1 to 20).map(n => s"parcel $n\n").mkString.getBytes
  private val texts = Seq(lines, noise, lines)

  @Test def hadoopsFormats(): Unit = for (ending <- Seq("gz", "deflate", "bz2", "lz4", "snappy"))
    isReadOnlyUpToAPart(ending, texts.map(packed(codecOf(ending).createOutputStream(_))))

  @Test def zstd(): Unit = isReadOnlyUpToAPart("zst", texts.map(packed(new ZstdOutputStream(_))))

  @Test def framedLz4(): Unit = isReadOnlyUpToAPart("lz4", texts.map(packed(lz4Frame)))

  /** Only a file's first part has the signature, which by itself is a whole file of no bytes. */
  @Test def framedSnappy(): Unit = {
    val signature = snappyFrames(Array.emptyByteArray)
    val parts = signature +: texts.map(snappyFrames(_).drop(signature.length))
    isReadOnlyUpToAPart("snappy", parts, Array.emptyByteArray +: texts)
  }

  @Test def anEmptyBlockIsNotTheEnd(): Unit = {
    val emptyBlock = Array(1, 4, 0, 0, 0xd8, 0xea, 0x82, 0xa2).map(_.toByte)
    val file = snappyFrames(lines) ++ emptyBlock ++ snappyFrames(noise)
    assertArrayEquals(lines ++ noise, unpacked("snappy", file).get)
  }

  @Test def zstdFramesMayEndAnywhereInTheReadersBuffer(): Unit = {
    val random = new Random(2)
    val many = Seq.fill(40)(random.nextBytes(random.nextInt(50000)))
    val file = many.flatMap(packed(new ZstdOutputStream(_))).toArray
    assertArrayEquals(many.flatten.toArray, unpacked("zst", file).get)
  }

  private def isReadOnlyUpToAPart(
      ending: String,
      parts: Seq[Array[Byte]],
      contents: Seq[Array[Byte]] = texts
  ): Unit = {
    val file = parts.flatten.toArray
    val whole = (1 to parts.size).map(n => parts.take(n).flatten.size -> contents.take(n).flatten)
    val read = (1 to file.length).flatMap(n => unpacked(ending, file.take(n)).map(n -> _.toSeq))
    assertEquals(whole.map(_._1), read.map(_._1), ending)
    assertEquals(whole, read, ending)
  }

  private def unpacked(ending: String, file: Array[Byte]): Option[Array[Byte]] =
    try {
      val in = codecOf(ending).createInputStream(new ByteArrayInputStream(file))
      Some(Using.resource(in)(_.readAllBytes()))
    } catch { case _: IOException => None }

  private def codecOf(ending: String) = codecs.getCodec(new Path(s"a.$ending"))

  private def lz4Frame(out: OutputStream) = new LZ4FrameOutputStream(out, BLOCKSIZE.SIZE_64KB)

  private def snappyFrames(text: Array[Byte]) = packed(new SnappyFramedOutputStream(_))(text)

  private def packed(writer: OutputStream => OutputStream)(text: Array[Byte]): Array[Byte] = {
    val out = new ByteArrayOutputStream
    Using.resource(writer(out))(_.write(text))
    out.toByteArray
  }
}
