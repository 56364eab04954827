package carpool.node.program;

import carpool.link.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * Holds the slices of programs' messages. Small ones stay in the heap while there is room, and the
 * others go to files, which are verified as they are read. Thread-safe.
 */
final class SliceStore {
  private static final int MAX_BYTES_IN_HEAP = 256 << 10;

  interface Slice {
    byte[] read() throws IOException;

    /** Call it once. */
    void delete();
  }

  private final Path folder;
  private final Semaphore freeHeapBytes;

  SliceStore(Path folder, int heapBytes) {
    this.folder = folder;
    freeHeapBytes = new Semaphore(heapBytes);
  }

  Slice add(byte[] bytes) throws IOException {
    if (bytes.length <= MAX_BYTES_IN_HEAP && freeHeapBytes.tryAcquire(bytes.length)) {
      return new InHeap(bytes, freeHeapBytes);
    }
    Path file = Files.createTempFile(Files.createDirectories(folder), "message", "");
    Slice slice = new InFile(file, Digest.of(bytes));
    try {
      Files.write(file, bytes);
    } catch (IOException e) {
      slice.delete();
      throw e;
    }
    return slice;
  }

  private record InHeap(byte[] read, Semaphore freeHeapBytes) implements Slice {
    @Override
    public void delete() {
      freeHeapBytes.release(read.length);
    }
  }

  private record InFile(Path file, Digest digest) implements Slice {
    @Override
    public byte[] read() throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      if (!Digest.of(bytes).equals(digest)) {
        throw new IOException("a message was damaged on the node's disk: " + file);
      }
      return bytes;
    }

    @Override
    public void delete() {
      file.toFile().delete();
    }
  }
}
