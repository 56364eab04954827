package carpool.spark.columnar;

import carpool.link.Digest;
import carpool.planner.BlockSizes;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Groups a stage's reduce partitions into shares. A <em>share</em> is a few partitions of one
 * owner, whose rows a mapper encodes together because apart they would be too few to encode well.
 * The exchange sees only shares: they are what it calls partitions. Immutable.
 *
 * <p>An owner's shares have consecutive numbers, so they lie side by side in a map output. A
 * partition's <em>slot</em> is its place among the partitions of its share. See journal/shares.md.
 */
public final class Shares implements Serializable {
  public static final int MAX_PARTITIONS = BlockSizes.MAX_SHARE_PARTITIONS;

  private static final long serialVersionUID = 1;

  private final int[] shareOfPartition;
  private final transient int[] slotOfPartition;
  private final transient int[] firstPartitions;
  private final transient int[] sizes;

  private Shares(int[] shareOfPartition) {
    this.shareOfPartition = shareOfPartition;
    int count = Arrays.stream(shareOfPartition).max().orElse(-1) + 1;
    slotOfPartition = new int[shareOfPartition.length];
    firstPartitions = new int[count];
    sizes = new int[count];
    for (int partition = 0; partition < shareOfPartition.length; partition++) {
      int share = shareOfPartition[partition];
      if (sizes[share] == 0) {
        firstPartitions[share] = partition;
      }
      slotOfPartition[partition] = sizes[share]++;
    }
  }

  /** Every partition is a share by itself. */
  public static Shares unmerged(int partitions) {
    return new Shares(IntStream.range(0, partitions).toArray());
  }

  /**
   * Cuts each owner's partitions, in ascending order, into shares of {@code size}. An owner's last
   * share may be smaller.
   *
   * @param owners by partition: any number that tells its owner from the others
   */
  public static Shares of(int[] owners, int size) {
    if (size < 1 || size > MAX_PARTITIONS) {
      throw new IllegalArgumentException("a share cannot have " + size + " partitions");
    }
    int[] shares = new int[owners.length];
    Map<Integer, List<Integer>> partitionsByOwner = new LinkedHashMap<>();
    for (int partition = 0; partition < owners.length; partition++) {
      partitionsByOwner.computeIfAbsent(owners[partition], key -> new ArrayList<>()).add(partition);
    }
    int count = 0;
    for (List<Integer> owned : partitionsByOwner.values()) {
      for (int i = 0; i < owned.size(); i++) {
        shares[owned.get(i)] = count + i / size;
      }
      count += (owned.size() + size - 1) / size;
    }
    // Shares of one partition each must keep its number, which is what unmerged means to a reader.
    return count == owners.length ? unmerged(count) : new Shares(shares);
  }

  public int partitions() {
    return shareOfPartition.length;
  }

  public int count() {
    return sizes.length;
  }

  /** Whether any share has more than one partition. */
  public boolean isMerged() {
    return count() < partitions();
  }

  public int shareOf(int partition) {
    return shareOfPartition[partition];
  }

  public int slotOf(int partition) {
    return slotOfPartition[partition];
  }

  /** What a {@link BlockDecoder} needs to take the partition's rows out of its share's blocks. */
  public int slotToRead(int partition) {
    return sizes[shareOf(partition)] == 1 ? BlockDecoder.NO_SLOT : slotOf(partition);
  }

  public int firstPartition(int share) {
    return firstPartitions[share];
  }

  /** The number of partitions in the share. */
  public int size(int share) {
    return sizes[share];
  }

  /** The name of a stage's data when it is cut into these shares. */
  public Digest qualify(Digest name) {
    if (!isMerged()) {
      return name;
    }
    Digest.Hasher hasher = Digest.hasher().putDigest(name);
    Arrays.stream(shareOfPartition).forEach(hasher::putLong);
    return hasher.finish();
  }

  private Object readResolve() {
    return new Shares(shareOfPartition);
  }
}
