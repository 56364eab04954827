package carpool.metadata.metrics;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a stage, a job or a night cost.
 *
 * @param shuffleBytes measured: all that the shuffle put on the link
 * @param computedShuffleBytes the code's load for the real unit sizes
 * @param theoryShuffleBytes the code's closed-form load
 * @param uncodedShuffleBytes the intermediate bytes that would change node at r=1, if they were in
 *     large blocks
 * @param outputCopyBytes sent to copy outputs between nodes, and to save them to their targets
 * @param frameHeaderBytes all that was not coded rows in the datagrams of frames, from Ethernet up
 * @param repairPulls the pulls of what should have come by multicast
 * @param mapMillis by class of node: the time that its cores spent mapping chunks, on average
 * @param fetchedChunkBytes of chunks that tasks read on nodes that do not hold them. Like the
 *     copies of outputs, they are no part of the shuffle's figures.
 * @param computedChunkBytes the size of those chunks, each once for every input that needs it
 */
public record CostMetrics(
    long shuffleBytes,
    long computedShuffleBytes,
    long theoryShuffleBytes,
    long uncodedShuffleBytes,
    long outputCopyBytes,
    long frameBytes,
    long frameHeaderBytes,
    long pullBytes,
    long pulls,
    long repairPulls,
    long mapsRun,
    long mapsReused,
    Map<String, Long> mapMillis,
    Set<Integer> mappedOn,
    Set<Integer> reducedOn,
    UnicastCopies unicastCopies,
    long fetchedChunkBytes,
    long computedChunkBytes,
    RunBytes runBytes) {

  public static final CostMetrics NONE = ofOutputCopies(0);

  public CostMetrics {
    unicastCopies = requireNonNullElse(unicastCopies, UnicastCopies.NONE);
    runBytes = requireNonNullElse(runBytes, RunBytes.NONE);
    mapMillis = sum(requireNonNullElse(mapMillis, Map.of()), Map.of());
    mappedOn = union(mappedOn, Set.of());
    reducedOn = union(reducedOn, Set.of());
  }

  public static CostMetrics ofOutputCopies(long bytes) {
    return new CostMetrics(
        0, 0, 0, 0, bytes, 0, 0, 0, 0, 0, 0, 0, null, Set.of(), Set.of(), null, 0, 0, null);
  }

  public CostMetrics plus(CostMetrics other) {
    return new CostMetrics(
        shuffleBytes + other.shuffleBytes,
        computedShuffleBytes + other.computedShuffleBytes,
        theoryShuffleBytes + other.theoryShuffleBytes,
        uncodedShuffleBytes + other.uncodedShuffleBytes,
        outputCopyBytes + other.outputCopyBytes,
        frameBytes + other.frameBytes,
        frameHeaderBytes + other.frameHeaderBytes,
        pullBytes + other.pullBytes,
        pulls + other.pulls,
        repairPulls + other.repairPulls,
        mapsRun + other.mapsRun,
        mapsReused + other.mapsReused,
        sum(mapMillis, other.mapMillis),
        union(mappedOn, other.mappedOn),
        union(reducedOn, other.reducedOn),
        unicastCopies.plus(other.unicastCopies),
        fetchedChunkBytes + other.fetchedChunkBytes,
        computedChunkBytes + other.computedChunkBytes,
        runBytes.plus(other.runBytes));
  }

  /** For work that will be done again. Its bytes were sent, but no uncoded run needed them. */
  public CostMetrics wasted() {
    return new CostMetrics(
        shuffleBytes,
        computedShuffleBytes,
        0,
        0,
        outputCopyBytes,
        frameBytes,
        frameHeaderBytes,
        pullBytes,
        pulls,
        repairPulls,
        mapsRun,
        mapsReused,
        mapMillis,
        mappedOn,
        reducedOn,
        unicastCopies,
        fetchedChunkBytes,
        computedChunkBytes,
        runBytes);
  }

  /** The shuffle's bytes with each frame counted once. Without multicast, no meter shows this. */
  public long countedShuffleBytes() {
    return shuffleBytes - unicastCopies.shuffleBytes();
  }

  /** The computed load with each frame counted once. */
  public long countedComputedBytes() {
    return computedShuffleBytes - unicastCopies.computedBytes();
  }

  /** How many nodes both mapped and reduced. */
  public int nodesUsed() {
    return (int) mappedOn.stream().filter(reducedOn::contains).count();
  }

  private static Map<String, Long> sum(Map<String, Long> some, Map<String, Long> others) {
    TreeMap<String, Long> all = new TreeMap<>(some);
    others.forEach((key, value) -> all.merge(key, value, Long::sum));
    return Collections.unmodifiableSortedMap(all);
  }

  private static Set<Integer> union(Collection<Integer> some, Collection<Integer> others) {
    TreeSet<Integer> all = new TreeSet<>(some);
    all.addAll(others);
    return Collections.unmodifiableSortedSet(all);
  }
}
