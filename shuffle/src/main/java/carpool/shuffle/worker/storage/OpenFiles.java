package carpool.shuffle.worker.storage;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads at any position of any file, keeping the last few open. Usable again after closing. */
public final class OpenFiles implements FileReader, Closeable {
  private static final int MAX_OPEN = 128;

  private final Map<Path, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);

  @Override
  public synchronized void read(Path file, long position, byte[] target, int offset, int length)
      throws IOException {
    FileChannel channel = channel(file);
    ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position() - offset) < 0) {
        throw new EOFException(file + " is too short");
      }
    }
  }

  private FileChannel channel(Path file) throws IOException {
    FileChannel channel = open.get(file);
    if (channel == null || !channel.isOpen()) {
      if (open.size() >= MAX_OPEN) {
        open.remove(open.keySet().iterator().next()).close();
      }
      channel = FileChannel.open(file);
      open.put(file, channel);
    }
    return channel;
  }

  @Override
  public synchronized void close() {
    for (FileChannel channel : open.values()) {
      try {
        channel.close();
      } catch (IOException e) {
        // Nothing was written, so nothing is lost.
      }
    }
    open.clear();
  }
}
