package carpool.spark.hadoop

import java.io.{FilterInputStream, IOException, InputStream, PushbackInputStream}

import com.github.luben.zstd.ZstdInputStreamNoFinalizer
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorInputStream

/** The libraries' readers of formats that have frames, made to fail if a file ends within one. */
private object WholeFrames {
  def zstd(file: InputStream): InputStream = new ZstdInputStreamNoFinalizer(new LastByteAlone(file))

  def lz4(file: InputStream): InputStream =
    new ConfirmedEnd(new FramedLZ4CompressorInputStream(file, true), file)

  def snappy(file: InputStream): InputStream =
    new ConfirmedEnd(new FramedSnappyCompressorInputStream(file), file)

  /**
   * zstd-jni accepts a file's end if a frame ended anywhere in the bytes of its last read. So each
   * read keeps a byte back, and the last one has only the byte that must end a frame.
   */
  private final class LastByteAlone(file: InputStream) extends PushbackInputStream(file) {
    override def read(bytes: Array[Byte], offset: Int, length: Int): Int = {
      val count = super.read(bytes, offset, length)
      if (count <= 1) count
      else {
        unread(bytes(offset + count - 1).toInt)
        count - 1
      }
    }
  }

  /**
   * Commons Compress reports the end when a block gives no bytes, because it is empty or the file
   * stops after its header. Only the next read goes on to the following block, or fails.
   */
  private final class ConfirmedEnd(frames: InputStream, file: InputStream)
      extends FilterInputStream(frames) {
    override def read(): Int = confirmed(() => in.read())

    override def read(bytes: Array[Byte], offset: Int, length: Int): Int =
      confirmed(() => in.read(bytes, offset, length))

    private def confirmed(read: () => Int): Int = {
      val first = read()
      val result = if (first < 0) read() else first
      if (result < 0 && file.read() >= 0) throw new IOException("it has empty blocks in a row")
      result
    }
  }
}
