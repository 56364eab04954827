package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.worker.AccumulatorUpdates;
import carpool.shuffle.worker.MapOutput;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a node has of some of a stage's inputs: the outputs that it mapped and the bundles that it
 * received. All of a large stage would not fit a message.
 *
 * @param nextInput where the next page starts, or 0 if this is the last
 */
public record RecoveryListing(List<MapReport> outputs, List<Received> received, int nextInput) {
  public static final RecoveryListing NONE = new RecoveryListing(List.of(), List.of(), 0);

  /** A piece takes a few bytes of a page: its size, or its partition. */
  public static final int PAGE_PIECES = 1 << 19;

  /** A root and its input take about as much as this many pieces. */
  private static final int ENTRY_PIECES = 4;

  /** Its root is {@link #UNVERIFIED} if frames have brought most of it, but nobody collected it. */
  public record Received(int input, Digest root, List<Integer> partitions) {
    public static final Digest UNVERIFIED = new Digest(0, 0);

    /** Would collecting this bundle cost less than sending it again? */
    public boolean covers(Digest acceptedRoot, List<Integer> wanted) {
      return root.equals(UNVERIFIED)
          ? partitions.equals(wanted)
          : root.equals(acceptedRoot) && Set.copyOf(partitions).containsAll(wanted);
    }
  }

  /** Everything of the inputs from this one on, up to the one that fills the page. */
  public static RecoveryListing page(
      Path folder, List<MapOutput> outputs, List<Received> received, int firstInput) {
    SortedMap<Integer, Integer> piecesByInput = new TreeMap<>();
    outputs.forEach(o -> piecesByInput.merge(o.input(), piecesOf(o), Integer::sum));
    received.forEach(
        r -> piecesByInput.merge(r.input, ENTRY_PIECES + r.partitions.size(), Integer::sum));
    Set<Integer> inputs = new HashSet<>();
    int nextInput = 0;
    long pieces = 0;
    for (Map.Entry<Integer, Integer> input : piecesByInput.tailMap(firstInput).entrySet()) {
      if (pieces >= PAGE_PIECES) {
        nextInput = input.getKey();
        break;
      }
      inputs.add(input.getKey());
      pieces += input.getValue();
    }
    return new RecoveryListing(
        outputs.stream()
            .filter(o -> inputs.contains(o.input()))
            .flatMap(o -> o.report(folder).stream())
            .toList(),
        received.stream().filter(r -> inputs.contains(r.input)).toList(),
        nextInput);
  }

  private static int piecesOf(MapOutput output) {
    long memoBytes = Math.min(output.memo().length(), AccumulatorUpdates.MAX_REUSED_BYTES);
    return ENTRY_PIECES + output.pieces().size() + (int) memoBytes;
  }

  public byte[] encode() {
    return new WireWriter()
        .list(outputs, (out, report) -> report.write(out))
        .list(received, (out, r) -> out.varint(r.input).digest(r.root).ints(r.partitions))
        .varint(nextInput)
        .toBytes();
  }

  public static RecoveryListing decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    return new RecoveryListing(
        in.list(MapReport::read),
        in.list(r -> new Received(r.varint32(), r.digest(), r.ints())),
        in.varint32());
  }
}
