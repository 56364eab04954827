package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P2: what is complete survives the loss of any node, and what is lost for good is named. */
@InjectsFaults
class LostNodeTest {
  private final TestPool pool = new TestPool("lost-node");

  @BeforeEach
  void restartWhateverIsDown() {
    pool.up("--nodes", "3,1,0");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void everyOutputIsFetchedWhileEachNodeInTurnIsDestroyed() {
    pool.load(Parcels.table(pool.oracle(), "parcels", 200_000, 0), 2);
    Map<String, String> jobs =
        Map.of(
            "small",
            Parcels.job("parcels"),
            "large",
            "SELECT id, max(seal) OVER (PARTITION BY parcel) AS top FROM parcels");
    Map<String, FileTree> references = new HashMap<>();
    jobs.forEach(
        (name, query) -> {
          pool.run(2, pool.job(name, query));
          references.put(name, pool.reference(name));
        });

    for (TestNode node : pool.nodes()) {
      node.kill();
      assertThat(node.folder().resolve("blobs").files()).isNotEmpty();
      node.folder().delete();

      references.forEach((name, reference) -> pool.get(name).assertIdenticalTo(reference));
      pool.carpool("up").succeeds();
    }

    pool.carpool("run", "--again", pool.job("small", jobs.get("small"))).succeeds();
    pool.get("small").assertIdenticalTo(references.get("small"));
  }

  @Test
  void aJobFailsAndNamesAChunkWhoseLastCopyIsGone() {
    Set<Path> before = Set.copyOf(blobs());
    pool.load(Parcels.table(pool.oracle(), "doomed", 20_000, 0), 2);
    Set<Path> known = before.stream().map(Path::getFileName).collect(Collectors.toSet());
    Path chunk =
        blobs().stream()
            .map(Path::getFileName)
            .filter(name -> !known.contains(name))
            .findAny()
            .orElseThrow();
    List<Path> copies = blobs().stream().filter(blob -> blob.endsWith(chunk)).toList();
    assertThat(copies).hasSize(2).allMatch(copy -> copy.toFile().delete());

    pool.carpool("run", pool.job("orphan", Parcels.job("doomed")))
        .failsSaying("no intact copy of blob " + chunk, "table doomed");

    pool.carpool("get", "orphan", pool.folder().root().resolve("orphan")).failsSaying("failed");
    pool.carpool("drop", "doomed").succeeds();
  }

  @Test
  void aDriverWhoseScratchFolderIsGoneFailsNoJob() {
    pool.load(Parcels.table(pool.oracle(), "few", 1_000, 0), 2);
    String query =
        "SELECT /*+ BROADCAST(b) */ count(*) AS n FROM few a JOIN few b ON a.id = b.id + 1";
    TestNode driver = pool.nodes().stream().filter(TestNode::runsDriver).findAny().orElseThrow();
    FileTree scratch = driver.folder().resolve("scratch/driver");
    assertThat(scratch.root().toFile().renameTo(pool.folder().root().resolve("gone").toFile()))
        .isTrue();

    pool.carpool("run", pool.job("joined", query)).succeeds();

    pool.oracle().assertAnswers(pool.get("joined"), query);
  }

  private List<Path> blobs() {
    return pool.nodes().stream()
        .flatMap(node -> node.folder().resolve("blobs").files().stream())
        .toList();
  }
}
