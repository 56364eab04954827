package carpool.shuffle.sim;

import carpool.link.Digest;
import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.output.OutputCommitter;
import carpool.shuffle.protocol.PartitionHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The promises, as invariants. What happens during an event is only noted, because the code under
 * test may swallow exceptions; {@link #check} throws after it.
 */
final class Promises {
  /** A driver that is awake must know of a node's failure within this time. */
  static final long NOTICE_MILLIS = 3_500;

  private static final long MAX_MILLIS = 600_000;
  private static final long MAX_EVENTS = 2_000_000;
  private static final Pattern LEAKED_EXCEPTION =
      Pattern.compile("java\\.(lang|util)|Cannot invoke|out of bounds");

  private final World world;
  private final Map<Digest, List<byte[]>> piecesByRoot = new HashMap<>();

  /** By driver, stage and input: the nodes that were asked for more replicas of a reused output. */
  private final Map<List<Object>, Set<Integer>> replicasByInput = new HashMap<>();

  private AssertionError broken;
  private Journal.Outcome checked;
  private long disturbedUntilMillis = Long.MIN_VALUE;

  Promises(World world) {
    this.world = world;
  }

  void check() {
    require(
        world.events.nowMillis() < MAX_MILLIS && world.events.count() < MAX_EVENTS,
        "P4 every run ends");
    for (Machine machine : world.machines) {
      require(machine.disk.reservedBytes() >= 0, "no disk space is released twice");
    }
    Journal.Outcome outcome = world.journal.outcome().orElse(null);
    if (outcome != checked) {
      require(checked == null, "P4 an outcome is final");
      checked = outcome;
      checkOutcome(outcome);
    }
    if (broken != null) {
      throw broken;
    }
  }

  private void checkOutcome(Journal.Outcome outcome) {
    if (outcome.error() != null) {
      require(!world.scenario.mustComplete(), "P4 one fault never fails a job: " + outcome.error());
      require(
          !LEAKED_EXCEPTION.matcher(outcome.error()).find(),
          "P4 a failure is explicit: " + outcome.error());
      return;
    }
    Job job = world.scenario.job();
    require(
        areThePartsOf(accepted(outcome.lastStage()), outcome),
        "P3 the output is the accepted rows, each once");
    if (job.isDeterministic()) {
      require(areThePartsOf(job.reference(), outcome), "P1 the output is the reference's");
      require(world.journal.redos() == 0, "P5 a deterministic job never starts afresh");
    }
    for (OutputCommitter.Kept kept : outcome.parts()) {
      require(survivesAnyLoss(kept, outcome.knownAtMillis()), "P2 a part is synced in two places");
    }
    if (world.scenario.strikes().isEmpty()) {
      checkLoad(world.driver().shuffles.get(0));
      world.driver().twinOffers.forEach(this::checkLoad);
    }
  }

  private void checkLoad(ShuffleMetrics coded) {
    require(coded.repairPulls == 0, "P6 nothing is sent twice");
    require(
        coded.measuredBytes() <= 1.5 * coded.computedBytes,
        "P6 measured is near computed: %d, %d"
            .formatted(coded.measuredBytes(), coded.computedBytes));
  }

  private boolean areThePartsOf(List<List<byte[]>> outputs, Journal.Outcome outcome) {
    List<String> expected = new ArrayList<>();
    for (int partition = 0; partition < world.scenario.job().secondPartitions(); partition++) {
      byte[] rows = Job.partition(outputs, partition);
      if (rows.length > 0) {
        expected.add(partition + " " + Digest.of(rows));
      }
    }
    return expected.equals(
        outcome.parts().stream()
            .map(kept -> kept.input() + " " + kept.part().digests().get(0))
            .toList());
  }

  private boolean survivesAnyLoss(OutputCommitter.Kept kept, long knownAtMillis) {
    List<Machine> holders =
        kept.holders().stream()
            .distinct()
            .map(world.machines::get)
            .filter(machine -> machine.disk.kept(kept.part().digests().get(0), knownAtMillis))
            .toList();
    return holders.size() >= 2 && hosts(holders) >= Math.min(2, hosts(world.machines));
  }

  private static long hosts(List<Machine> machines) {
    return machines.stream().map(machine -> machine.spec.host()).distinct().count();
  }

  private List<List<byte[]>> accepted(Digest stage) {
    Optional<List<Digest>> roots = world.journal.roots(stage);
    require(roots.isPresent(), "P3 roots are durable before a reducer uses them");
    return roots.orElse(List.of()).stream().map(piecesByRoot::get).toList();
  }

  void checkSwept() {
    if (world.scenario.strikes().isEmpty()) {
      for (Machine machine : world.machines) {
        require(
            machine.disk.files().isEmpty() && machine.disk.reservedBytes() == 0,
            "a sweep frees all that the stages took");
      }
    }
    check();
  }

  void onMapped(Digest root, List<byte[]> pieces) {
    piecesByRoot.put(root, pieces);
  }

  /** A reducer was given these rows, and then either the end of its partition or an exception. */
  void onRead(PartitionHandle sealed, byte[] rows, boolean toTheEnd) {
    byte[] right = Job.partition(accepted(sealed.stage()), sealed.partition());
    int mismatch = Arrays.mismatch(rows, right);
    require(
        mismatch < 0 || !toTheEnd && mismatch == rows.length,
        "P3 a reducer sees only the accepted rows, each once");
  }

  void onWrite(long epoch) {
    require(epoch == world.journal.epoch(), "P4 a deposed driver writes nothing");
  }

  void onFault(Scenario.Strike strike) {
    long untilMillis =
        switch (strike.fault()) {
          case BIT_ROT, FULL_DISK, POWER_LOSS, OLD_DISK -> Long.MAX_VALUE;
          case DRIVER_CRASH, DRIVER_PAUSE -> strike.atMillis() - 1;
          default -> strike.atMillis() + strike.forMillis() - 1;
        };
    disturbedUntilMillis = Math.max(disturbedUntilMillis, untilMillis);
  }

  /**
   * A driver that has the nodes to itself must not map what its predecessors left. It may only add
   * the replicas that they did not finish: on other nodes, up to r in all, and not once the stage's
   * roots are durable.
   */
  void onMapLaunched(
      Driver driver,
      Map<Disk.Mapped, Set<Machine>> mappedBefore,
      Digest stage,
      int input,
      int node,
      int r) {
    if (driver != world.driver() || disturbedUntilMillis >= driver.startedAtMillis - 1) {
      return;
    }
    Optional<Digest> bound = world.journal.roots(stage).map(roots -> roots.get(input));
    List<Set<Integer>> holdersOfEachOutput =
        mappedBefore.keySet().stream()
            .filter(output -> output.stage().equals(stage) && output.input() == input)
            .filter(output -> output.checksum().equals(bound.orElse(output.checksum())))
            .map(
                output ->
                    mappedBefore.get(output).stream()
                        .filter(machine -> machine.disk.mapped.contains(output))
                        .map(Machine::id)
                        .collect(Collectors.toSet()))
            .toList();
    int most = holdersOfEachOutput.stream().mapToInt(Set::size).max().orElse(0);
    if (most > 0) {
      Set<Integer> replicas =
          replicasByInput.computeIfAbsent(List.of(driver, stage, input), key -> new HashSet<>());
      boolean isMissing =
          holdersOfEachOutput.stream().anyMatch(has -> has.size() == most && !has.contains(node));
      require(
          bound.isEmpty() && isMissing && replicas.add(node) && most + replicas.size() <= r,
          "P5 finished map outputs are reused");
    }
  }

  void onSurprise(Throwable exception) {
    if (broken == null) {
      broken = new AssertionError("no undeclared exception: " + exception, exception);
    }
  }

  private void require(boolean holds, String invariant) {
    if (!holds && broken == null) {
      broken = new AssertionError(invariant + ", at " + world.events.nowMillis() + " ms");
    }
  }
}
