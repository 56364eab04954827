package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  private static final int PARTITIONS = 34 * 10;

  private final List<Member> members = Pod.DEFAULT.members();
  private final Set<Integer> everyone = Pod.DEFAULT.shares().keySet();
  private final int[] dealt = Ownership.deal(PARTITIONS, members, everyone);

  @Test
  void dealsByCapacityAndInTurn() {
    assertByCapacity(dealt, members, 0);
    for (int partition = 1; partition < PARTITIONS; partition++) {
      assertThat(dealt[partition]).isNotEqualTo(dealt[partition - 1]);
    }
  }

  @Test
  void onlyADeadNodesPartitionsMove() {
    Set<Integer> live = new HashSet<>(everyone);
    live.remove(14);
    int[] after = Ownership.deal(PARTITIONS, members, live);
    for (int partition = 0; partition < PARTITIONS; partition++) {
      assertThat(after[partition] == dealt[partition]).isEqualTo(dealt[partition] != 14);
    }
    assertByCapacity(after, members.subList(0, 14), 1);
  }

  @Test
  void evenOrEmptyPartitionsGoByCapacity() {
    long[] bytes = new long[PARTITIONS];
    assertByCapacity(Ownership.bySize(bytes, members), members, 0);
    Arrays.fill(bytes, 1000);
    assertByCapacity(Ownership.bySize(bytes, members), members, 0);
  }

  @Test
  void aHotPartitionHasALargeNodeToItself() {
    long[] bytes = new long[PARTITIONS];
    Arrays.fill(bytes, 1000);
    bytes[17] = 150_000;
    int[] owners = Ownership.bySize(bytes, members);
    assertThat(members.get(owners[17]).capacity()).isEqualTo(4);
    assertThat(owners).containsOnlyOnce(owners[17]);
  }

  @Test
  void twinsDifferFromOwnersAndObeyTheRule() {
    int[] twins = Ownership.twins(dealt, members, (owner, twin) -> owner % 3 != twin % 3);
    for (int partition = 0; partition < PARTITIONS; partition++) {
      assertThat(twins[partition] % 3).isNotEqualTo(dealt[partition] % 3);
    }
    assertByCapacity(twins, members, 1);
    assertThat(Ownership.twins(new int[] {0}, members.subList(0, 1), (owner, twin) -> true))
        .containsExactly(Ownership.NONE);
  }

  private static void assertByCapacity(int[] owners, List<Member> members, double slack) {
    new Pod(members)
        .shares()
        .forEach(
            (node, share) ->
                assertThat((double) Arrays.stream(owners).filter(owner -> owner == node).count())
                    .isCloseTo(share * owners.length, within(slack + 1e-9)));
  }
}
