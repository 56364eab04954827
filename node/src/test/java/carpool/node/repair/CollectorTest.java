package carpool.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.metadata.Inventory;
import carpool.metadata.spec.StoredFile;
import carpool.node.Eventually;
import carpool.node.store.BlobStore.Claimant;
import carpool.node.store.TestStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The races between collection and commit, played one step at a time on node 0. */
class CollectorTest {
  private static final byte[] BYTES = TestStore.randomBytes(100, 1);
  private static final Digest DIGEST = Digest.of(BYTES);
  private static final Duration GRACE = Duration.ofSeconds(10);

  @TempDir Path dir;
  private TestStore node;
  private Collector collector;
  private final Set<String> leases = new HashSet<>();
  private final Set<String> jobs = new HashSet<>();
  private final List<StoredFile> committed = new ArrayList<>();
  private final Set<Integer> intactPeers = new HashSet<>();
  private Supplier<Inventory> secondKeeper = this::inventory;

  @BeforeEach
  void restart() throws IOException {
    node = new TestStore(dir, 1 << 20);
    collector = new Collector(0, node.store, blob -> false, GRACE, node.clockNanos::get);
  }

  @Test
  void aFileIsKeptWhileAJobThatMayHaveWrittenItIsUnfinished() throws IOException {
    jobs.add("writer");
    node.put(BYTES, Claimant.ANY);
    assertThat(survives(Duration.ofDays(1))).isTrue();

    jobs.clear();
    jobs.add("a later job");
    assertThat(survives(Duration.ZERO)).isFalse();
    assertThat(node.disk.usedBytes()).isZero();
  }

  @Test
  void jobsThatRecurUnderTheirNamesDoNotKeepGarbageForEver() throws IOException {
    jobs.addAll(Set.of("hourly", "daily"));
    node.put(BYTES, Claimant.ANY);
    assertThat(survives(Duration.ofDays(1))).isTrue();

    jobs.remove("hourly");
    assertThat(survives(Duration.ofDays(1))).isTrue();

    jobs.add("hourly");
    jobs.remove("daily");
    assertThat(survives(Duration.ZERO)).isFalse();
  }

  @Test
  void aCommittedFileIsKept() throws IOException {
    node.put(BYTES, Claimant.ANY);
    commit(0, 1);
    assertThat(survives(Duration.ofDays(1))).isTrue();
  }

  @Test
  void aFailedLoadGoesAtOnceEvenDuringANight() throws IOException {
    jobs.add("night");
    leases.add("load");
    node.put(BYTES, Claimant.LOAD);
    assertThat(survives(Duration.ofDays(1))).isTrue();

    leases.clear();
    assertThat(survives(Duration.ZERO)).isFalse();
  }

  @Test
  void aReplacedTableStaysForTheJobsThatMayBeReadingIt() throws IOException {
    node.put(BYTES, Claimant.LOAD);
    commit(0, 1);
    collect();
    jobs.add("reader");
    committed.clear();
    assertThat(survives(Duration.ofDays(1))).isTrue();

    jobs.clear();
    assertThat(survives(Duration.ZERO)).isFalse();
  }

  @Test
  void garbageThatIsClaimedAgainIsProtectedAfresh() throws IOException {
    node.put(BYTES, Claimant.ANY);
    collect();
    jobs.add("the same job again");
    node.store.confirm(DIGEST, Claimant.ANY);
    assertThat(survives(Duration.ofDays(1))).isTrue();
  }

  @Test
  void aClaimBetweenTheInventoryAndTheDeletionWins() throws IOException {
    node.put(BYTES, Claimant.LOAD);
    collector.collect(
        () -> {
          Inventory stale = inventory();
          Eventually.holds(() -> assertThat(node.store.confirm(DIGEST, Claimant.LOAD)).isTrue());
          return stale;
        },
        this::inventory,
        this::quorum,
        (peer, digest) -> true);
    assertThat(node.file(DIGEST)).exists();
  }

  @Test
  void oneInventoryThatMissesAReferenceDeletesNothing() throws IOException {
    node.put(BYTES, Claimant.ANY);
    collect();
    assertThat(collector.hasGarbageInGrace()).isTrue();
    commit(0, 1);
    assertThat(survives(Duration.ofDays(1))).isTrue();
  }

  @Test
  void anUnlistedCopyStaysUntilEveryHolderHasVerifiedItsOwn() throws IOException {
    node.put(BYTES, Claimant.ANY);
    commit(1, 2);
    intactPeers.add(1);
    assertThat(survives(Duration.ofDays(1))).isTrue();

    intactPeers.add(2);
    assertThat(survives(Duration.ZERO)).isFalse();
  }

  @Test
  void aRestartDoesNotForgetThatALoadIsUnderWay() throws IOException {
    leases.add("load");
    node.put(BYTES, Claimant.LOAD);
    restart();
    assertThat(survives(Duration.ofDays(1))).isTrue();
  }

  @Test
  void aPoolThatKnowsNoFileIsNotBelievedAtOnce() throws IOException {
    node.put(BYTES, Claimant.ANY);
    restart();
    assertThat(survives(Collector.EMPTY_POOL_GRACE.dividedBy(2))).isTrue();
    assertThat(survives(Collector.EMPTY_POOL_GRACE)).isFalse();
  }

  @Test
  void aBlobThatASecondKeeperListsIsKept() throws IOException {
    node.put(BYTES, Claimant.ANY);
    commit(0, 1);
    Inventory right = inventory();
    secondKeeper = () -> right;
    committed.clear();
    assertThat(survives(Duration.ofDays(1))).isTrue();

    secondKeeper = this::inventory;
    assertThat(survives(Duration.ZERO)).isFalse();
  }

  @Test
  void aLoadThatOnlyASecondKeeperKnowsOfIsWaitedFor() throws IOException {
    leases.add("load");
    node.put(BYTES, Claimant.LOAD);
    Inventory right = inventory();
    secondKeeper = () -> right;
    leases.clear();
    assertThat(survives(Duration.ofDays(1))).isTrue();

    secondKeeper = this::inventory;
    assertThat(survives(Duration.ZERO)).isFalse();
  }

  private boolean survives(Duration time) throws IOException {
    collect();
    node.clockNanos.addAndGet(time.toNanos());
    collect();
    return Files.exists(node.file(DIGEST));
  }

  private void collect() throws IOException {
    collector.collect(
        this::inventory,
        this::inventory,
        this::quorum,
        (peer, digest) -> intactPeers.contains(peer));
  }

  private List<Inventory> quorum() {
    return List.of(inventory(), secondKeeper.get());
  }

  private void commit(Integer... holders) {
    committed.add(new StoredFile("part", DIGEST, BYTES.length, 1, List.of(holders)));
  }

  private Inventory inventory() {
    return new Inventory(
        Set.copyOf(leases), Set.copyOf(jobs), List.of(), List.copyOf(committed), List.of());
  }
}
