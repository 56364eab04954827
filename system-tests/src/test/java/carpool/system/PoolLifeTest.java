package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator relies on: up, status, down, and that data outlasts them. */
@InjectsFaults
class PoolLifeTest {
  private final TestPool pool = new TestPool("pool-life").withoutWarmJvms();

  @BeforeAll
  void runAJob() {
    pool.carpool("down").succeeds();
    pool.up("--nodes", "2,2,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", 100_000, 0), 2);
    pool.run(2, pool.job("kept", Parcels.job("parcels")));
  }

  @BeforeEach
  void restartWhateverIsDown() {
    pool.carpool("up").succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void eachNodeHasItsOwnProcessGroupAddressAndFolder() {
    List<TestNode> nodes = pool.nodes();

    assertThat(nodes).extracting(TestNode::state).containsExactly("up", "up", "up", "up");
    assertThat(nodes).extracting(TestNode::pgid).doesNotHaveDuplicates();
    assertThat(nodes).extracting(TestNode::folder).doesNotHaveDuplicates();
    assertThat(nodes).extracting(node -> node.json().required("address")).doesNotHaveDuplicates();
    assertThat(nodes).filteredOn(TestNode::isKeeper).hasSize(3);
    assertThat(nodes).filteredOn(TestNode::runsDriver).hasSize(1);
  }

  @Test
  void downEndsEvenPausedNodesAndUpBringsTheDataBack() {
    List<TestNode> nodes = pool.nodes();
    nodes.get(0).pause();

    pool.carpool("down").succeeds();

    assertThat(nodes).noneMatch(TestNode::hasProcesses);
    assertThat(pool.nodes()).extracting(TestNode::state).containsOnly("down");
    pool.carpool("run", pool.job("later", "SELECT 1")).failsSaying("carpool up");

    pool.up("--nodes", "2,2,0");

    pool.oracle().assertAnswers(pool.get("kept"), Parcels.job("parcels"));
    pool.run(2, pool.job("later", "SELECT count(*) AS n FROM parcels"));
    pool.oracle().assertAnswers(pool.get("later"), "SELECT count(*) FROM parcels");
  }

  @Test
  void upCarriesOnWithoutANodeThatCannotStart() throws IOException {
    TestNode broken =
        pool.nodes().stream().filter(node -> !node.isKeeper()).findAny().orElseThrow();
    pool.carpool("down").succeeds();

    // Without the first, its daemon cannot be started. Without the second, it ends at once.
    for (String name : List.of("logs/daemon.out", "daemon.lock")) {
      Path unwritable = broken.folder().root().resolve(name);
      Files.delete(unwritable);
      Files.createDirectory(unwritable);
      try {
        assertThat(pool.carpool("up").succeeds().err()).contains(broken.name() + " did not start");
      } finally {
        Files.delete(unwritable);
      }
      assertThat(pool.nodes()).filteredOn(node -> node.state().equals("up")).hasSize(3);
      pool.oracle().assertAnswers(pool.get("kept"), Parcels.job("parcels"));
    }
  }

  @Test
  void outputSurvivesAWipedNodeWhichAloneIsRestarted() {
    List<TestNode> before = pool.nodes();
    TestNode wiped = before.stream().filter(TestNode::runsDriver).findAny().orElseThrow();
    wiped.kill();
    wiped.folder().delete();

    pool.oracle().assertAnswers(pool.get("kept"), Parcels.job("parcels"));
    pool.carpool("up").succeeds();

    List<Long> earlierGroups = before.stream().map(TestNode::pgid).toList();
    assertThat(pool.nodes())
        .allMatch(node -> node.state().equals("up"))
        .filteredOn(node -> !earlierGroups.contains(node.pgid()))
        .extracting(TestNode::name)
        .containsExactly(wiped.name());
  }

  @Test
  void withoutAQuorumStatusAnswersAndCommandsSayThatThePoolIsUnavailable() {
    pool.nodes().stream().filter(TestNode::isKeeper).limit(2).forEach(TestNode::kill);

    assertThat(pool.nodes()).filteredOn(node -> node.state().equals("down")).hasSize(2);
    Outcome status = pool.carpool("status");
    assertThat(status.out()).contains("ZooKeeper does not answer");
    assertThat(status.status()).isEqualTo(Outcome.UNAVAILABLE);
    Outcome load =
        pool.carpool("load", "cities", pool.folder().write("cities.csv", "name\nOslo\n"));
    assertThat(load.failsSaying("carpool up").status()).isEqualTo(Outcome.UNAVAILABLE);
    Outcome doctor = pool.carpool("doctor", "--sample", 2);
    assertThat(doctor.out()).as(doctor.err()).contains("does not serve", "Most keepers must be up");
    assertThat(doctor.status()).isEqualTo(1);
  }

  @Test
  void theVersionNamesTheBuild() {
    assertThat(pool.carpool("--version").succeeds().out())
        .matches("carpool [0-9.]+ \\(build [0-9a-f]{16}\\)\n");
  }

  @Test
  void getReplacesEarlierPartsAndNothingElse() throws IOException {
    // As an earlier release left it: with a part more, and without a list.
    FileTree earlier = pool.get("kept");
    Path stale = Files.copy(earlier.files().get(0), earlier.root().resolve("part-99999.parquet"));
    Files.delete(earlier.root().resolve(".carpool-files"));
    Path notes = pool.folder().write("get/kept/notes.txt", "the analyst's own");

    pool.get("kept");

    assertThat(stale).doesNotExist();
    assertThat(notes).exists();
  }

  @Test
  void getNamesAFileWhoseLastCopyIsGone() {
    List<FileTree> stores =
        pool.nodes().stream().map(node -> node.folder().resolve("blobs")).toList();
    pool.run(2, pool.job("doomed", "SELECT 'the only one of its kind' AS note"));
    FileTree output = pool.get("doomed");
    Path part = output.files().get(0);
    stores.stream()
        .flatMap(store -> store.files().stream())
        .filter(blob -> blob.toFile().length() == part.toFile().length())
        .forEach(FileTree::flipBit);
    output.delete();

    pool.carpool("get", "doomed", output.root()).failsSaying(part.getFileName().toString());

    assertThat(output.root()).doesNotExist();
  }
}
