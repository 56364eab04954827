package carpool.metadata.membership;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.LocalKeepers;
import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.journal.Attempt;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class MembershipTest extends OneKeeper {
  @Test
  void aNodeIsLiveForEveryoneOnceItsJoinReturns() {
    assertThat(seenRightAfter(slow -> slow.join(keepers.spec.node(0)), Membership::live))
        .containsExactly(0);
  }

  @Test
  void aPodIsDrivenForEveryoneOnceItsDriverHasSaidSo() {
    assertThat(seenRightAfter(slow -> slow.drive(3, 1), Membership::drivenPods)).containsExactly(3);
  }

  @Test
  void aDriverIsReadyOnlyWhileItsProcessLives() {
    Pool driver = keepers.connect(wire);
    Attempt attempt = driver.journal().takeOver(0);
    driver.membership().drive(0, attempt.epoch());
    attempt.publishDriver(new DriverAddress(attempt.epoch(), DriverAddress.CREW, "url", true));
    assertThat(pool.membership().drivers().get(0).ready()).isTrue();

    driver.close();

    assertThat(pool.membership().drivers().get(0).ready()).isFalse();
  }

  /** What another client reads as soon as a client whose requests are delayed has announced. */
  private Set<Integer> seenRightAfter(
      Consumer<Membership> announce, Function<Membership, Set<Integer>> read) {
    Membership slow = keepers.connect(wire).membership();
    slow.live();
    wire.silence(true);
    CompletableFuture<Set<Integer>> seen =
        CompletableFuture.supplyAsync(
            () -> {
              announce.accept(slow);
              return read.apply(pool.membership());
            });
    LocalKeepers.sleep(Duration.ofSeconds(1));
    wire.silence(false);
    return seen.join();
  }
}
