package carpool.spark.scratch

import java.io.{InputStream, OutputStream}

import org.apache.spark.SparkConf
import org.apache.spark.io.{CompressionCodec, ZStdCompressionCodec}

/**
 * The codec of all that Spark spills or broadcasts. Spark's zstd has no checksums, and its lz4 takes
 * a file that was cut between two blocks for a whole one.
 */
final class CheckedCodec(conf: SparkConf) extends CompressionCodec {
  private val zstd = new ZStdCompressionCodec(conf)

  override def compressedOutputStream(out: OutputStream): OutputStream =
    zstd.compressedOutputStream(new CheckedOutput(out))

  override def compressedInputStream(in: InputStream): InputStream =
    zstd.compressedInputStream(new CheckedInput(in))
}
