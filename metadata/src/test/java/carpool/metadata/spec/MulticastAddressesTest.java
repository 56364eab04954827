package carpool.metadata.spec;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Pair;
import carpool.link.Groups;
import carpool.metadata.SamplePools;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MulticastAddressesTest {
  @ParameterizedTest(name = "{0},{1},{2}")
  @CsvSource({"20, 100, 30, 0.10", "80, 400, 120, 0.03"})
  void aCardHearsLittleOfAWidePod(int small, int mid, int large, double maxShare) {
    PoolSpec spec = pod(small, mid, large);
    Groups groups = spec.multicastGroups();
    Set<InetSocketAddress> addresses = new HashSet<>();
    spec.nodes().forEach(node -> addresses.addAll(groups.joinedBy(node.id())));

    assertThat(addresses).hasSizeLessThanOrEqualTo(4096);
    assertThat(largestShareHeard(spec, (one, other) -> 1)).as("of frames").isLessThan(maxShare);
    assertThat(largestShareHeard(spec, (one, other) -> one.capacity() * other.capacity()))
        .as("of bytes")
        .isLessThan(maxShare);
  }

  @Test
  void aSmallPodHasOneAddress() {
    PoolSpec spec = pod(8, 40, 12);
    Groups groups = spec.multicastGroups();

    assertThat(groups.joinedBy(7)).containsExactly(spec.multicastGroup(), spec.multicastGroup(0));
    assertThat(groups.reaching(List.of(0, 59))).isEqualTo(spec.multicastGroup(0));
    assertThat(spec.nodes()).allMatch(node -> groups.blockOf(node.id()) == 0);
  }

  @Test
  void receiversOfManyBlocksAndUnknownOnesAreReachedByWiderAddresses() {
    PoolSpec spec = pod(21, 100, 30);
    Groups groups = spec.multicastGroups();

    assertThat(groups.reaching(spec.nodes().stream().map(NodeSpec::id).toList()))
        .isEqualTo(spec.multicastGroup(0));
    assertThat(groups.reaching(List.of(3, 151))).isEqualTo(spec.multicastGroup());
    assertThat(spec.nodes())
        .as("the spare too")
        .allMatch(n -> groups.joinedBy(n.id()).contains(groups.reaching(List.of(n.id(), 77))));
  }

  @Test
  void aReplacementJoinsTheBlockOfTheNodeThatDrainsAndMovesNobody() {
    PoolSpec before = pod(20, 100, 30);
    List<NodeSpec> nodes = new ArrayList<>(before.nodes());
    nodes.add(SamplePools.node(150, 2, "127.0.0.1"));
    Changes draining = new Changes(2, 0, List.of(40), List.of(), Map.of(40, 150), List.of());

    Groups old = before.multicastGroups();
    Groups after = before.with(nodes, List.of(0), draining, before.pairs()).multicastGroups();

    assertThat(before.nodes()).allMatch(n -> after.joinedBy(n.id()).equals(old.joinedBy(n.id())));
    assertThat(after.joinedBy(150)).isEqualTo(old.joinedBy(40));
  }

  /** Sends to every two pairs, and checks that both of them hear it. */
  private static double largestShareHeard(PoolSpec spec, ToDoubleBiFunction<Pair, Pair> traffic) {
    Groups groups = spec.multicastGroups();
    List<Set<InetSocketAddress>> joined =
        spec.nodes().stream().map(node -> groups.joinedBy(node.id())).toList();
    List<Pair> pairs = spec.pairsOf(0);
    Map<InetSocketAddress, Double> sent = new HashMap<>();
    for (int i = 0; i < pairs.size(); i++) {
      for (Pair other : pairs.subList(0, i)) {
        List<Integer> receivers =
            Stream.concat(pairs.get(i).nodes().stream(), other.nodes().stream()).toList();
        InetSocketAddress address = groups.reaching(receivers);
        assertThat(receivers.stream().allMatch(n -> joined.get(n).contains(address))).isTrue();
        sent.merge(address, traffic.applyAsDouble(pairs.get(i), other), Double::sum);
      }
    }
    double total = sent.values().stream().mapToDouble(Double::doubleValue).sum();
    return joined.stream()
        .mapToDouble(heard -> heard.stream().mapToDouble(a -> sent.getOrDefault(a, 0.0)).sum())
        .map(heard -> heard / total)
        .max()
        .orElseThrow();
  }

  private static PoolSpec pod(int small, int mid, int large) {
    return SamplePools.onePod(small, mid, large, id -> "127.0.0.1");
  }
}
