package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PodsTest {
  @Property(tries = 200)
  void podsDifferByAtMostOneNodeOfEachClassAndInAll(
      @ForAll @IntRange(max = 60) int small,
      @ForAll @IntRange(min = 12, max = 200) int mid,
      @ForAll @IntRange(max = 60) int large,
      @ForAll @IntRange(min = 1, max = 12) int pods,
      @ForAll @IntRange(min = 1, max = 30) int hosts,
      @ForAll boolean together) {
    List<Member> nodes = nodes(1, small, mid, large);

    int[] podOf = Pods.divide(nodes, node -> "host" + node % hosts, pods, together);

    for (Predicate<Member> kind :
        List.<Predicate<Member>>of(
            m -> true, m -> m.capacity() == 1, m -> m.capacity() == 2, m -> m.capacity() == 4)) {
      IntSummaryStatistics counts =
          IntStream.range(0, pods)
              .map(pod -> (int) inPod(nodes, podOf, pod).stream().filter(kind).count())
              .summaryStatistics();
      assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void aPodSpansHostsUnlessAskedOtherwise() {
    List<Member> nodes = nodes(40, 2, 10, 3);
    Function<Integer, String> hostOf = node -> "host" + node / 15;

    int[] spread = Pods.divide(nodes, hostOf, 40, false);
    int[] together = Pods.divide(nodes, hostOf, 40, true);

    for (int pod = 0; pod < 40; pod++) {
      assertThat(inPod(nodes, spread, pod).stream().map(Member::node).map(hostOf).distinct())
          .hasSizeGreaterThanOrEqualTo(12);
      assertThat(inPod(nodes, together, pod).stream().map(Member::node).map(hostOf).distinct())
          .hasSize(1);
    }
  }

  private static List<Member> inPod(List<Member> nodes, int[] podOf, int pod) {
    return nodes.stream().filter(member -> podOf[member.node()] == pod).toList();
  }

  private static List<Member> nodes(int times, int small, int mid, int large) {
    List<Member> nodes = new ArrayList<>();
    for (int i = 0; i < times * (small + mid + large); i++) {
      int place = i % (small + mid + large);
      nodes.add(new Member(i, place < small ? 1 : place < small + mid ? 2 : 4));
    }
    return nodes;
  }
}
