package carpool.chaos.testbed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The faults that are in force or have yet to heal, as far as they concern every client. */
public final class ActiveFaults {
  private final Spell anyFault = new Spell();
  private final Map<Integer, Spell> podAway;
  private final Map<List<Integer>, Spell> pairAway = new ConcurrentHashMap<>();
  private final DriverFaults driverFaults = new DriverFaults();
  private final Lock longAbsence = new ReentrantLock(true);

  ActiveFaults(List<Integer> pods) {
    podAway = pods.stream().collect(Collectors.toMap(pod -> pod, pod -> new Spell()));
  }

  public Spell anyFault() {
    return anyFault;
  }

  public DriverFaults driverFaults() {
    return driverFaults;
  }

  public Spell podAway(int pod) {
    return podAway.get(pod);
  }

  /** Tells, when it is asked, which pods were away at any time since now. */
  public Supplier<List<Integer>> watchPods() {
    var watches =
        podAway.keySet().stream()
            .collect(Collectors.toMap(pod -> pod, pod -> podAway(pod).watch()));
    return () -> watches.keySet().stream().filter(pod -> watches.get(pod).getAsBoolean()).toList();
  }

  public Spell pairAway(List<Integer> nodes) {
    return pairAway.computeIfAbsent(nodes, pair -> new Spell());
  }

  /** Tells, when it is asked, which pairs were away at any time since now. */
  public Supplier<List<List<Integer>>> watchPairs() {
    Map<List<Integer>, BooleanSupplier> watches = new HashMap<>();
    pairAway.forEach((pair, spell) -> watches.put(pair, spell.watch()));
    return () ->
        pairAway.keySet().stream()
            .filter(pair -> !watches.containsKey(pair) || watches.get(pair).getAsBoolean())
            .toList();
  }

  /**
   * Held during a lasting fault, and while a keeper hands over, which needs the other two. Work is
   * promised to go on during either, but not both. Brief faults strike regardless.
   */
  public Lock longAbsence() {
    return longAbsence;
  }
}
