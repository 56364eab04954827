package carpool.node.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Calls;
import carpool.link.UnreachableException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectivityCheckTest {
  private static final List<Integer> WIDE_POD = IntStream.range(1, 600).boxed().toList();

  @Test
  void aCandidateInAWidePodAsksTheSameFewPeersUntilTheyAnswer() {
    Set<Integer> asked = ConcurrentHashMap.newKeySet();
    Calls failingAtFirst =
        (node, request, meter) ->
            asked.add(node)
                ? CompletableFuture.failedFuture(new UnreachableException("not yet", null))
                : CompletableFuture.completedFuture(new byte[0]);

    assertThat(new ConnectivityCheck(failingAtFirst, () -> WIDE_POD).start().join()).isTrue();
    assertThat(asked).hasSize(20);
  }
}
