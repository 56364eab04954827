package carpool.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

/** Nine nodes: 0 to 2 on one host, 3 to 5 on the next, and so on. */
class RepairTest {
  private static final List<List<Integer>> LANES =
      List.of(List.of(0, 3, 6), List.of(1, 4, 7), List.of(2, 5, 8));
  private static final Placement PLACEMENT = placement(id -> null);

  @Test
  void aSpareCopyIsReplacedLateAndInItsLane() {
    Repair.Need chunk = new Repair.Need(file(1, 0, 4, 8), 3, LANES);
    assertThat(repair(Set.of(4), Set.of(), Set.of()).isDue(chunk)).isFalse();

    Repair later = repair(Set.of(4), Set.of(4), Set.of(7));
    assertThat(later.isDue(chunk)).isTrue();
    assertThat(later.newHolders(chunk)).containsExactly(0, 1, 8);
  }

  @Property(tries = 50)
  void aLastCopyIsJoinedAtOnceByOneOnAnotherHost(@ForAll long seed) {
    Repair.Need output = new Repair.Need(file(seed, 0, 4), 2, List.of());
    Repair repair = repair(Set.of(4), Set.of(), Set.of());

    assertThat(repair.isDue(output)).isTrue();
    assertThat(repair.newHolders(output)).hasSize(2).contains(0).doesNotContain(1, 2, 4);
  }

  @Property
  void aHolderIsForgottenOnlyWhenGoneAndTheRestAreVerifiedAndSafe(
      @ForAll long seed,
      @ForAll @Size(min = 2, max = 4) Set<@IntRange(max = 8) Integer> holders,
      @ForAll @Size(max = 6) Set<@IntRange(max = 8) Integer> gone,
      @ForAll @Size(max = 6) Set<@IntRange(max = 8) Integer> failing) {
    StoredFile file = file(seed).withHolders(List.copyOf(holders));
    List<Integer> after =
        repair(gone, gone, failing).newHolders(new Repair.Need(file, holders.size(), LANES));

    List<Integer> sound =
        after.stream().filter(node -> !gone.contains(node) && !failing.contains(node)).toList();
    Set<Integer> forgotten = new HashSet<>(holders);
    after.forEach(forgotten::remove);
    assertThat(after).doesNotHaveDuplicates().hasSizeGreaterThanOrEqualTo(holders.size());
    assertThat(after).allMatch(node -> holders.contains(node) || sound.contains(node));
    assertThat(gone.containsAll(forgotten)).isTrue();
    assertThat(forgotten.isEmpty() || PLACEMENT.isSafe(sound)).isTrue();
  }

  @Property(tries = 50)
  void copiesInOneFailureDomainAreMovedApartWithoutLeavingTheirLanes(@ForAll long seed) {
    List<Integer> output = moved(new Repair.Need(file(seed, 0, 1), 2, List.of()), Set.of());
    List<Integer> chunk = moved(new Repair.Need(file(seed, 0, 1, 2), 3, LANES), Set.of());

    assertThat(output).hasSize(2).anyMatch(node -> node > 2);
    assertThat(chunk).hasSize(3).anyMatch(node -> node > 2);
    assertThat(LANES).allMatch(lane -> lane.stream().anyMatch(chunk::contains));
  }

  @Property(tries = 50)
  void aLastCopyIsJoinedInAnotherRackOrElseOnAnotherHost(@ForAll long seed) {
    // Nodes 0 to 5 are in one rack, on two hosts.
    Placement racked = placement(id -> id < 6 ? "a" : "b");
    Repair.Need output = new Repair.Need(file(seed, 0, 6), 2, List.of());

    assertThat(repair(racked, Set.of(6), Set.of(), Set.of()).newHolders(output))
        .isIn(List.of(0, 7), List.of(0, 8));
    assertThat(repair(racked, Set.of(6, 7, 8), Set.of(), Set.of()).newHolders(output))
        .isIn(List.of(0, 3, 6), List.of(0, 4, 6), List.of(0, 5, 6));
  }

  @Property
  void aHolderThatIsUpGivesWayOnlyToAsManyVerifiedAndSafeCopies(
      @ForAll long seed,
      @ForAll @Size(min = 2, max = 3) Set<@IntRange(max = 2) Integer> holders,
      @ForAll @Size(max = 6) Set<@IntRange(max = 8) Integer> failing) {
    StoredFile file = file(seed).withHolders(List.copyOf(holders));

    List<Integer> after = moved(new Repair.Need(file, holders.size(), LANES), failing);

    List<Integer> sound = after.stream().filter(node -> !failing.contains(node)).toList();
    boolean isReplaced = sound.size() >= holders.size() && PLACEMENT.isSafe(sound);
    assertThat(after.containsAll(holders) || isReplaced).isTrue();
  }

  private static List<Integer> moved(Repair.Need need, Set<Integer> failing) {
    Repair repair = repair(Set.of(), Set.of(), failing);
    return repair.withoutSurplus(need, repair.newHolders(need));
  }

  private static Placement placement(IntFunction<String> racks) {
    List<NodeSpec> nodes =
        IntStream.range(0, 9)
            .mapToObj(
                id ->
                    new NodeSpec(
                        id, "n", "mid", 0, "host" + id / 3, "", 0, 2, 1, 1, "", racks.apply(id)))
            .toList();
    return new Placement(new PoolSpec("test", nodes, List.of(), null, "", 0, false));
  }

  private static Repair repair(Set<Integer> gone, Set<Integer> longGone, Set<Integer> failing) {
    return repair(PLACEMENT, gone, longGone, failing);
  }

  private static Repair repair(
      Placement placement, Set<Integer> gone, Set<Integer> longGone, Set<Integer> failing) {
    Set<Integer> live = new HashSet<>(IntStream.range(0, 9).boxed().toList());
    live.removeAll(gone);
    return new Repair(
        placement,
        (node, file) -> live.contains(node) && !failing.contains(node),
        live,
        gone,
        longGone);
  }

  private static StoredFile file(long seed, Integer... holders) {
    return new StoredFile("part", new Digest(seed, seed), 1, 1, List.of(holders));
  }
}
