package carpool.cli.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.cli.text.Progress;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.Daemon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pool's folder never acts on the data or the processes of another. */
class LocalPoolTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewPoolIsNotMadeOnTheDisksOfAnother(boolean isLabelled) throws IOException {
    PoolSpec real = pool("real").create(spec(dir.resolve("disks")));
    Path log = pretendToRun(real, 0, "real");
    if (!isLabelled) {
      Files.delete(new NodeFolder(real.node(0)).labelFile());
    }

    assertThatThrownBy(() -> pool("mistaken").create(spec(dir.resolve("disks"))))
        .isInstanceOf(UserError.class)
        .hasMessageContainingAll(real.node(0).dir(), "another pool");
    assertThat(log).exists();
    assertThat(dir.resolve("mistaken")).doesNotExist();
  }

  @Test
  void aFailedStartRemovesOnlyWhatItMade() throws IOException {
    Path secret = Files.createDirectories(PoolSpec.secretDir(dir.resolve("late")));
    LocalPool late = pool("late");
    Path ours = pretendToRun(late.create(spec(dir.resolve("disks"))), 0, "late");
    Path theirs = pretendToRun(spec(dir.resolve("disks")), 1, "quicker");

    late.discard();

    assertThat(late.exists()).isFalse();
    assertThat(ours).doesNotExist();
    assertThat(List.of(theirs, secret)).allMatch(Files::exists);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopiedOrMovedFolderStartsNoNodes(boolean isFromEarlierRelease) throws IOException {
    PoolSpec spec = pool("pool").create(spec(dir.resolve("pool/nodes")));
    pretendToRun(spec, 0, "pool");
    if (isFromEarlierRelease) {
      Files.delete(dir.resolve("pool/home"));
      Files.delete(new NodeFolder(spec.node(0)).labelFile());
    }
    copy("pool", "copy");
    assertThatThrownBy(pool("copy")::requireOriginal).hasMessageContaining("is a copy");

    Files.move(dir.resolve("pool"), dir.resolve("moved"));
    assertThatThrownBy(pool("moved")::requireOriginal).hasMessageContaining("was moved");

    Files.createSymbolicLink(dir.resolve("pool"), dir.resolve("moved"));
    pool("moved").requireOriginal();
    pool("pool").requireOriginal();
    assertThatThrownBy(pool("copy")::requireOriginal).hasMessageContaining("is a copy");
  }

  @Test
  void aFolderWhoseNodesHaveDisksOfTheirOwnMayMoveButNotBeCopied() throws IOException {
    pretendToRun(pool("pool").create(spec(dir.resolve("disks"))), 0, "pool");
    copy("pool", "copy");
    assertThatThrownBy(pool("copy")::requireOriginal).hasMessageContaining("is a copy");

    Folders.delete(dir.resolve("pool"));
    pool("copy").requireOriginal();
  }

  @Test
  void aCopyDoesNotStopTheOriginalsProcesses() throws Exception {
    NodeSpec node = pool("pool").create(spec(dir.resolve("pool/nodes"))).node(0);
    Process daemon = pool("pool").group(node).start(new ProcessBuilder("sleep", "600"));
    try {
      copy("pool", "copy");
      assertThatThrownBy(pool("copy")::stop).hasMessageContaining("copy");
      pool("copy").stop(List.of(node));
      assertThat(daemon.isAlive()).isTrue();

      Files.move(dir.resolve("pool"), dir.resolve("moved"));
      pool("moved").stop();
      assertThat(daemon.waitFor()).isNotZero();
    } finally {
      daemon.destroyForcibly();
    }
  }

  @Test
  void aCopyWithoutTheRecordsOfProcessesKnowsThatThePoolRuns() throws Exception {
    NodeSpec node = pool("pool").create(spec(dir.resolve("pool/nodes"))).node(0);
    copy("pool", "copy");
    assertThat(pool("copy").isDown()).isTrue();
    Process daemon = pool("pool").group(node).start(new ProcessBuilder("sleep", "600"));
    try {
      assertThat(pool("copy").isDown()).isFalse();
      assertThatThrownBy(pool("copy")::stop).hasMessageContaining("--dir " + pool("pool").dir());
    } finally {
      daemon.destroyForcibly();
    }
  }

  @Test
  void aDaemonWhoseRecordIsLostIsFoundAndStoppedByItsOwnPoolAlone() throws Exception {
    NodeSpec node = pool("pool").create(spec(dir.resolve("pool/nodes"))).node(0);
    pool("other").create(spec(dir.resolve("other/nodes")));
    var command =
        new ProcessBuilder(
            "sh", "-c", "echo; sleep 600; :", Daemon.class.getName(), dir + "/pool", "0");
    Process daemon = pool("pool").group(node).start(command);
    try {
      daemon.inputReader().readLine();
      Folders.delete(dir.resolve("pool/run"));

      assertThat(pool("pool").group(node).id()).contains(daemon.pid());
      assertThat(pool("other").hasRunningNodes()).isFalse();
      pool("other").stop();
      assertThat(daemon.isAlive()).isTrue();
      pool("pool").stop();
      assertThat(ProcessStat.all()).noneMatch(p -> p.isAlive() && p.group() == daemon.pid());
    } finally {
      daemon.descendants().forEach(ProcessHandle::destroyForcibly);
      daemon.destroyForcibly();
    }
  }

  @Test
  void thePermissionToAcceptACatalogDoesNotOutlastACommandThatWasKilled() throws IOException {
    PoolSpec spec = pool("pool").create(spec(dir.resolve("disks")));
    pretendToRun(spec, 0, "pool");
    Path permission = new NodeFolder(spec.node(0)).acceptCatalogFile();
    pool("pool").acceptCatalog(warning -> {});
    assertThat(permission).exists();

    pool("pool").lock().close();

    assertThat(permission).doesNotExist();
  }

  @Test
  void aForcedQuorumDoesNotOutlastACommandThatFailedOrWasKilled() throws IOException {
    PoolSpec spec = pool("pool").create(spec(dir.resolve("disks")));
    Path permission = new NodeFolder(spec.node(0)).coldStartFile();
    try (var failed = pool("pool").forceQuorum(warning -> {})) {
      assertThat(permission).exists();
    }
    assertThat(permission).doesNotExist();

    pool("pool").forceQuorum(warning -> {});
    pool("pool").lock().close();
    assertThat(permission).doesNotExist();
  }

  @Test
  void aFolderThatCannotBeWrittenDoesNotKeepTheOthersFromAcceptingACatalog() throws IOException {
    PoolSpec spec = pool("pool").create(spec(dir.resolve("disks")));
    pretendToRun(spec, 0, "pool");
    pretendToRun(spec, 1, "pool");
    Files.createDirectory(new NodeFolder(spec.node(0)).acceptCatalogFile());
    Path permission = new NodeFolder(spec.node(1)).acceptCatalogFile();
    List<String> warnings = new ArrayList<>();

    var permissions = pool("pool").acceptCatalog(warnings::add);

    assertThat(permission).exists();
    assertThat(warnings).singleElement().asString().contains("leaves out " + spec.node(0).name());
    permissions.close();
    assertThat(permission).doesNotExist();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFolderThatHangsIsNamedInsteadOfAwaitedForEver() throws Exception {
    PoolSpec spec = pool("pool").create(spec(dir.resolve("disks")));
    Files.createDirectories(Path.of(spec.node(1).dir()));
    // Opening a pipe that has no writer blocks, as a hung disk does.
    new ProcessBuilder("mkfifo", "" + new NodeFolder(spec.node(1)).labelFile()).start().waitFor();

    LocalPool local = pool("pool");
    local.requireOriginal();
    local.lock().close();
    local.requireFoldersAnswer(List.of(spec.node(0)));
    assertThatThrownBy(() -> local.start(spec.node(1), ProcessBuilder.Redirect.DISCARD))
        .hasMessageContainingAll(spec.node(1).dir(), "has not answered");
    assertThatThrownBy(Startup.ofNewNodes(local, List.of(spec.node(1)), new Progress())::run)
        .hasMessageContainingAll(spec.node(1).dir(), "has not answered");
  }

  @Test
  void aPermissionThatCannotBeTakenBackKeepsOnlyItsOwnNodeDown() throws Exception {
    PoolSpec spec = pool("pool").create(spec(dir.resolve("disks")));
    pretendToRun(spec, 1, "pool");
    // Like a file on a read-only disk, this cannot be deleted.
    Files.createDirectories(new NodeFolder(spec.node(0)).acceptCatalogFile().resolve("full"));
    Path permission = Files.createFile(new NodeFolder(spec.node(1)).acceptCatalogFile());
    LocalPool local = pool("pool");

    local.lock().close();

    assertThat(permission).doesNotExist();
    assertThatThrownBy(() -> local.start(spec.node(0), ProcessBuilder.Redirect.DISCARD))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("accept-catalog");
  }

  @Test
  void theLinksAnchorAndDoormanAreFoundWithoutTheirRecords() throws Exception {
    pool("pool").create(spec(dir.resolve("pool/nodes")));
    Files.writeString(dir.resolve("pool/link"), "100mbit\n");
    String idle = "echo; sleep 600; :";
    Process anchor = startUnrecorded("env", ShapedLink.ANCHOR_MARK, "sh", "-c", idle);
    Process doorman =
        startUnrecorded("sh", "-c", idle, DashboardProxy.class.getName(), "pool", "0");
    Process stranger = startUnrecorded("sh", "-c", idle);
    try {
      assertThat(pool("pool").link().isOpen()).isTrue();
      pool("pool").stop();

      assertThat(ProcessStat.all())
          .filteredOn(ProcessStat::isAlive)
          .map(ProcessStat::group)
          .contains(stranger.pid())
          .doesNotContain(anchor.pid(), doorman.pid());
    } finally {
      for (Process process : List.of(anchor, doorman, stranger)) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
      }
    }
  }

  @Test
  void upGivesUpOnAPoolThatNeverAnswersAndStopsNoNodeThatItDidNotStart() throws Exception {
    PoolSpec spec = pool("pool").create(spec(dir.resolve("disks")));
    try (var progress = new Progress()) {
      for (NodeSpec node : spec.nodes()) {
        pool("pool").group(node).start(new ProcessBuilder("sleep", "600"));
      }

      assertThatThrownBy(() -> Startup.ofExistingPool(pool("pool"), progress).run(Duration.ZERO))
          .isInstanceOf(UserError.class)
          .hasMessageContainingAll("gave up waiting for ZooKeeper", spec.node(0).logs().toString());
      LocalPool after = pool("pool");
      assertThat(spec.nodes()).allMatch(node -> after.group(node).id().isPresent());
    } finally {
      pool("pool").stop();
    }
  }

  private Process startUnrecorded(String... command) throws IOException {
    Process process =
        new ProcessGroup(dir.resolve("pool"), "lost").start(new ProcessBuilder(command));
    process.inputReader().readLine();
    Folders.delete(dir.resolve("pool/run"));
    return process;
  }

  private LocalPool pool(String name) throws IOException {
    return new LocalPool(dir.resolve(name));
  }

  private static PoolSpec spec(Path disks) {
    List<NodeSpec> nodes =
        IntStream.range(0, 2)
            .mapToObj(
                id ->
                    new NodeSpec(
                        id,
                        "n" + id,
                        "small",
                        0,
                        "host",
                        "127.0.0." + (id + 1),
                        7400,
                        1,
                        1L << 30,
                        1L << 30,
                        disks.resolve("n" + id).toString()))
            .toList();
    return new PoolSpec(
        UUID.randomUUID().toString(), nodes, List.of(0), null, "239.255.7.1", 20_001, true);
  }

  /** Leaves what a keeper's daemon would, and returns its log. */
  private Path pretendToRun(PoolSpec spec, int id, String poolName) throws IOException {
    Path data = Files.createDirectories(spec.node(id).zooKeeper().resolve("data"));
    new NodeFolder(spec.node(id))
        .write(new NodeFolder.Label(spec.id(), dir.resolve(poolName).toString(), id, null, 0));
    return Files.createFile(data.resolve("log.1"));
  }

  private void copy(String from, String to) throws IOException {
    try (Stream<Path> paths = Files.walk(dir.resolve(from))) {
      for (Path path : paths.toList()) {
        Files.copy(path, dir.resolve(to).resolve(dir.resolve(from).relativize(path)));
      }
    }
  }
}
