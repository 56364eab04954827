package carpool.shuffle.coordinator;

import carpool.link.Meter;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.FrameCounts;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a stage has cost so far, in the figures of the design. Read it on the loop. */
public final class ShuffleMetrics {
  /** The driver's own calls, and the reports in task results. */
  public final Meter control = new Meter();

  public final Set<Integer> ranOn = new TreeSet<>();

  /** By node: how long its tasks that finished took, together. */
  public final Map<Integer, Long> taskMillis = new TreeMap<>();

  /** Whether the rows are sent a second time, to the nodes that write an output's second copy. */
  boolean isForReplicaWriters;

  public long frameBytes;
  public long frameHeaderBytes;
  public long pullBytes;
  public long computedBytes;
  public double theoryBytes;
  public double uncodedBytes;
  public long copyBytes;
  public long pulls;
  public long repairPulls;
  public long mapsRun;
  public long mapsReused;

  /** The part of {@link #frameBytes} that multicast would have saved. */
  public long extraCopyBytes;

  /** The part of {@link #computedBytes} that multicast would have saved. */
  public long computedExtraCopyBytes;

  void add(FrameCounts sent) {
    frameBytes += sent.getWireBytes();
    frameHeaderBytes += sent.getHeaderBytes();
    extraCopyBytes += sent.getExtraCopyBytes();
  }

  void add(FetchResult fetched) {
    pullBytes += fetched.getWireBytes();
    pulls += fetched.getPulls();
    repairPulls += fetched.getRepairs();
  }

  public long measuredBytes() {
    return control.bytes() + frameBytes + pullBytes;
  }
}
