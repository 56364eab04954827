package carpool.spark.hadoop

import java.io.{IOException, InputStream}

/**
 * Checks that no block of a bzip2 file is missing, without unpacking any. Hadoop looks for each
 * block's marker and skips all else, so it misses a block whose marker is damaged. The checksum at
 * a stream's end is made from those of all its blocks, which Hadoop checks one by one.
 */
private final class Bzip2Blocks(in: InputStream) {
  import Bzip2Blocks._

  private val buffer = new Array[Byte](1 << 16)
  private var position = 0
  private var limit = 0
  private var byte = 0
  private var bitsLeft = 0

  /** Reads to the end, and leaves the stream open. A file may be several streams in a row. */
  def requireWhole(): Unit = while (hasBytes) {
    if (bits(24) != Signature || !('1' to '9').contains(bits(8).toChar)) throw damaged
    var marker = bits(MarkerBits)
    var combined = 0
    while (marker == BlockMarker) {
      combined = Integer.rotateLeft(combined, 1) ^ bits(32).toInt
      marker = bits(MarkerBits)
      while (marker != BlockMarker && marker != EndMarker)
        marker = (marker << 1 | bit()) & MarkerMask
    }
    if (marker != EndMarker || bits(32).toInt != combined) throw damaged
    bitsLeft = 0
  }

  private def bits(count: Int): Long = (0 until count).foldLeft(0L)((all, _) => all << 1 | bit())

  private def bit(): Int = {
    if (bitsLeft == 0) {
      if (!hasBytes) throw new IOException("it ends in the middle of a bzip2 stream")
      byte = buffer(position)
      position += 1
      bitsLeft = 8
    }
    bitsLeft -= 1
    byte >> bitsLeft & 1
  }

  private def hasBytes: Boolean = {
    if (position == limit) {
      position = 0
      limit = in.readNBytes(buffer, 0, buffer.length)
    }
    limit > 0
  }
}

private object Bzip2Blocks {

  /** The letters `BZh`. */
  private final val Signature = 0x425a68L
  private final val MarkerBits = 48
  private final val MarkerMask = (1L << MarkerBits) - 1
  private final val BlockMarker = 0x314159265359L
  private final val EndMarker = 0x177245385090L

  private def damaged = new IOException("it is damaged, or not compressed with bzip2")
}
