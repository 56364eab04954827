package carpool.shuffle.worker.storage;

import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.FrameCounts;
import carpool.shuffle.protocol.RoundSent;
import carpool.shuffle.protocol.StageCost;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What this node has put on the link for a stage, by the epoch of the driver that asked. A driver
 * keeps its counts in memory, so the next one gets them from here. Thread-safe.
 */
public final class StageCosts {
  /** The counts of one epoch. */
  public static final class Tally {
    private final StageCost.Builder cost = StageCost.newBuilder();

    public synchronized void add(FrameCounts sent) {
      FrameCounts.Builder sum = cost.getSent().toBuilder();
      sum.setWireBytes(sum.getWireBytes() + sent.getWireBytes())
          .setHeaderBytes(sum.getHeaderBytes() + sent.getHeaderBytes())
          .setExtraCopyBytes(sum.getExtraCopyBytes() + sent.getExtraCopyBytes());
      cost.setSent(sum);
    }

    public synchronized void add(RoundSent round) {
      add(round.getSent());
      addComputed(round.getComputedBytes(), round.getComputedUnicastBytes());
    }

    /**
     * @param dueBytes the part of the computed load that was meant to come by this fetch
     */
    public synchronized void add(FetchResult fetched, long dueBytes) {
      FetchResult.Builder sum = cost.getFetched().toBuilder();
      sum.setWireBytes(sum.getWireBytes() + fetched.getWireBytes())
          .setPulls(sum.getPulls() + fetched.getPulls())
          .setRepairs(sum.getRepairs() + fetched.getRepairs());
      cost.setFetched(sum);
      addComputed(dueBytes, dueBytes);
    }

    private void addComputed(long bytes, long unicastBytes) {
      cost.setComputedBytes(cost.getComputedBytes() + bytes)
          .setComputedUnicastBytes(cost.getComputedUnicastBytes() + unicastBytes);
    }

    private synchronized StageCost total() {
      return cost.build();
    }
  }

  private final SortedMap<Long, Tally> byEpoch = new TreeMap<>();

  public synchronized Tally of(long epoch) {
    return byEpoch.computeIfAbsent(epoch, any -> new Tally());
  }

  public synchronized List<StageCost> before(long epoch) {
    return byEpoch.headMap(epoch).values().stream().map(Tally::total).toList();
  }
}
