package carpool.node.repair;

import carpool.coding.Family;
import carpool.coding.Layout;
import carpool.coding.Pair;
import carpool.coding.PairIndex;
import carpool.link.Digest;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.membership.StandIns.StandIn;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which nodes ought to hold the chunks of a mirrored layout, given who is up. */
final class MirroredHolders {
  private final List<Pair> pairs;
  private final PairIndex index;
  private final Set<Integer> live;

  MirroredHolders(Layout layout, Set<Integer> live) {
    this.pairs = layout.pairs();
    this.index = new PairIndex(pairs);
    this.live = live;
  }

  /**
   * Records who holds chunks for each partner that is down, so that it takes them back when it
   * returns. Afterwards nobody could tell which of a chunk's holders is the stand-in.
   */
  static void recordStandIns(Pool pool, int pod) {
    PoolSpec spec = pool.spec();
    Set<Integer> live = pool.membership().live();
    Map<Integer, List<StandIn>> byAbsent = new HashMap<>();
    for (Table table : pool.holdings().tables()) {
      for (Segment segment : table.segments()) {
        segment
            .layoutIn(spec, pod)
            .filter(layout -> layout.family() == Family.MIRRORED)
            .map(layout -> new MirroredHolders(layout, live))
            .ifPresent(
                holders ->
                    segment
                        .chunks()
                        .forEach(it -> holders.addStandIns(it.inPod(spec, pod), byAbsent)));
      }
    }
    byAbsent.keySet().removeIf(node -> !spec.has(node));
    byAbsent.forEach(pool.standIns()::add);
  }

  /**
   * The four nodes of the chunk's batch. A pair of which no partner is up is exchanged for one that
   * is whole, since only a whole pair can code the chunk.
   */
  List<Integer> of(StoredFile chunk) {
    List<Integer> up = chunk.holders().stream().filter(live::contains).toList();
    List<Pair> batch = new ArrayList<>(batchOf(up));
    if (batch.size() < 2) {
      pairs.stream()
          .filter(pair -> !batch.contains(pair) && live.containsAll(pair.nodes()))
          .sorted(Comparator.comparingDouble(pair -> draw(chunk.digest(), pair)))
          .limit(2 - batch.size())
          .toList()
          .forEach(batch::add);
    }
    return nodesOf(batch);
  }

  private void addStandIns(StoredFile chunk, Map<Integer, List<StandIn>> byAbsent) {
    List<Integer> batch = nodesOf(batchOf(chunk.holders()));
    List<Integer> absent =
        batch.stream().filter(it -> !live.contains(it) && !chunk.holders().contains(it)).toList();
    List<Integer> standIns = chunk.holders().stream().filter(it -> !batch.contains(it)).toList();
    for (int i = 0; i < Math.min(absent.size(), standIns.size()); i++) {
      byAbsent
          .computeIfAbsent(absent.get(i), node -> new ArrayList<>())
          .add(new StandIn(chunk.digest(), standIns.get(i)));
    }
  }

  private List<Pair> batchOf(List<Integer> holders) {
    return index.batchOf(holders, live::contains).stream().map(pairs::get).toList();
  }

  private static List<Integer> nodesOf(List<Pair> batch) {
    return batch.stream().flatMap(pair -> pair.nodes().stream()).toList();
  }

  /** Weighted rendezvous hashing: a pair draws the least with odds that follow its capacity. */
  private static double draw(Digest digest, Pair pair) {
    long hash = Digest.hasher().putDigest(digest).putLong(pair.first().node()).finish().low();
    return -Math.log(((hash >>> 11) + 1) * 0x1p-53) / pair.capacity();
  }
}
