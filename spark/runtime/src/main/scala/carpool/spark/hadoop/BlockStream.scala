package carpool.spark.hadoop

import java.io.{BufferedInputStream, DataInputStream, EOFException, IOException, InputStream}

import scala.util.Using

import net.jpountz.lz4.{LZ4Exception, LZ4Factory}
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorInputStream
import org.apache.hadoop.io.compress.CompressionCodec
import org.xerial.snappy.Snappy

/**
 * Reads Hadoop's format for LZ4 and Snappy. A block has its plain length, and then pieces that each
 * have their packed length. Hadoop's own stream takes a block that ends early for the file's end.
 *
 * @param unpack is given a piece, and the most that it may expand to
 */
private final class BlockStream(packed: InputStream, unpack: (Array[Byte], Int) => Array[Byte])
    extends InputStream {
  private val in = new DataInputStream(packed)
  private var piece = Array.emptyByteArray
  private var position = 0
  private var leftInBlock = 0

  override def read(): Int = {
    val one = new Array[Byte](1)
    if (read(one, 0, 1) < 0) -1 else one(0) & 0xff
  }

  override def read(bytes: Array[Byte], offset: Int, length: Int): Int =
    if (length == 0) 0
    else if (!fill()) -1
    else {
      val count = length.min(piece.length - position)
      System.arraycopy(piece, position, bytes, offset, count)
      position += count
      count
    }

  override def close(): Unit = in.close()

  private def fill(): Boolean =
    try {
      while (position == piece.length && (leftInBlock > 0 || hasMore))
        if (leftInBlock == 0) leftInBlock = length(Int.MaxValue)
        else {
          val packedPiece = new Array[Byte](length(BlockStream.MaxPieceBytes))
          in.readFully(packedPiece)
          piece = unpack(packedPiece, leftInBlock.min(BlockStream.MaxPieceBytes))
          position = 0
          leftInBlock -= piece.length
        }
      position < piece.length
    } catch { case _: EOFException => throw new EOFException("it ends in the middle of a block") }

  private def hasMore: Boolean = {
    in.mark(1)
    try in.read() >= 0
    finally in.reset()
  }

  private def length(max: Int): Int = {
    val value = in.readInt()
    if (value < 0 || value > max) throw BlockStream.damaged
    value
  }
}

/** The commands `lz4` and `snzip` write another format, in frames, under the same endings. */
private[spark] object BlockStream {

  /** Hadoop writes pieces of 256 KB, unless it is configured otherwise. */
  private val MaxPieceBytes = 64 << 20

  /** LZ4 cannot expand by more. */
  private val MaxLz4Ratio = 255L

  def lz4(file: InputStream): InputStream = {
    val in = new BufferedInputStream(file)
    if (startsWith(in, FramedLZ4CompressorInputStream.matches))
      WholeFrames.lz4(in)
    else
      new BlockStream(
        in,
        (piece, max) =>
          try {
            val room = (piece.length * MaxLz4Ratio).min(max.toLong).toInt
            LZ4Factory.safeInstance.safeDecompressor.decompress(piece, room)
          } catch { case _: LZ4Exception | _: IndexOutOfBoundsException => throw damaged }
      )
  }

  def snappy(file: InputStream): InputStream = {
    val in = new BufferedInputStream(file)
    if (startsWith(in, FramedSnappyCompressorInputStream.matches))
      WholeFrames.snappy(in)
    else
      new BlockStream(
        in,
        (piece, max) => {
          val length = Snappy.uncompressedLength(piece)
          if (length < 0 || length > max) throw damaged
          Snappy.uncompress(piece)
        }
      )
  }

  /** Whether a file of this codec has nothing that marks its end. Of these, only LZ4's frames have. */
  def lacksEndMark(codec: CompressionCodec, file: => InputStream): Boolean = codec match {
    case _: LimitedCodec.Snappy => true
    case _: LimitedCodec.Lz4 =>
      Using.resource(new BufferedInputStream(file))(
        !startsWith(_, FramedLZ4CompressorInputStream.matches)
      )
    case _ => false
  }

  private def startsWith(in: InputStream, isSignature: (Array[Byte], Int) => Boolean) = {
    in.mark(16)
    val start = in.readNBytes(16)
    in.reset()
    isSignature(start, start.length)
  }

  private def damaged = new IOException("it is damaged, or not compressed as its name says")
}
