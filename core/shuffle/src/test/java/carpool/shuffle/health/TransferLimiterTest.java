package carpool.shuffle.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransferLimiterTest {
  private final TransferLimiter flows = new TransferLimiter();

  @Test
  void onlyASlowLinkLimitsANodesSources() {
    flows.setLink(28e6 / 8, 15);
    assertThat(flows.sourcesForANode()).isEqualTo(1);

    flows.setLink(200e6 / 8, 15);
    assertThat(flows.sourcesForANode()).isEqualTo(4);
  }

  @Test
  void aCopyThatEndsInAnyWayLetsTheNextBegin() {
    flows.setLink(1, 15);
    List<CompletableFuture<Long>> begun = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      flows.copy(
          () -> {
            begun.add(new CompletableFuture<>());
            return begun.get(begun.size() - 1);
          });
    }
    assertThat(begun).hasSize(4);

    begun.get(0).complete(1L);
    begun.get(1).completeExceptionally(new IllegalStateException());

    assertThat(begun).hasSize(6);
  }
}
