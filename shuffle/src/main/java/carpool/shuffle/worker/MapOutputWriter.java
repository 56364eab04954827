package carpool.shuffle.worker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import carpool.link.Digest;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.PieceSizes;
import carpool.shuffle.protocol.StoredUpdates;
import carpool.shuffle.worker.storage.AccumulatorUpdates;
import carpool.shuffle.worker.storage.MapOutput;
import carpool.shuffle.worker.storage.OpenFiles;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Takes blocks of rows for any partition in any order, and writes a map output of any size in
 * bounded memory. For one thread. Closing it removes whatever the daemon has not adopted.
 */
public final class MapOutputWriter implements Closeable {
  static final String SPILL_SUFFIX = ".spill";

  /** A call to the daemon would cost a small output too much. The disk's reserve covers those. */
  private static final int MAX_UNRESERVED_BYTES = 1 << 20;

  private static final int MIN_HELD_BYTES = 16 << 20;
  private static final int BUFFER_BYTES = 64 << 10;

  /** In memory until it is spilled. */
  private static final class Block {
    byte[] bytes;
    long spillOffset;
    long spillChecksum;
    int length;
  }

  private final long ticket;
  private final Path file;
  private final Path spill;
  private final List<List<Block>> blocks = new ArrayList<>();
  private final List<Block> held = new ArrayList<>();
  private final long maxHeldBytes;
  private final LongConsumer room;
  private boolean hasRoom;
  private long heldBytes;
  private long spilledBytes;
  private int input;
  private boolean isDetached;
  private byte[] memo = AccumulatorUpdates.NONE;

  /**
   * An output that is larger than {@code bufferBytes} is written twice, first to a spill file.
   *
   * @param room reserves so many more bytes or throws. With 0 it gives them all back.
   */
  MapOutputWriter(Path incoming, long ticket, int partitions, long bufferBytes, LongConsumer room) {
    this.room = room;
    this.maxHeldBytes = Math.max(MIN_HELD_BYTES, bufferBytes);
    this.ticket = ticket;
    this.file = incoming.resolve(Long.toHexString(ticket));
    this.spill = incoming.resolve(Long.toHexString(ticket) + SPILL_SUFFIX);
    for (int partition = 0; partition < partitions; partition++) {
      blocks.add(new ArrayList<>(1));
    }
  }

  /** Copies the bytes to the end of the partition's piece. */
  public void append(int partition, byte[] bytes, int offset, int length) throws IOException {
    Block block = new Block();
    block.bytes = Arrays.copyOfRange(bytes, offset, offset + length);
    block.length = length;
    blocks.get(partition).add(block);
    held.add(block);
    heldBytes += length;
    if (heldBytes > maxHeldBytes) {
      spill();
    }
  }

  /** Any driver that uses the output gets these bytes, as {@link MapReport#accumulatorUpdates}. */
  public void memo(byte[] bytes) {
    memo = bytes;
  }

  /**
   * The pieces end to end, for a {@link MapReport} to carry, or none if they take more than this. A
   * copy could not carry the memo.
   */
  public byte[] rowsUpTo(int maxBytes) {
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    if (spilledBytes == 0 && heldBytes <= maxBytes && memo.length == 0) {
      blocks.forEach(piece -> piece.forEach(block -> rows.writeBytes(block.bytes)));
    }
    return rows.toByteArray();
  }

  long ticket() {
    return ticket;
  }

  /** After {@link #finish}. */
  int input() {
    return input;
  }

  /** After {@link #finish}: frees the blocks, and has {@link #close} leave the file. */
  void detach() {
    blocks.clear();
    held.clear();
    isDetached = true;
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
    if (hasRoom) {
      hasRoom = false;
      try {
        room.accept(0);
      } catch (RuntimeException daemonIsGone) {
        // Its reservations went with it.
      }
    }
  }

  private void reserve(long bytes) {
    hasRoom = true; // Even if the answer is lost.
    room.accept(bytes);
  }

  private void spill() throws IOException {
    reserve(heldBytes);
    try (OutputStream out =
        new BufferedOutputStream(Files.newOutputStream(spill, CREATE, APPEND), BUFFER_BYTES)) {
      for (Block block : held) {
        out.write(block.bytes);
        block.spillChecksum = Digest.of(block.bytes).low();
        block.bytes = null;
        block.spillOffset = spilledBytes;
        spilledBytes += block.length;
      }
    }
    held.clear();
    heldBytes = 0;
  }

  MapReport finish(int input) throws IOException {
    this.input = input;
    long[] sizes = new long[blocks.size()];
    Digest[] digests = new Digest[blocks.size()];
    long expectedBytes =
        spilledBytes + heldBytes + memo.length + 2L * Digest.BYTES * (sizes.length + 1);
    if (spilledBytes + heldBytes > MAX_UNRESERVED_BYTES) {
      reserve(expectedBytes);
    }
    try (OpenFiles spilled = new OpenFiles();
        DataOutputStream out =
            new DataOutputStream(new AlignedOutput(Files.newOutputStream(file), expectedBytes))) {
      for (int partition = 0; partition < sizes.length; partition++) {
        if (blocks.get(partition).isEmpty()) {
          continue;
        }
        Digest.Hasher hasher = Digest.hasher();
        for (Block block : blocks.get(partition)) {
          byte[] bytes = block.bytes;
          if (bytes == null) {
            bytes = new byte[block.length];
            spilled.read(spill, block.spillOffset, bytes, 0, bytes.length);
            // Or the piece's digest would vouch for the damage, and no later check could find it.
            if (Digest.of(bytes).low() != block.spillChecksum) {
              throw new IOException("a temporary file was damaged on the disk: " + spill);
            }
          }
          hasher.put(bytes, 0, bytes.length);
          out.write(bytes);
          sizes[partition] += bytes.length;
        }
        digests[partition] = hasher.finish();
      }
      byte[] footer = MapOutput.footer(sizes, digests);
      out.write(StoredUpdates.encode(memo));
      out.write(footer);
      out.writeInt(footer.length);
      return new MapReport(input, Digest.of(footer), new PieceSizes(sizes), memo);
    } finally {
      Files.deleteIfExists(spill);
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(spill);
    if (!isDetached) {
      deleteFile();
    }
  }
}
