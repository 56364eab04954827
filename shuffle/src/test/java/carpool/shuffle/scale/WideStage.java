package carpool.shuffle.scale;

import carpool.coding.Cut;
import carpool.coding.LargeTables;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.coding.Ownership;
import carpool.coding.Pairing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A stage over a mirrored table. With {@code -Dcarpool.scale=larkspur} it is Larkspur's largest: 27
 * TB from the 180,000 chunks that the planner chooses, on 600 nodes. By default it has a tenth of
 * the nodes and little data, so that the tests of scale stay quick.
 */
public final class WideStage {
  public static final boolean IS_LARKSPUR = "larkspur".equals(System.getProperty("carpool.scale"));

  private static final long STAGE_BYTES = IS_LARKSPUR ? 27_000_000_000_000L : 1_000_000_000L;
  private static final int CHUNKS =
      Integer.getInteger("carpool.scale.chunks", IS_LARKSPUR ? 180_000 : 1_800);
  private static final int CORES_OF_A_SMALL_NODE = 8;
  private static final int PARTITIONS_IN_A_SHARE = 16;

  /** The small nodes come first. */
  public final List<Member> members = new ArrayList<>();

  public final Layout layout;
  public final List<List<Integer>> pairs;

  /** They are shares: one for a small pair, two for a mid one and four for a large one. */
  public final int partitions;

  /** By share: one of its reduce partitions. An owner's shares are consecutive. */
  public final List<Integer> dealtAs = new ArrayList<>();

  private final Map<Integer, List<Integer>> sharesByNode = new HashMap<>();
  private final List<Cut> chunks;

  public WideStage() {
    int[] counts = IS_LARKSPUR ? new int[] {80, 400, 120} : new int[] {8, 40, 12};
    for (int size = 0; size < counts.length; size++) {
      for (int i = 0; i < counts[size]; i++) {
        members.add(new Member(members.size(), CORES_OF_A_SMALL_NODE << size));
      }
    }
    layout = Layout.mirrored(Pairing.of(members, List.of(node -> "h" + node)));
    pairs =
        layout.pairs().stream()
            .map(it -> it.members().stream().map(Member::node).toList())
            .toList();
    int cores = (int) members.stream().mapToDouble(Member::capacity).sum();
    int[] owners =
        Ownership.dealToPairs(
            cores, members, pairs, members.stream().map(Member::node).collect(Collectors.toSet()));
    for (List<Integer> pair : pairs) {
      int[] owned = IntStream.range(0, cores).filter(p -> pair.contains(owners[p])).toArray();
      for (int first = 0; first < owned.length; first += PARTITIONS_IN_A_SHARE) {
        pair.forEach(
            node ->
                sharesByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(dealtAs.size()));
        dealtAs.add(owned[first]);
      }
    }
    partitions = dealtAs.size();
    chunks = LargeTables.cut(layout, CHUNKS, CHUNKS - 1, 1, 1);
  }

  /** Those of the node's pair. */
  public List<Integer> sharesOf(int node) {
    return sharesByNode.get(node);
  }

  public int inputs() {
    return chunks.size();
  }

  public List<Integer> holders(int input) {
    return chunks.get(input).holders();
  }

  /** The stage passes on every column, so a chunk is as large as its map output. */
  public long chunkBytes() {
    return STAGE_BYTES / CHUNKS;
  }

  /** It is within 5% of the mean. */
  public int pieceBytes(int input, int partition) {
    double factor =
        new SplittableRandom((long) input * partitions + partition).nextDouble(0.95, 1.05);
    return (int) (factor * chunkBytes() / partitions);
  }

  public long[] pieceBytes(int input) {
    return IntStream.range(0, partitions).mapToLong(p -> pieceBytes(input, p)).toArray();
  }
}
