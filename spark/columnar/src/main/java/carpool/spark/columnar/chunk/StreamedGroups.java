package carpool.spark.columnar.chunk;

import carpool.link.MalformedException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;

/** Reads whole groups from a stream that somebody else verifies. */
final class StreamedGroups implements GroupSource {
  private final DataInputStream in;

  /** The stream must be at the start of a group. */
  StreamedGroups(InputStream in) {
    this.in = new DataInputStream(in);
  }

  @Override
  public byte[][] next() throws IOException {
    int tag = in.read();
    if (tag == ChunkFormat.FOOTER) {
      return null;
    }
    require(tag == ChunkFormat.GROUP);
    int width = in.readInt();
    require(width > 0);
    IntBuffer lengths = ByteBuffer.wrap(read((long) width * Integer.BYTES)).asIntBuffer();
    byte[][] ranges = new byte[width][];
    for (int i = 0; i < width; i++) {
      ranges[i] = read(lengths.get());
    }
    return ranges;
  }

  /** It allocates only as bytes really arrive. */
  private byte[] read(long length) throws IOException {
    require(length >= 0 && length <= Integer.MAX_VALUE);
    byte[] bytes = in.readNBytes((int) length);
    require(bytes.length == length);
    return bytes;
  }

  private static void require(boolean condition) {
    if (!condition) {
      throw new MalformedException("damaged chunk: a group is cut short or out of place");
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
