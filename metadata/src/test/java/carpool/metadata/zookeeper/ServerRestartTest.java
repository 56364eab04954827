package carpool.metadata.zookeeper;

import static carpool.metadata.LocalKeepers.await;
import static carpool.metadata.LocalKeepers.sleep;
import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.LocalKeepers;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Table;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.ZooKeeperPort;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A ZooKeeper server restarts while another is down. */
class ServerRestartTest {
  /** Several times what a majority needs to form a quorum when nothing stops it. */
  private static final Duration LONG_ENOUGH_TO_ELECT = Duration.ofSeconds(4);

  private static final int NODES_OF_LARGE_POOL = 16;

  @TempDir Path dir;
  private LocalKeepers servers;

  /** Ways to go back in time that leave more of the original folder than a plain copy does. */
  enum Rollback {
    /** As by {@code rsync -a --inplace --delete}: unchanged files are not touched. */
    CHANGED_FILES_ONLY,
    END_OF_LOG_LOST,
    /** Files keep their inodes, and nothing in the folder shows that it has gone back. */
    BLOCK_SNAPSHOT
  }

  @AfterEach
  void stop() {
    servers.close();
  }

  @Test
  void aServerThatRestartsWaitsForTheOneThatIsDownAndThenGoesOnByItself() throws IOException {
    start(3);
    servers.stop(2);
    commit("a");
    restart(1);
    assertNoneServes();
    servers.startAll();
    servers.stop(2);
    commit("b");
    restart(0, 1);
    assertNoneServes();

    servers.startAll();
    assertTablesOn(2, "first", "a", "b");
  }

  /** Of servers with equal logs, the one with the highest id wins each election that it is in. */
  @Test
  void aServerThatNobodyCanFollowLetsAnotherLead() throws IOException {
    servers = new LocalKeepers(dir, 3).startAll();
    servers.stop(2);
    int leader = servers.leader();
    Peer unreachable = servers.startAll().keeper(2).peer();
    long round = unreachable.getCurrentVote().getElectionEpoch();
    try (Socket squatter = new Socket()) {
      squatter.setReuseAddress(true);
      squatter.bind(ZooKeeperPort.QUORUM.address(servers.spec.node(2)));
      squatter.setReuseAddress(false); // Now the server cannot listen there.

      servers.stop(leader);
      LocalKeepers.sleep(Duration.ofSeconds(12));
      assertThat(unreachable.getCurrentVote().getElectionEpoch() - round)
          .as("elections that it has won")
          .isLessThan(8);

      servers.startAll();
      assertThat(servers.leader()).isNotEqualTo(2);
    }
  }

  @Test
  void aWholeDiskGivesItsWritesToAServerThatMissedThemOnceTheThirdIsGivenUp() throws IOException {
    start(3);
    commitWithoutServerTwoAndStopAll();
    servers.start(1);
    servers.start(2);
    assertNoneServes();

    List.of(1, 2).forEach(id -> EmbeddedZooKeeper.allowColdStart(servers.spec, id));

    assertTablesOn(2, "first", "confirmed");
  }

  @ParameterizedTest
  @EnumSource
  void aFolderThatWentBackInPlaceWaitsForTheServerWithTheWrite(Rollback rollback)
      throws IOException {
    start(3);
    servers.stop(2);
    commit("second");
    servers.backUp(1);
    commit("confirmed");
    servers.stopAll();
    switch (rollback) {
      case CHANGED_FILES_ONLY -> restoreChangedFiles(1, true);
      case BLOCK_SNAPSHOT -> restoreChangedFiles(1, false);
      case END_OF_LOG_LOST -> cutLogsAt("/tables/confirmed", 1);
    }

    assertOneAndTwoWaitForZero();
  }

  /** The disk was not mounted at one start, and the server caught up in the folder beneath it. */
  @Test
  void anOriginalDiskThatWasReplacedMeanwhileWaitsForTheServerWithTheWrite() throws IOException {
    start(3);
    servers.stop(1);
    Path unmounted = Files.move(folderOf(1), dir.resolve("unmounted"));
    servers.startAll();
    commitWithoutServerTwoAndStopAll();
    servers.wipe(1);
    Files.move(unmounted, folderOf(1));

    assertOneAndTwoWaitForZero();
  }

  @Test
  void aServerWithAnOldPoolFileFormsNoQuorumWithOneThatWasReplaced() throws IOException {
    start(4);
    int spare = servers.spec.spareKeepers(0).get(0).id();
    servers.stop(0);
    PoolSpec changed = servers.connect().specStore().moveKeeper(servers.spec, 0, spare);
    follow(changed, 1, 2);
    servers.start(spare, changed);
    await("the new server serves", servers.keeper(spare)::isServing);

    servers.stop(1);
    servers.start(1);
    servers.start(0);
    sleep(LONG_ENOUGH_TO_ELECT);

    assertThat(List.of(0, 1)).noneMatch(id -> servers.keeper(id).isServing());
  }

  @Test
  void ofFiveServersOneRestartsWhileAnotherIsDownButNotWhileTwoAre() throws IOException {
    start(NODES_OF_LARGE_POOL);
    assertThat(servers.spec.keepers()).containsExactly(0, 1, 2, 3, 4);
    servers.stop(4);
    restart(0);
    commit("a");
    servers.stop(3);
    commit("b");
    restart(0);
    assertNoneServes();

    servers.startAll();
    assertTablesOn(4, "first", "a", "b");
  }

  @Test
  void ofFiveServersOneCatchesUpFromAnEmptyDiskWhileAnotherIsDown() throws IOException {
    start(NODES_OF_LARGE_POOL);
    servers.stop(4);
    servers.stop(0);
    servers.wipe(0);

    servers.start(0);

    assertTablesOn(0, "first");
  }

  @Test
  void ofFiveServersTwoWithEmptyDisksFormNoQuorumWithTwoThatMissedAWrite() throws IOException {
    start(NODES_OF_LARGE_POOL);
    servers.stop(3);
    servers.stop(4);
    commit("confirmed");
    servers.stopAll();
    servers.wipe(1);
    servers.wipe(2);

    List.of(1, 2, 3, 4).forEach(servers::start);
    assertNoneServes();

    servers.startAll();
    assertTablesOn(1, "first", "confirmed");
  }

  @Test
  void threeServersBecomeFiveAndThreeAgain() throws IOException {
    start(5);
    Pool pool = servers.connect();
    PoolSpec spec = servers.spec;
    for (int added : List.of(3, 4)) {
      List<Integer> others = spec.keepers();
      spec = pool.specStore().addKeeper(spec, added);
      follow(spec, others.toArray(Integer[]::new));
      servers.start(added, spec);
      awaitWrites(spec);
    }
    pool.catalog().commit(table("five", 1));
    for (int removed : List.of(0, 1)) {
      spec = pool.specStore().removeKeeper(spec, removed);
      servers.stop(removed);
      follow(spec, spec.keepers().toArray(Integer[]::new));
      awaitWrites(spec);
    }

    servers.stop(3);
    servers.start(3, spec);
    assertTablesOn(3, "first", "five");
    // Two are a majority again.
    servers.stop(2);
    assertTablesOn(3, "first", "five");
  }

  /** Starts the servers of a pool of so many nodes, and returns when each has a first table. */
  private void start(int nodes) throws IOException {
    servers = new LocalKeepers(dir, nodes).startAll();
    commit("first");
    servers.spec.keepers().forEach(id -> assertTablesOn(id, "first"));
  }

  private void commit(String name) {
    servers.awaitServing();
    servers.connectTo(0).catalog().commit(table(name, 1));
    servers.closeClients();
  }

  private void restart(int... ids) {
    Arrays.stream(ids).forEach(servers::stop);
    Arrays.stream(ids).forEach(servers::start);
  }

  /** Returns when each of these servers has restarted with the new list. */
  private void follow(PoolSpec changed, Integer... ids) {
    for (int id : ids) {
      Peer before = servers.keeper(id).peer();
      servers.keeper(id).follow(changed);
      await("the server restarts", () -> servers.keeper(id).peer() != before);
    }
  }

  private void awaitWrites(PoolSpec spec) {
    await(
        "all confirm a write",
        () -> ServerCheck.ofAll(spec, servers.secret).stream().allMatch(ServerCheck::serves));
  }

  private void commitWithoutServerTwoAndStopAll() {
    servers.stop(2);
    commit("confirmed");
    servers.stopAll();
  }

  private void assertOneAndTwoWaitForZero() {
    servers.start(1);
    servers.start(2);
    assertNoneServes();
    // The first start must not have made the old disk look whole.
    restart(1);
    assertNoneServes();

    servers.startAll();
    assertThat(servers.connectTo(1).catalog().table("confirmed")).isPresent();
  }

  private void assertNoneServes() {
    sleep(LONG_ENOUGH_TO_ELECT);
    assertThat(servers.anyServes()).isFalse();
  }

  private void assertTablesOn(int id, String... names) {
    await("server " + id + " serves", servers.keeper(id)::isServing);
    assertThat(servers.connectTo(id).catalog().tables())
        .map(Table::name)
        .containsExactlyInAnyOrder(names);
    servers.closeClients();
  }

  private Path folderOf(int id) {
    return servers.spec.node(id).zooKeeper();
  }

  private void restoreChangedFiles(int id, boolean withTimes) throws IOException {
    Path backup = dir.resolve("backup" + id);
    for (Path file : filesIn(folderOf(id))) {
      Path old = backup.resolve(folderOf(id).relativize(file));
      if (Files.notExists(old)) {
        Files.delete(file);
      } else if (Files.mismatch(file, old) >= 0) {
        Files.write(file, Files.readAllBytes(old));
        if (withTimes) {
          Files.setLastModifiedTime(file, Files.getLastModifiedTime(old));
        }
      }
    }
  }

  /** ZooKeeper takes a log that ends within a record for one that a power loss has torn. */
  private void cutLogsAt(String path, int id) throws IOException {
    int cuts = 0;
    for (Path file : filesIn(folderOf(id))) {
      byte[] bytes = Files.readAllBytes(file);
      int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(path);
      if (file.getFileName().toString().startsWith("log.") && at >= 0) {
        Files.write(file, Arrays.copyOf(bytes, at));
        cuts++;
      }
    }
    assertThat(cuts).isPositive();
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }
}
