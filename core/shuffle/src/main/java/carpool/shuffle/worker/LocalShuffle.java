package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.Request;
import carpool.shuffle.protocol.SealedPartition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The exchange as a task sees it: the files of its own node, and blocking calls to its own daemon.
 * Nothing here crosses the link. Thread-safe.
 */
public final class LocalShuffle {
  private final Path folder;
  private final Function<byte[], byte[]> daemon;
  private final LongSupplier tickets;

  /**
   * @param folder the one that the node's {@link ShuffleWorker} was given
   * @param tickets never the same twice on this node
   */
  public LocalShuffle(Path folder, Function<byte[], byte[]> daemon, LongSupplier tickets) {
    this.folder = folder;
    this.daemon = daemon;
    this.tickets = tickets;
  }

  public MapOutputWriter newOutput(int partitions) {
    Path incoming = folder.resolve(ShuffleWorker.INCOMING);
    return new MapOutputWriter(incoming, tickets.getAsLong(), partitions);
  }

  /** Completes the output and hands it to the daemon. */
  public MapReport keep(Digest stage, int input, MapOutputWriter output) throws IOException {
    MapReport report = output.finish(input);
    daemon.apply(new Request.Adopt(stage, input, output.ticket()).encode());
    return report;
  }

  /**
   * The partition's pieces end to end, in input order. Opening or reading it throws {@link
   * MissingPieceException} rather than give one byte that is not of the accepted outputs.
   */
  public InputStream open(SealedPartition sealed) throws IOException {
    Request locate = new Request.Locate(sealed.stage(), sealed.session(), sealed.partition());
    List<Piece> pieces = new WireReader(daemon.apply(locate.encode())).list(Piece::read);
    Digest.Hasher seal = Digest.hasher();
    pieces.forEach(p -> SealedPartition.include(seal, p.input(), p.root(), p.length()));
    if (!seal.finish().equals(sealed.seal())) {
      throw new MissingPieceException(sealed, "is incomplete on this node");
    }
    return new PieceStream(
        folder.resolve(sealed.stage().hex()),
        pieces,
        piece -> {
          daemon.apply(new Request.Scrub(sealed.stage()).encode());
          return new MissingPieceException(sealed, "has a damaged piece of input " + piece.input());
        });
  }
}
