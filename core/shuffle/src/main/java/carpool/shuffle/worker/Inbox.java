package carpool.shuffle.worker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.RecoveryListing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The bundles that a node has received for one stage, in one file, with a log of those that passed
 * verification so that they outlive the daemon. Neither is synced: a reader checks every piece
 * again, and a damaged one is pulled anew. Thread-safe.
 */
final class Inbox implements Closeable {
  private static final String NAME = "inbox";

  private record Key(int input, Digest root) {}

  /** The pieces of one output that are here, and their partitions, ascending. */
  private record Verified(int[] partitions, Pieces pieces) {
    Optional<Piece> piece(int partition) {
      int index = Arrays.binarySearch(partitions, partition);
      return index < 0 ? Optional.empty() : Optional.of(pieces.get(index));
    }
  }

  private final Path file;
  private final Path log;
  private final FileChannel channel;
  private final Map<Key, Verified> verified = new LinkedHashMap<>();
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

  Path file() {
    return file;
  }

  synchronized long bytes() {
    return end;
  }

  synchronized Region allocate(long length) {
    end += length;
    return new Region(this, end - length, length);
  }

  void write(long position, byte[] bytes, int from, int count) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes, from, count);
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position() - from);
    }
  }

  /** Records the pieces of bundles that passed verification. */
  synchronized void admit(List<Integer> partitions, List<List<Piece>> bundles) throws IOException {
    WireWriter entries = new WireWriter();
    for (List<Piece> pieces : bundles) {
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
    Key key = new Key(piece.input(), piece.root());
    Map<Integer, Piece> known = new TreeMap<>();
    Verified before = verified.get(key);
    for (int i = 0; before != null && i < before.partitions.length; i++) {
      known.put(before.partitions[i], before.pieces.get(i));
    }
    edit.accept(known);
    int[] partitions = known.keySet().stream().mapToInt(Integer::intValue).toArray();
    verified.put(
        key, new Verified(partitions, new Pieces(key.input, key.root, NAME, known.values())));
  }

  synchronized Optional<Piece> piece(int input, Digest root, int partition) {
    return Optional.ofNullable(verified.get(new Key(input, root)))
        .flatMap(all -> all.piece(partition));
  }

  synchronized List<Piece> pieces() {
    return verified.values().stream().flatMap(all -> all.pieces.stream()).toList();
  }

  synchronized void forget(Piece piece) {
    change(piece, known -> known.values().remove(piece));
  }

  synchronized List<RecoveryListing.Received> received() {
    List<RecoveryListing.Received> received = new ArrayList<>();
    verified.forEach(
        (key, all) ->
            received.add(
                new RecoveryListing.Received(
                    key.input, key.root, Arrays.stream(all.partitions).boxed().toList())));
    return received;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
