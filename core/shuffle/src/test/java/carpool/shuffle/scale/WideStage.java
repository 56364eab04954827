package carpool.shuffle.scale;

import carpool.coding.Batch;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.coding.Pairing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A stage over a mirrored table, described by arithmetic so that it takes no memory. With {@code
 * -Dcarpool.scale=larkspur} it is Larkspur's largest: 27 TB from a table of 60 TB, on 600 nodes. By
 * default it has a tenth of the nodes and little data, so that the tests of scale stay quick.
 */
public final class WideStage {
  private static final boolean IS_LARKSPUR = "larkspur".equals(System.getProperty("carpool.scale"));
  private static final long TABLE_BYTES = IS_LARKSPUR ? 60_000_000_000_000L : 600_000_000L;
  private static final long CHUNK_BYTES = IS_LARKSPUR ? 512 << 20 : 512 << 10;
  private static final double SHUFFLED_PART = 0.45;
  private static final int CORES_OF_A_SMALL_NODE = 8;

  /** The small nodes come first. */
  public final List<Member> members = new ArrayList<>();

  public final Layout layout;
  public final List<List<Integer>> pairs;

  /** One for a small pair, two for a mid one and four for a large one. */
  public final int partitions;

  /** By input: its batch, with its part of the table. */
  private final List<Batch> chunks = new ArrayList<>();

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
    partitions = (counts[0] + 2 * counts[1] + 4 * counts[2]) / 2;
    for (Batch batch : layout.batches()) {
      int count = (int) Math.ceil(batch.share() * TABLE_BYTES / CHUNK_BYTES);
      chunks.addAll(Collections.nCopies(count, new Batch(batch.holders(), batch.share() / count)));
    }
    Collections.shuffle(chunks, new Random(1));
  }

  public int inputs() {
    return chunks.size();
  }

  public List<Integer> holders(int input) {
    return chunks.get(input).holders();
  }

  public long chunkBytes(int input) {
    return (long) (chunks.get(input).share() * TABLE_BYTES);
  }

  /** Each is within 5% of the mean, in steps of 1%, so that there are few different sizes. */
  public long[] pieceBytes(int input) {
    long percent = (long) (chunkBytes(input) * SHUFFLED_PART / partitions / 100);
    SplittableRandom random = new SplittableRandom(input);
    return IntStream.range(0, partitions)
        .mapToLong(p -> percent * random.nextInt(95, 106))
        .toArray();
  }
}
