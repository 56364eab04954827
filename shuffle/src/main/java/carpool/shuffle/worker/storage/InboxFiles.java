package carpool.shuffle.worker.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The bytes of an {@link Inbox}, striped over one file on each disk. An <i>address</i> has the
 * file's number in its high bits, and the offset in that file in the rest. No allocation spans two
 * files. Each file has its own log beside it, so a lost disk takes only its own bundles along.
 * Thread-safe.
 */
public final class InboxFiles implements Closeable {
  private static final String LOG = "verified";
  private static final int OFFSET_BITS = 48;

  /** Long enough that a spinning disk spends a tenth of its time seeking. */
  private static final long STRIPE_BYTES = 16 << 20;

  private static final class InboxFile {
    final Path path;
    final String name;
    volatile FileChannel channel;
    long end;

    InboxFile(Path path) throws IOException {
      this.path = path;
      name = path.getFileName().toString();
      channel = FileChannel.open(path, CREATE, WRITE);
      end = channel.size();
    }
  }

  private final StageFolder folder;
  private final List<InboxFile> files = new CopyOnWriteArrayList<>();
  private int current;
  private long stripeBytes;

  /**
   * @param found the stage's files from an earlier daemon
   */
  public InboxFiles(StageFolder folder, List<Path> found) throws IOException {
    this.folder = folder;
    for (Path file : found) {
      if (file.getFileName().toString().matches(Inbox.NAME + "(-[0-9a-f]{1,16})?")) {
        files.add(new InboxFile(file));
      }
    }
    if (files.isEmpty()) {
      files.add(new InboxFile(folder.place(folder.disks().choose(0), Inbox.NAME)));
    }
  }

  static long address(int file, long offset) {
    return (long) file << OFFSET_BITS | offsetOf(offset);
  }

  static int fileOf(long address) {
    return (int) (address >>> OFFSET_BITS);
  }

  private static long offsetOf(long address) {
    return address & (1L << OFFSET_BITS) - 1;
  }

  int count() {
    return files.size();
  }

  Path log(int file) {
    InboxFile data = files.get(file);
    return data.path.resolveSibling(data.name.replace(Inbox.NAME, LOG));
  }

  /** Turns a piece's address into the name of its file and the offset there. */
  Piece locate(Piece piece) {
    if (fileOf(piece.offset()) == 0 && files.get(0).name.equals(piece.file())) {
      return piece;
    }
    return piece.movedTo(files.get(fileOf(piece.offset())).name, offsetOf(piece.offset()));
  }

  /** Reads by address. */
  ByteSource source(FileReader reader) {
    return (address, target, from, count) ->
        reader.read(files.get(fileOf(address)).path, offsetOf(address), target, from, count);
  }

  synchronized long bytes() {
    return files.stream().mapToLong(file -> file.end).sum();
  }

  /** Returns the address of the new bytes. */
  synchronized long allocate(long length) {
    if (stripeBytes > 0 && stripeBytes + length > STRIPE_BYTES) {
      stripeBytes = 0;
      moveTo(folder.disks().choose(Math.max(length, STRIPE_BYTES)));
    }
    stripeBytes += length;
    InboxFile file = files.get(current);
    file.end += length;
    return address(current, file.end - length);
  }

  private void moveTo(Path disk) {
    for (int file = 0; file < files.size(); file++) {
      if (files.get(file).path.startsWith(disk)) {
        current = file;
        return;
      }
    }
    // The name is random, so that it differs from those on disks that are away.
    String name = Inbox.NAME + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    try {
      if (isOpen()) {
        files.add(new InboxFile(folder.place(disk, name)));
        current = files.size() - 1;
      }
    } catch (IOException e) {
      // This stripe stays on the current disk.
    }
  }

  void write(long address, byte[] bytes, int from, int count) throws IOException {
    FileChannel channel = files.get(fileOf(address)).channel;
    ByteBuffer buffer = ByteBuffer.wrap(bytes, from, count);
    while (buffer.hasRemaining()) {
      channel.write(buffer, offsetOf(address) + buffer.position() - from);
    }
  }

  /** Makes any file again that was deleted, and returns whether there was one. */
  synchronized boolean recreateDeleted() throws IOException {
    boolean wasDeleted = false;
    for (int number = 0; number < files.size() && isOpen(); number++) {
      InboxFile file = files.get(number);
      if (Files.notExists(file.path)) {
        FileChannel deleted = file.channel;
        Files.deleteIfExists(log(number));
        file.channel = FileChannel.open(file.path, CREATE, WRITE);
        deleted.close();
        wasDeleted = true;
      }
    }
    return wasDeleted;
  }

  private boolean isOpen() {
    return files.get(0).channel.isOpen();
  }

  @Override
  public synchronized void close() throws IOException {
    for (InboxFile file : files) {
      file.channel.close();
    }
  }
}
