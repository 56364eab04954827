package carpool.exchange;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The bundles that a node has received for one stage, in one file, with a log of those that passed
 * verification so that they outlive the daemon. Neither is synced: a reader checks every piece
 * again, and a damaged one is pulled anew. Thread-safe.
 */
final class Inbox implements Closeable {
  private record Key(int input, Digest root) {}

  private final Path file;
  private final Path log;
  private final FileChannel channel;
  private final Map<Key, Map<Integer, Piece>> verified = new LinkedHashMap<>();
  private long end;

  Inbox(Path folder) throws IOException {
    file = folder.resolve("inbox");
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
    for (int i = 0; i < Math.min(partitions.size(), pieces.size()); i++) {
      Piece piece = pieces.get(i);
      verified
          .computeIfAbsent(new Key(piece.input(), piece.root()), key -> new TreeMap<>())
          .put(partitions.get(i), piece);
    }
  }

  synchronized Optional<Piece> piece(int input, Digest root, int partition) {
    return Optional.ofNullable(
        verified.getOrDefault(new Key(input, root), Map.of()).get(partition));
  }

  synchronized List<Piece> pieces() {
    return verified.values().stream().flatMap(pieces -> pieces.values().stream()).toList();
  }

  synchronized void forget(Piece piece) {
    verified.get(new Key(piece.input(), piece.root())).values().remove(piece);
  }

  synchronized List<Holdings.Received> received() {
    List<Holdings.Received> received = new ArrayList<>();
    verified.forEach(
        (key, pieces) ->
            received.add(new Holdings.Received(key.input, key.root, List.copyOf(pieces.keySet()))));
    return received;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
