package carpool.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.UnreachableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RollCallTest {
  private static final int SILENT = 0;

  private final CompletableFuture<Void> silence = new CompletableFuture<>();
  private final List<Integer> called = new ArrayList<>();

  @Test
  void aSilentHolderIsPassedOverAndStillGivenInTheEnd() {
    RollCall holders = rollCall(SILENT, 1);
    assertThat(holders.next().holder()).isEqualTo(1);

    silence.completeExceptionally(new UnreachableException("silent"));
    assertThat(holders.next().reply()).isCompletedExceptionally();
    assertThat(holders.hasNext()).isFalse();
  }

  @Test
  void nobodyIsCalledInVain() {
    RollCall holders = rollCall(1, 2);
    assertThat(List.of(holders.next().holder(), holders.next().holder())).containsExactly(1, 2);
    assertThat(called).containsExactly(1);
  }

  private RollCall rollCall(Integer... holders) {
    return new RollCall(
        List.of(holders),
        holder -> {
          called.add(holder);
          return holder == SILENT ? silence : CompletableFuture.completedFuture(null);
        });
  }
}
