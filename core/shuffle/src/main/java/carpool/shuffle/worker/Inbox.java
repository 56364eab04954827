package carpool.shuffle.worker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The bundles that a node has received for one stage, in one file, with a log of them so that they
 * outlive the daemon. Each is filed under the map output checksum that it implies, and is read only
 * if that is the accepted one. Neither file is synced: a reader checks every piece again, and a
 * damaged one is fetched anew. Thread-safe.
 */
final class Inbox implements Closeable {
  static final String NAME = "inbox";

  private static final int WRITE_BYTES = 256 << 10;

  /** These partitions of one map output are here. */
  record Received(int input, Digest checksum, List<Integer> partitions) {}

  /** The pieces of one output that are here, and their partitions, ascending. */
  private record Stored(Digest checksum, int[] partitions, Pieces pieces) {
    Optional<Piece> piece(int partition) {
      int index = Arrays.binarySearch(partitions, partition);
      return index < 0 ? Optional.empty() : Optional.of(pieces.get(index));
    }
  }

  private final Path file;
  private final Path log;
  private volatile FileChannel channel;

  /** By input, newest first. There is more than one only after damage, or if replicas differ. */
  private final Map<Integer, List<Stored>> stored = new LinkedHashMap<>();

  private long end;

  Inbox(Path folder) throws IOException {
    file = folder.resolve(NAME);
    log = folder.resolve("verified");
    channel = FileChannel.open(file, CREATE, WRITE);
    end = channel.size();
    if (Files.exists(log)) {
      replay(Files.readAllBytes(log));
    }
  }

  private void replay(byte[] bytes) throws IOException {
    int goodBytes = 0;
    try {
      for (WireReader in = new WireReader(bytes); in.remaining() > 0; goodBytes = in.position()) {
        byte[] entry = in.bytes();
        if (!Digest.of(entry).equals(in.digest())) {
          break;
        }
        WireReader fields = new WireReader(entry);
        remember(fields.ints(), fields.list(Piece::read));
      }
    } catch (MalformedException e) {
      // A crash tore the last entry. Its bundle will be pulled again.
    }
    try (FileChannel entries = FileChannel.open(log, WRITE)) {
      entries.truncate(goodBytes);
    }
  }

  /**
   * Bytes that went to a deleted file could never be read back, and their sources would be blamed.
   */
  synchronized void recreateIfDeleted() throws IOException {
    if (channel.isOpen() && Files.notExists(file)) {
      FileChannel deleted = channel;
      stored.clear();
      Files.deleteIfExists(log);
      channel = FileChannel.open(file, CREATE, WRITE);
      deleted.close();
    }
  }

  Path file() {
    return file;
  }

  synchronized long bytes() {
    return end;
  }

  Region allocate(long length) {
    return new Region(this, extend(length), length);
  }

  /** Returns where the new bytes start. */
  private synchronized long extend(long length) {
    end += length;
    return end - length;
  }

  /**
   * Writes bundles that lie in a buffer to the file, in one run, and returns them as they lie
   * there. The pieces go by partition and then by input, which is how reducers will read them.
   */
  List<Bundle> append(ByteSource buffer, List<Bundle> bundles) throws IOException {
    List<List<Piece>> moved =
        bundles.stream()
            .sorted(Comparator.comparingInt(Bundle::input))
            .<List<Piece>>map(bundle -> new ArrayList<>(bundle.pieces()))
            .toList();
    long bytes = moved.stream().flatMap(List::stream).mapToLong(Piece::length).sum();
    long position = extend(bytes);
    byte[] pending = new byte[(int) Math.min(bytes, WRITE_BYTES)];
    int pendingBytes = 0;
    for (int index = 0; !moved.isEmpty() && index < moved.get(0).size(); index++) {
      for (List<Piece> pieces : moved) {
        Piece piece = pieces.get(index);
        pieces.set(index, piece.movedTo(position + pendingBytes));
        for (long done = 0; done < piece.length(); ) {
          int count = (int) Math.min(pending.length - pendingBytes, piece.length() - done);
          buffer.read(piece.offset() + done, pending, pendingBytes, count);
          done += count;
          pendingBytes += count;
          if (pendingBytes == pending.length) {
            write(position, pending, 0, pendingBytes);
            position += pendingBytes;
            pendingBytes = 0;
          }
        }
      }
    }
    write(position, pending, 0, pendingBytes);
    return moved.stream().map(Bundle::new).toList();
  }

  void write(long position, byte[] bytes, int from, int count) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, from, count);
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position() - from);
    }
  }

  /** Records bundles that are whole. */
  synchronized void admit(List<Integer> partitions, List<Bundle> bundles) throws IOException {
    WireWriter entries = new WireWriter();
    for (Bundle bundle : bundles) {
      List<Piece> pieces = bundle.pieces();
      remember(partitions, pieces);
      byte[] entry =
          new WireWriter().ints(partitions).list(pieces, (out, p) -> p.write(out)).toBytes();
      entries.bytes(entry).digest(Digest.of(entry));
    }
    Files.write(log, entries.toBytes(), CREATE, APPEND);
  }

  private void remember(List<Integer> partitions, List<Piece> pieces) {
    int count = Math.min(partitions.size(), pieces.size());
    if (count > 0) {
      change(
          pieces.get(0),
          known ->
              IntStream.range(0, count).forEach(i -> known.put(partitions.get(i), pieces.get(i))));
    }
  }

  /** Edits, by partition, what is known of the output that the piece is of. */
  private void change(Piece piece, Consumer<Map<Integer, Piece>> edit) {
    List<Stored> versions = stored.computeIfAbsent(piece.input(), key -> new ArrayList<>(1));
    Map<Integer, Piece> known = new TreeMap<>();
    for (Stored before : List.copyOf(versions)) {
      if (before.checksum.equals(piece.checksum())) {
        versions.remove(before);
        for (int i = 0; i < before.partitions.length; i++) {
          known.put(before.partitions[i], before.pieces.get(i));
        }
      }
    }
    edit.accept(known);
    int[] partitions = known.keySet().stream().mapToInt(Integer::intValue).toArray();
    Pieces pieces = new Pieces(piece.input(), piece.checksum(), NAME, known.values());
    versions.add(0, new Stored(piece.checksum(), partitions, pieces));
  }

  synchronized Optional<Piece> piece(int input, Digest checksum, int partition) {
    for (Stored version : stored.getOrDefault(input, List.of())) {
      if (version.checksum.equals(checksum)) {
        return version.piece(partition);
      }
    }
    return Optional.empty();
  }

  /** The checksum of the latest output of this input of which all these partitions are here. */
  synchronized Optional<Digest> newest(int input, List<Integer> partitions) {
    return stored.getOrDefault(input, List.of()).stream()
        .filter(
            all -> partitions.stream().allMatch(p -> Arrays.binarySearch(all.partitions, p) >= 0))
        .map(Stored::checksum)
        .findFirst();
  }

  synchronized List<Piece> pieces() {
    return stored.values().stream()
        .flatMap(List::stream)
        .flatMap(all -> all.pieces.stream())
        .toList();
  }

  synchronized void forget(Piece piece) {
    change(piece, known -> known.values().remove(piece));
  }

  synchronized List<Received> received() {
    List<Received> received = new ArrayList<>();
    stored.forEach(
        (input, versions) -> {
          for (Stored version : versions) {
            List<Integer> partitions = Arrays.stream(version.partitions).boxed().toList();
            received.add(new Received(input, version.checksum, partitions));
          }
        });
    return received;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
