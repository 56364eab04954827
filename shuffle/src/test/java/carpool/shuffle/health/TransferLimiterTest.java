package carpool.shuffle.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransferLimiterTest {
  private long nowMillis;
  private final TransferLimiter flows = new TransferLimiter(() -> nowMillis);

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
          1,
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

  @Test
  void copiesAreLimitedByWhatTheLinkCarriesNowAndNotByWhatItWasMeasuredAt() {
    flows.setLink(1000e6 / 8, 40);
    assertThat(mostCopiesAtOnce(1000e6 / 8)).isGreaterThan(100);
    assertThat(flows.sourcesForANode()).isGreaterThan(1);

    nowMillis += 30_000;

    assertThat(mostCopiesAtOnce(40e6 / 8)).isLessThan(25);
  }

  @Test
  void aCopyThatCrawlsAlsoLimitsPullsForAWhile() {
    flows.setLink(1000e6 / 8, 40);

    mostCopiesAtOnce(4e6 / 8);

    assertThat(flows.sourcesForANode()).isEqualTo(1);
    nowMillis += 120_000;
    assertThat(flows.sourcesForANode()).isGreaterThan(1);
  }

  /** Copies 1,000 files of 1 MB, whose flows share the link equally. */
  private int mostCopiesAtOnce(double bytesPerSecond) {
    long fileBytes = 1_000_000;
    List<CompletableFuture<Long>> begun = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      flows.copy(
          fileBytes,
          () -> {
            begun.add(new CompletableFuture<>());
            return begun.get(begun.size() - 1);
          });
    }
    int most = 0;
    while (!begun.isEmpty()) {
      List<CompletableFuture<Long>> together = List.copyOf(begun);
      begun.clear();
      most = Math.max(most, together.size());
      nowMillis += (long) (1000 * together.size() * fileBytes / bytesPerSecond);
      together.forEach(copy -> copy.complete(fileBytes));
    }
    return most;
  }
}
