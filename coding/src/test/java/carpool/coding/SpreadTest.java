package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpreadTest {
  private static final List<Integer> ALL = List.of(0, 1, 2, 3);
  private static final Map<Integer, Spread.Pod> IDLE =
      ALL.stream().collect(Collectors.toMap(pod -> pod, pod -> new Spread.Pod(10, 0)));

  @Test
  void jobsThatShareNothingGetAPodEach() {
    assertThat(Spread.of(jobs(4, 100, 50, 4), IDLE).values())
        .containsExactlyInAnyOrderElementsOf(ALL);
  }

  @Test
  void sharersStayTogetherWhileTheLinkIsTheLimit() {
    Map<String, Integer> pods = Spread.of(jobs(8, 100, 50, 2), IDLE);

    assertThat(List.of("0", "2", "4", "6")).extracting(pods::get).containsOnly(pods.get("0"));
    assertThat(List.of("1", "3", "5", "7")).extracting(pods::get).containsOnly(pods.get("1"));
    assertThat(pods.get("0")).isNotEqualTo(pods.get("1"));
  }

  @Test
  void sharersPartWhenCoresAreTheLimit() {
    assertThat(Spread.of(jobs(4, 100, 0.1, 1), IDLE).values())
        .containsExactlyInAnyOrderElementsOf(ALL);
  }

  @Test
  void aJobAvoidsBusyPodsAndThoseThatItMayNotUse() {
    Map<Integer, Spread.Pod> pods =
        Map.of(0, new Spread.Pod(10, 0), 1, new Spread.Pod(10, 500), 2, new Spread.Pod(10, 100));

    assertThat(Spread.of(List.of(new Spread.Job("a", 1, Map.of(), List.of(1, 2))), pods))
        .containsEntry("a", 2);
  }

  private static List<Spread.Job> jobs(
      int count, double coreSeconds, double linkSeconds, int shuffles) {
    return IntStream.range(0, count)
        .mapToObj(
            i -> new Spread.Job("" + i, coreSeconds, Map.of("s" + i % shuffles, linkSeconds), ALL))
        .toList();
  }
}
