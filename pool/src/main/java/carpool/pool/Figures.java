package carpool.pool;

import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a stage, a job or a night cost.
 *
 * @param shuffleBytes measured: all that the shuffle put on the link
 * @param computedShuffleBytes the code's load for the real unit sizes
 * @param theoryShuffleBytes the code's closed-form load
 * @param uncodedShuffleBytes the intermediate bytes that would change node at r=1
 * @param repairPulls the pulls of what should have come by multicast
 */
public record Figures(
    long shuffleBytes,
    long computedShuffleBytes,
    long theoryShuffleBytes,
    long uncodedShuffleBytes,
    long outputCopyBytes,
    long frameBytes,
    long pullBytes,
    long pulls,
    long repairPulls,
    long mapsRun,
    long mapsReused,
    Set<Integer> mappedOn,
    Set<Integer> reducedOn) {

  public static final Figures NONE =
      new Figures(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, Set.of(), Set.of());

  public Figures {
    mappedOn = union(mappedOn, Set.of());
    reducedOn = union(reducedOn, Set.of());
  }

  public Figures plus(Figures other) {
    return new Figures(
        shuffleBytes + other.shuffleBytes,
        computedShuffleBytes + other.computedShuffleBytes,
        theoryShuffleBytes + other.theoryShuffleBytes,
        uncodedShuffleBytes + other.uncodedShuffleBytes,
        outputCopyBytes + other.outputCopyBytes,
        frameBytes + other.frameBytes,
        pullBytes + other.pullBytes,
        pulls + other.pulls,
        repairPulls + other.repairPulls,
        mapsRun + other.mapsRun,
        mapsReused + other.mapsReused,
        union(mappedOn, other.mappedOn),
        union(reducedOn, other.reducedOn));
  }

  /** How many nodes both mapped and reduced. */
  public int nodesUsed() {
    return (int) mappedOn.stream().filter(reducedOn::contains).count();
  }

  private static Set<Integer> union(Collection<Integer> some, Collection<Integer> others) {
    TreeSet<Integer> all = new TreeSet<>(some);
    all.addAll(others);
    return Collections.unmodifiableSortedSet(all);
  }
}
