package carpool.node.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.CallServer;
import carpool.link.PoolSecret;
import carpool.link.Threads;
import carpool.metadata.Pool;
import carpool.metadata.client.Ensemble;
import carpool.metadata.client.Session;
import carpool.metadata.common.Json;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import carpool.node.TestPool;
import carpool.node.store.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 keeps ZooKeeper. The paths and records here are those that the other releases use. */
@Timeout(120)
class MixedReleasesTest {
  private record Identity(String catalog, String pool) {}

  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;
  private PoolSecret secret;

  @BeforeEach
  void describePool() throws IOException {
    nodes = resources.add(new TestPool(dir, 3, 1 << 24));
    secret = PoolSecret.load(PoolSpec.secretDir(dir));
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void neitherACommandNorANodeWorksBesideAnEarlierReleasesNode() throws Exception {
    nodes.serve(0);
    Session session = session();
    writeEarlierIdentity(session);
    Pool earlier = resources.add(Pool.open(dir));
    try (CallServer daemon = earlierDaemon(1);
        Subscription member = earlier.membership().join(nodes.spec.node(1))) {
      assertThatThrownBy(() -> Pool.connect(dir))
          .isInstanceOf(UserError.class)
          .hasMessageContaining("earlier release");
      assertThatThrownBy(nodes.serve(2)::join).hasMessageContaining("n1 runs an earlier release");
      assertThat(readAsEarlierRelease(session).catalog()).isEqualTo("monday");
    }
    nodes.stop(2);

    nodes.start(2);

    assertThat(resources.add(Pool.connect(dir)).identity().stampOf(2).catalog())
        .isEqualTo("monday");
    assertThatThrownBy(() -> readAsEarlierRelease(session))
        .hasMessageContaining("This pool has been upgraded");
  }

  @Test
  void aMemberThatDoesNotAnswerHoldsTheUpgradeUpUntilItHasLeft() throws Exception {
    nodes.serve(0);
    Session session = session();
    writeEarlierIdentity(session);
    Subscription member = resources.add(Pool.open(dir)).membership().join(nodes.spec.node(1));
    CompletableFuture<Pool> joined = joinInBackground(nodes.serve(2));
    Thread.sleep(2_000);
    assertThat(readAsEarlierRelease(session).catalog()).isEqualTo("monday");
    assertThat(joined).isNotDone();

    member.close();

    joined.get(60, TimeUnit.SECONDS);
  }

  @Test
  void aKeeperThatWaitsForAnEarlierReleasesKeeperSaysSo() throws Exception {
    PoolSpec spec = nodes.spec;
    spec.with(spec.nodes(), List.of(0, 1, 2), spec.changes(), spec.pairs()).write(dir);
    resources.add(earlierDaemon(1));
    Node node = nodes.serve(0);
    joinInBackground(node);

    assertThat(node.refusal().get(30, TimeUnit.SECONDS))
        .hasMessageContaining("n1 runs an earlier release");
  }

  @Test
  void theEarlierReleasesAreLockedOutOfANewPool() throws Exception {
    nodes.start(0);
    Session session = session();

    assertThatThrownBy(() -> readAsEarlierRelease(session))
        .hasMessageContaining("This pool has been upgraded");
    // The first two releases fail on any tag that is not of three fields.
    assertThat(session.children("/tags")).anyMatch(tag -> !tag.contains("*"));
    assertThat(resources.add(Pool.connect(dir)).holdings().unfinishedJobs()).isEmpty();
  }

  @Test
  void aCommandThatKeepsItsSessionThroughTheUpgradeCanWriteNothing() throws Exception {
    Node node = nodes.serve(0);
    Session session = session();
    writeEarlierIdentity(session);
    // Each write of theirs begins by changing a receipt, or by creating one.
    for (String path : List.of("/receipts", "/receipts/used")) {
      if (session.stat(path) == null) {
        session.retrying(it -> it.multi(List.of(session.create(path, Session.EMPTY))));
      }
    }

    node.join();

    assertThat(session.stat("/receipts/used")).isNull();
    var write = List.of(session.create("/receipts/new", Session.EMPTY));
    assertThatThrownBy(() -> session.retrying(it -> it.multi(write))).isInstanceOf(UserError.class);
  }

  /** A catalog of format 6 may itself have been upgraded, which has changed that record. */
  @ParameterizedTest
  @CsvSource({"5, /write-receipts, 0", "6, /receipts-6, 0", "6, /receipts-6, 1"})
  void anEarlierCatalogIsUpgradedAndItsCommandsCanWriteNothing(
      int earlier, String receipts, int upgrades) throws Exception {
    Node node = nodes.serve(0);
    Session session = session();
    var ofThatRelease =
        List.of(
            session.create("/last/format", Json.toBytes(earlier)),
            session.create(receipts, Session.EMPTY),
            session.create(receipts + "/used", Session.EMPTY));
    session.retrying(it -> it.multi(ofThatRelease));
    for (int i = 0; i < upgrades; i++) {
      session.retrying(
          it -> it.setData(session.absolute("/last/format"), Json.toBytes(earlier), -1));
    }

    node.join();

    byte[] format =
        session.retrying(it -> it.getData(session.absolute("/last/format"), false, null));
    assertThat(Json.fromBytes(format, Integer.class)).isGreaterThan(earlier);
    assertThat(session.stat(receipts + "/used")).isNull();
    var write = List.of(session.create(receipts + "/new", Session.EMPTY));
    assertThatThrownBy(() -> session.retrying(it -> it.multi(write))).isInstanceOf(UserError.class);
  }

  @Test
  void aLaterReleasesCatalogIsRefused() throws Exception {
    nodes.start(0);
    Session session = session();
    session.retrying(it -> it.setData(session.absolute("/last/format"), Json.toBytes(1000), -1));

    assertThatThrownBy(() -> Pool.connect(dir)).hasMessageContaining("later release");
    assertThatThrownBy(nodes.serve(1)::join).hasMessageContaining("later release");
  }

  @Test
  void aNodeDoesNotJoinBesideOneWithAnotherJava() throws Exception {
    nodes.start(0);
    Pool other = resources.add(Pool.connect(dir));
    resources.add(other.membership().join(nodes.spec.node(1), "11"));

    assertThatThrownBy(nodes.serve(2)::join).hasMessageContaining("n1 runs on Java 11");
    assertThat(other.membership().live()).doesNotContain(2);
  }

  @Test
  void aNodesEntryNamesItsTimeZoneRules() throws Exception {
    nodes.start(0);

    assertThat(resources.add(Pool.connect(dir)).membership().javas().get(0))
        .contains(
            Runtime.version().feature() + " ", ZoneRulesProvider.getVersions("UTC").lastKey());
  }

  @Test
  void aNodeThatComesBackAfterOneWithAnotherJavaHasJoinedStops() throws Exception {
    Node node = nodes.serve(0);
    node.join();
    resources.add(resources.add(Pool.connect(dir)).membership().join(nodes.spec.node(1), "11"));
    Session session = session();

    session.retrying(it -> it.multi(List.of(session.delete("/live/0", -1))));

    assertThat(node.refusal().get(60, TimeUnit.SECONDS)).hasMessageContaining("n1 runs on Java 11");
  }

  private static CompletableFuture<Pool> joinInBackground(Node node) {
    CompletableFuture<Pool> joined = new CompletableFuture<>();
    Threads.start(
        "join",
        () -> {
          try {
            joined.complete(node.join());
          } catch (InterruptedException | RuntimeException e) {
            joined.completeExceptionally(e);
          }
        });
    return joined;
  }

  /** It does not know the question that this release asks. */
  private CallServer earlierDaemon(int node) throws IOException {
    return CallServer.tcp(secret, nodes.spec.node(node).socketAddress(), new Services());
  }

  private Session session() {
    return resources.add(new Session(Ensemble.of(() -> nodes.spec, secret), Duration.ofMinutes(1)));
  }

  private void writeEarlierIdentity(Session session) {
    byte[] record = Json.toBytes(new Identity("monday", nodes.spec.id()));
    session.retrying(it -> it.multi(List.of(session.create("/last/identity", record))));
  }

  /** Releases 0.3.0 and 0.4.0 begin each session with this. */
  private static Identity readAsEarlierRelease(Session session) {
    byte[] record =
        session.retrying(it -> it.getData(session.absolute("/last/identity"), false, null));
    return Json.fromBytes(record, Identity.class);
  }
}
