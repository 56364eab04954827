package carpool.spark.hadoop

import java.io.{BufferedInputStream, InputStream, OutputStream}

import com.github.luben.zstd.ZstdInputStreamNoFinalizer
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream
import org.apache.hadoop.conf.{Configurable, Configuration}
import org.apache.hadoop.fs.Seekable
import org.apache.hadoop.io.compress._

/**
 * One of Hadoop's codecs, whose reading is held to the [[RecordLimit]], and fails unless it unpacks
 * all of a file. It writes as Hadoop's does.
 */
abstract class LimitedCodec(stock: CompressionCodec with Configurable, ending: String)
    extends CompressionCodec
    with Configurable {

  protected final def limited(in: InputStream): SplitCompressionInputStream =
    new RecordLimit.Limited(in, getConf)

  /** A stream in place of Hadoop's, where that one skips what it cannot read. */
  protected def strict: Option[InputStream => InputStream] = None

  protected final def isStrict: Boolean = !getConf.getBoolean(LimitedCodec.SkipsDamageKey, false)

  override def createInputStream(in: InputStream): CompressionInputStream =
    limited(strict.filter(_ => isStrict).fold[InputStream](stock.createInputStream(in))(_(in)))

  override def createInputStream(in: InputStream, state: Decompressor): CompressionInputStream =
    if (strict.nonEmpty && isStrict) createInputStream(in)
    else limited(stock.createInputStream(in, state))

  override def createOutputStream(out: OutputStream): CompressionOutputStream =
    stock.createOutputStream(out)

  override def createOutputStream(out: OutputStream, state: Compressor): CompressionOutputStream =
    stock.createOutputStream(out, state)

  override def getDefaultExtension: String = ending
  override def getCompressorType: Class[_ <: Compressor] = stock.getCompressorType
  override def createCompressor(): Compressor = stock.createCompressor()
  override def getDecompressorType: Class[_ <: Decompressor] = stock.getDecompressorType
  override def createDecompressor(): Decompressor = stock.createDecompressor()
  override def getConf: Configuration = stock.getConf
  override def setConf(conf: Configuration): Unit = stock.setConf(conf)
}

/** Hadoop makes a codec from its class's name, and gives each class one ending. */
object LimitedCodec {

  /**
   * With this setting, files are read by Hadoop's own streams, which skip what is damaged. It is
   * off because rows would be lost without an error. Carpool turns it on for a plan that an earlier
   * release recorded, which must give the same bytes, and a user has no reason to. There is no gain
   * to measure. See journal/bugs/unreadable-compressed-files-load-as-no-rows.md.
   */
  val SkipsDamageKey = "carpool.codecs.skip-damage"

  final class Gz extends LimitedCodec(new GzipCodec, ".gz")
  final class Gzip extends LimitedCodec(new GzipCodec, ".gzip")
  final class Deflate extends LimitedCodec(new DefaultCodec, ".deflate")
  final class Zst extends Zstandard(".zst")
  final class Zstd extends Zstandard(".zstd")

  final class Lz4 extends LimitedCodec(new Lz4Codec, ".lz4") {
    override protected def strict: Option[InputStream => InputStream] = Some(BlockStream.lz4)
  }

  final class Snappy extends LimitedCodec(new SnappyCodec, ".snappy") {
    override protected def strict: Option[InputStream => InputStream] = Some(BlockStream.snappy)
  }

  final class Bz2 private (stock: BZip2Codec)
      extends LimitedCodec(stock, ".bz2")
      with SplittableCompressionCodec {
    def this() = this(new BZip2Codec)

    override protected def strict: Option[InputStream => InputStream] = Some { file =>
      val in = new BufferedInputStream(file)
      in.mark(1)
      val isEmpty = in.read() < 0
      in.reset()
      if (isEmpty) in else new BZip2CompressorInputStream(in, true)
    }

    override def createInputStream(
        in: InputStream,
        state: Decompressor,
        start: Long,
        end: Long,
        mode: SplittableCompressionCodec.READ_MODE
    ): SplitCompressionInputStream = {
      // No split can tell that a block is missing, so the first one checks the whole file.
      if (start == 0 && isStrict) {
        in.asInstanceOf[Seekable].seek(0)
        new Bzip2Blocks(in).requireWhole()
      }
      limited(stock.createInputStream(in, state, start, end, mode))
    }
  }

  /** Hadoop's needs a native library that Spark does not ship, so this reads with Spark's zstd. */
  abstract class Zstandard(ending: String) extends LimitedCodec(new ZStandardCodec, ending) {
    override def getDecompressorType: Class[_ <: Decompressor] = classOf[Decompressor]
    override def createDecompressor(): Decompressor = null

    override def createInputStream(in: InputStream): CompressionInputStream =
      limited(if (isStrict) WholeFrames.zstd(in) else new ZstdInputStreamNoFinalizer(in))

    override def createInputStream(in: InputStream, state: Decompressor): CompressionInputStream =
      createInputStream(in)
  }

  private[hadoop] val All: Seq[Class[_]] = Seq(
    classOf[Gz],
    classOf[Gzip],
    classOf[Deflate],
    classOf[Lz4],
    classOf[Snappy],
    classOf[Zst],
    classOf[Zstd],
    classOf[Bz2]
  )

  /** Hadoop's factory knows them too, but it fails if the site names a codec that is absent. */
  lazy val Endings: Seq[String] =
    All.map(_.asSubclass(classOf[LimitedCodec]).getConstructor().newInstance().getDefaultExtension)
}
