package carpool.metadata.membership;

import static carpool.metadata.LocalKeepers.await;
import static carpool.metadata.LocalKeepers.sleep;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.client.Ensemble;
import carpool.metadata.client.Session;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.ZnodePaths;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LeaderElectionTest extends OneKeeper {
  private final List<String> events = new CopyOnWriteArrayList<>();

  @Test
  void aLeaderThatIsCutOffIsReplacedAndLearnsOfIt() {
    stand(keepers.connect(wire), 1);
    await("1 leads", () -> events.contains("1 won"));
    pool.journal().takeOver(0).publishDriver(new DriverAddress(1, 1, "url", true));
    Subscription second = stand(pool, 2);

    wire.silence(true);
    await("2 leads", () -> events.contains("2 won"));
    assertThat(pool.membership().driver(0)).isEmpty();
    wire.silence(false);
    await("1 knows", () -> events.contains("1 lost"));
    second.close();
    await("1 leads again", () -> events.size() == 4);
    assertThat(events).containsExactly("1 won", "2 won", "1 lost", "1 won");
  }

  @Test
  void aLeaderOutlastsAnOutageOfZooKeeperThatIsLongerThanItsSession() {
    stand(pool, 1);
    await("1 leads", () -> events.contains("1 won"));
    DriverAddress driver = new DriverAddress(1, 1, "url", true);
    pool.journal().takeOver(0).publishDriver(driver);
    stand(keepers.connect(), 2);

    keepers.stopAll();
    sleep(Duration.ofMillis(2L * Ensemble.SESSION_TIMEOUT_MILLIS));
    keepers.startAll();
    sleep(Duration.ofMillis(Ensemble.SESSION_TIMEOUT_MILLIS + 2_000));
    assertThat(events).containsExactly("1 won");
    assertThat(pool.membership().driver(0)).contains(driver);
  }

  @Test
  void aLeaderWhosePoolIsClosedIsReplaced() {
    Pool first = keepers.connect();
    stand(first, 1);
    await("1 leads", () -> events.contains("1 won"));
    stand(pool, 2);
    first.close();
    try (Session session = newSession()) {
      await("2 leads", () -> events.contains("2 won"));
      assertThat(session.children(ZnodePaths.RECEIPTS)).hasSize(1);
    }
    assertThat(events).containsExactly("1 won", "2 won");
  }

  @Test
  void aLeaderThatResignsWhileDisconnectedIsStillReplaced() {
    Pool first = keepers.connect();
    Subscription candidacy = stand(first, 1);
    Subscription presence = first.membership().join(keepers.spec.node(0));
    await("1 leads", () -> events.contains("1 won") && !pool.membership().live().isEmpty());
    stand(pool, 2);
    keepers.stopAll();
    candidacy.close();
    presence.close();
    keepers.startAll();
    await("2 leads", () -> events.contains("2 won") && pool.membership().live().isEmpty());
    assertThat(events).containsExactly("1 won", "2 won");
  }

  /** A resignation can take so long to reach ZooKeeper that the node stands again first. */
  @Test
  void aNodeThatStandsAgainDoesNotTakeOverTheSeatThatItIsGivingUp() {
    Subscription earlier = stand(pool, 1);
    await("1 leads", () -> events.contains("1 won"));
    var neverPasses = new Membership.Preference(Duration.ZERO, CompletableFuture::new);
    pool.membership().elect(0, 1, Duration.ZERO, neverPasses, () -> events.add("again"), () -> {});
    stand(keepers.connect(), 2);

    earlier.close();

    await("another leads", () -> events.contains("2 won") || events.contains("again"));
    assertThat(events).containsExactly("1 won", "2 won");
  }

  @Test
  void aLeaderWhoseSessionExpiresKeepsItsDriverIfItIsBackWithinTheGrace() {
    Pool first = keepers.connect(wire);
    stand(first, 1);
    await("1 leads", () -> events.contains("1 won"));
    DriverAddress driver = new DriverAddress(1, 1, "url", true);
    pool.journal().takeOver(0).publishDriver(driver);
    stand(pool, 2, Duration.ofMinutes(5));

    try (Session session = newSession()) {
      String seat = ZnodePaths.of(ZnodePaths.LEADERS, 0);
      wire.silence(true);
      await("the seat is empty", () -> session.stat(seat) == null);
      wire.silence(false);
      await("the seat is taken", () -> session.stat(seat) != null);
    }
    assertThat(events).containsExactly("1 won");
    assertThat(pool.membership().driver(0)).contains(driver);
  }

  @Test
  void aLeaderThatStaysAwayIsReplacedAfterTheGrace() {
    Pool first = keepers.connect();
    stand(first, 1);
    await("1 leads", () -> events.contains("1 won"));
    stand(pool, 2, Duration.ofSeconds(1));
    first.close();
    await("2 leads", () -> events.contains("2 won"));
  }

  @Test
  void aVacantSeatGoesToAPreferredCandidateThatPassesItsCheck() {
    Subscription first = stand(pool, 1);
    await("1 leads", () -> events.contains("1 won"));
    CompletableFuture<Void> failedCheck = new CompletableFuture<>();
    CompletableFuture<Void> passedCheck = new CompletableFuture<>();
    stand(2, new Membership.Preference(Duration.ofHours(1), Membership.Preference.NONE.check()));
    stand(3, new Membership.Preference(Duration.ZERO, () -> failedCheck));
    Subscription fit =
        stand(4, new Membership.Preference(Duration.ofMillis(500), () -> passedCheck));

    first.close();
    passedCheck.complete(null);
    await("4 leads", () -> events.contains("4 won"));
    fit.close();
    failedCheck.complete(null);
    await("3 leads, for want of a better", () -> events.contains("3 won"));
    assertThat(events).containsExactly("1 won", "4 won", "3 won");
  }

  private Subscription stand(int node, Membership.Preference preference) {
    return keepers
        .connect()
        .membership()
        .elect(0, node, Duration.ZERO, preference, () -> events.add(node + " won"), () -> {});
  }

  private Subscription stand(Pool client, int node) {
    return stand(client, node, Duration.ZERO);
  }

  private Subscription stand(Pool client, int node, Duration grace) {
    return client
        .membership()
        .elect(0, node, grace, () -> events.add(node + " won"), () -> events.add(node + " lost"));
  }
}
