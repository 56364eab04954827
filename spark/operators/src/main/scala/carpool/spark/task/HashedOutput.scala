package carpool.spark.task

import java.io.OutputStream

import carpool.link.Digest

/**
 * Hashes what is written to a file, so that the file need not be read for that.
 *
 * @param file must not be buffered
 * @param onGrowth is called whenever the file has grown by so much as the page cache surely holds
 */
private final class HashedOutput(file: OutputStream, onGrowth: () => Unit) extends OutputStream {
  private val hasher = Digest.hasher()
  private var unreportedBytes = 0L

  def digest: Digest = hasher.finish()

  override def write(value: Int): Unit = write(Array(value.toByte), 0, 1)

  override def write(bytes: Array[Byte], offset: Int, length: Int): Unit = {
    file.write(bytes, offset, length)
    hasher.put(bytes, offset, length)
    unreportedBytes += length
    if (unreportedBytes >= HashedOutput.GrowthBytes) {
      unreportedBytes = 0
      onGrowth()
    }
  }

  override def close(): Unit = file.close()
}

private object HashedOutput {
  private val GrowthBytes = 8L << 20
}
