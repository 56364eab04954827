package carpool.shuffle.health;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Member;
import carpool.link.Calls;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DrainingNodeTest {
  @Test
  void theDashboardHearsOfADrainingNodeOnlyIfItHasAFault() {
    NodeTracker pod = podOfOneNode();
    assertThat(pod.isAvailable(0)).isTrue();

    pod.membership().setDraining(0, true);
    assertThat(pod.isAvailable(0)).isFalse();
    assertThat(pod.troubles()).isEmpty();

    pod.executors().setSilent(0, true);
    assertThat(pod.troubles()).isEqualTo(Map.of(0, "its executor does not answer"));
  }

  private static NodeTracker podOfOneNode() {
    StoppedClock loop = new StoppedClock(new ArrayDeque<>());
    Calls answering = (node, request, meter) -> CompletableFuture.completedFuture(new byte[0]);
    NodeTracker pod =
        new NodeTracker(
            List.of(new NodeTracker.Node(new Member(0, 1), "n0", "h0")),
            1,
            loop,
            answering,
            new Random(0));
    pod.executors().setPresent(0, true);
    while (!loop.due.isEmpty()) {
      loop.due.remove().run();
    }
    return pod;
  }

  /** No time passes, so what is scheduled for later never runs. */
  private record StoppedClock(Queue<Runnable> due) implements Loop {
    @Override
    public void execute(Runnable action) {
      due.add(action);
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {}

    @Override
    public long nowMillis() {
      return 0;
    }
  }
}
