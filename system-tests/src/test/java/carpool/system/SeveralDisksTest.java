package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Ambush;
import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Three nodes have three data folders each, of which one fails, one hangs and one fills. A fourth
 * has one folder, with {@code stages/} mounted and {@code scratch/} linked on other file systems.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class SeveralDisksTest {
  private static final String MOUNTS =
      """
      cd "$0"
      for point in d{1,2,3}/big{1,2,3} pool/nodes/plain1/stages elsewhere; do
        mkdir -p $point && mount -t tmpfs -o size=300m disk $point || exit
      done
      ln -s "$0/elsewhere" pool/nodes/plain1/scratch && exec "$@"
      """;
  private static final String POOL_FILE =
      """
      classes.big = { count = 3, cores = 1, data_dirs = ["../d1", "../d2", "../d3"] }
      classes.plain = { count = 1, cores = 2 }
      """;
  private static final List<String> DISKS = List.of("d1", "d2", "d3");

  private final TestPool pool = new TestPool("several-disks");
  private List<Long> daemons;
  private Ambush ambush;
  private long mapsWithoutFault;

  @BeforeAll
  void start() {
    assumeTrue(Outcome.ofShell("unshare --map-root-user --mount true").status() == 0);
    pool.carpoolUnder(
            List.of(
                "unshare",
                "--map-root-user",
                "--mount",
                "bash",
                "-c",
                MOUNTS,
                "" + pool.folder().root()),
            "up",
            "--pool",
            pool.folder().write("pool.toml", POOL_FILE))
        .succeeds();
    daemons = pool.nodes().stream().map(TestNode::pgid).toList();
    ambush = new Ambush(daemons);
    load(Parcels.table(pool.oracle(), "parcels", 1_600_000, 10));
    // Each copy of a chunk is mapped.
    mapsWithoutFault = allBlobs().size();
  }

  @AfterEach
  void noDaemonHasEnded() {
    assertThat(pool.nodes()).map(TestNode::pgid).isEqualTo(daemons);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  @Order(1)
  void chunksMapOutputsAndOutputsAreSpreadOverAllFolders() {
    List<Integer> chunks = DISKS.stream().map(disk -> blobsIn(disk + "/big1").size()).toList();

    assertThat(foldersWithMapOutputsOfAJob()).hasSize(4);
    for (int disk = 0; disk < DISKS.size(); disk++) {
      assertThat(chunks.get(disk))
          .isPositive()
          .isLessThan(blobsIn(DISKS.get(disk) + "/big1").size());
    }
    assertThat(pool.carpool("disks", "plain1").succeeds().out())
        .contains("plain1/stages", "plain1/scratch");
  }

  /** A job does not wait for a late node, and too few maps cannot reach each of its folders. */
  private List<String> foldersWithMapOutputsOfAJob() {
    List<String> folders = List.of("d1/big1", "d2/big1", "d3/big1", "pool/nodes/plain1");
    int chunks = folders.stream().mapToInt(it -> blobsIn(it).size()).sum();
    for (String job : Ambush.namesOfTries("spread")) {
      Set<Path> seen = new HashSet<>();
      Meanwhile.during(
          () -> runJob(job), () -> folders.forEach(it -> seen.addAll(mapOutputsIn(it))));
      List<String> used =
          folders.stream()
              .filter(it -> seen.stream().anyMatch(file -> file.startsWith(folder(it).root())))
              .toList();
      if (used.equals(folders) || seen.size() >= chunks) {
        return used;
      }
    }
    throw new AssertionError("in no job did big1 and plain1 map all their chunks");
  }

  @Test
  @Order(2)
  void aDiskThatFailsDuringAJobIsDroppedAndIsUsedAgainOnceItIsBack() {
    List<Path> lost = neededBlobsIn("d1/big1");
    var job =
        ambush.strike(
            "failed",
            this::submit,
            () -> mapOutputsIn("d1/big1"),
            () -> amongNodes("mkdir away && mount --bind d1/big1 away && umount --lazy d1/big1"));

    assertFewMapsWereRepeated(check(job.join(), "parcels"));
    awaitDropped("d1/big1", "failed");
    awaitBlobs(lost, "d2/big1", "d3/big1");
    assertThat(pool.carpool("status").succeeds().out()).contains("2 of 3 ok", "d1/big1 has failed");
    assertThat(pool.carpool("doctor", "big1").out())
        .contains("d1/big1 has failed: no disk is mounted");

    amongNodes("mount --bind away d1/big1");
  }

  @Test
  @Order(3)
  void aDiskThatHangsDuringALoadAndAJobIsDropped() {
    List<Path> lost = neededBlobsIn("d2/big2");
    // Whoever opens a named pipe blocks for good.
    String hang =
        "cd d2/big2 && mkdir -p pipes/blobs && mkfifo $(printf \"pipes/%s \" identity blobs/*)"
            + " && mv pipes/identity . && mv pipes/blobs/* blobs && rm -r pipes";
    // Each try has other rows, since a node does not store a chunk again that it has.
    var rows = new AtomicInteger(800_000);
    var load =
        ambush.strike(
            "more",
            name -> load(Parcels.table(pool.oracle(), name, rows.getAndAdd(8), 0)),
            () -> blobsIn("d2/big2"),
            () -> amongNodes(hang));

    assertFewMapsWereRepeated(runJob("hung"));
    String table = load.join();

    awaitDropped("d2/big2", "hung");
    awaitBlobs(lost, "d1/big2", "d3/big2");
    assertLoaded(table);
  }

  @Test
  @Order(4)
  void aFullDiskGetsNoNewFiles() {
    Outcome filling =
        Outcome.ofShell("LC_ALL=C cat /dev/zero >" + folder("d3/big3/ballast").root());
    assertThat(filling.err()).contains("No space left");
    List<Path> before = blobsIn("d3/big3");
    int elsewhereBefore = blobsIn("d1/big3").size();
    Meanwhile.await("the disk that came back", () -> status("d1/big1").get("in_use").asBoolean());

    load(Parcels.table(pool.oracle(), "last", 500_000, 5));
    assertLoaded("last");

    assertFewMapsWereRepeated(runJob("full"));
    assertThat(status("d3/big3").get("state").asText()).isEqualTo("full");
    assertThat(blobsIn("d3/big3")).isSubsetOf(before);
    assertThat(blobsIn("d1/big3")).hasSizeGreaterThan(elsewhereBefore);
    assertThat(folder("pool/nodes/big3/logs/executor.log").root())
        .content()
        .doesNotContain("No space");
  }

  @Test
  @Order(5)
  void foldersAreAddedAndRemovedWhileThePoolRuns() {
    Path foreign = pool.folder().write("used/scratch/notes.txt", "someone's");
    pool.carpool("disks", "plain1", "--add", "../used")
        .failsSaying("nothing was changed", "has files");
    assertThat(foreign).hasContent("someone's");
    pool.carpool("disks", "big2", "--remove", "../d1/big2").failsSaying("still uses");

    pool.carpool("disks", "big2", "--remove", "../d2/big2").succeeds();
    pool.carpool("disks", "plain1", "--add", "../added").succeeds();
    assertFewMapsWereRepeated(runJob("meanwhile"));
    awaitExecutorOfPlainNode();
    runJob("added");
    pool.run(2, pool.job("joined", Parcels.broadcastJoin("last")));
    pool.oracle().assertAnswers(pool.get("joined"), Parcels.broadcastJoin("last"));

    assertThat(blobsIn("added")).isNotEmpty();
    assertThat(pool.carpool("disks").succeeds().out()).doesNotContain("d2/big2", "used");
    pool.oracle().assertAnswers(pool.get("spread"), query("spread", "parcels"));
  }

  @Test
  @Order(6)
  void aFolderThatVanishesDuringAJobIsDropped() {
    List<Path> lost = neededBlobsIn("added");
    Meanwhile.await("the earlier jobs' map outputs to go", () -> mapOutputsIn("added").isEmpty());
    var job =
        ambush.strike(
            "gone",
            this::submit,
            () -> mapOutputsIn("added"),
            () -> Unchecked.call(() -> Files.move(folder("added").root(), folder("gone").root())));

    assertFewMapsWereRepeated(check(job.join(), "parcels"));
    awaitBlobs(lost, "pool/nodes/plain1");
    awaitDropped("added", "failed");
    assertThat(pool.carpool("doctor", "plain1").out()).contains("added has failed");
  }

  @Test
  @Order(7)
  void aDiskThatFailsWhileItsKeptRunsAreReadIsDropped() {
    // Runs are kept of tables from 16 MB. The second job by a key founds an index.
    load(Parcels.table(pool.oracle(), "large", 2_400_000, 0));
    runJob("asking", "large");
    runJob("keeping", "large");
    String disk =
        Stream.of("d2/big1", "d3/big1", "d1/big1")
            .filter(it -> !folder(it + "/stages/runs").files().isEmpty())
            .findFirst()
            .orElseThrow();
    var job =
        ambush.strike(
            "reusing",
            name -> submit(name, "large"),
            this::unfinishedOutputs,
            () -> amongNodes("umount --lazy " + disk));

    Report struck = check(job.join(), "large");
    assertThat(struck.json().findValues("kept_chunks")).anyMatch(it -> it.asLong() > 0);
    awaitDropped(disk, "failed");
    Report next = runJob("next", "large");
    assertThat(next.json().findValues("kept_chunks")).anyMatch(it -> it.asLong() > 0);
  }

  @Test
  @Order(8)
  void aDiskThatFailsDuringAShortJobCostsFewMaps() {
    load(Parcels.table(pool.oracle(), "fine", 800_000, 10));
    assertAFailedDiskCostsFewMaps("fine", "finer", "d1/big2");
  }

  /** Each folder is cut by itself, into smaller chunks than {@code --chunk-size} allows. */
  @Test
  @Order(9)
  void soDoesOneThatFailsAmongSmallerChunks() {
    pool.load(pool.oracle().addFolders("small", "day", "SELECT *, id % 12 AS day FROM fine"), 2);
    assertThat(copiesOfChunks("small")).isGreaterThanOrEqualTo(24);
    assertAFailedDiskCostsFewMaps("small", "smaller", "d1/big3");
  }

  private long copiesOfChunks(String table) {
    return pool.carpool("tables", "--json")
        .json()
        .required("tables")
        .valueStream()
        .filter(it -> it.required("name").asText().equals(table))
        .mapToLong(it -> it.required("chunks").asLong() * it.required("copies").asLong())
        .sum();
  }

  private void assertAFailedDiskCostsFewMaps(String table, String name, String disk) {
    long copies = copiesOfChunks(table);
    Meanwhile.await("the earlier jobs' map outputs to go", () -> mapOutputsIn(disk).isEmpty());
    var job =
        ambush.strike(
            name,
            it -> submit(it, table),
            () -> mapOutputsIn(disk),
            () -> amongNodes("umount --lazy " + disk));

    assertFewMapsWereRepeated(check(job.join(), table), copies);
  }

  /** A node whose folders change gets a new executor, and jobs do not wait for that. */
  private void awaitExecutorOfPlainNode() {
    Path probe = pool.job("probe", "SELECT count(seal) AS n FROM parcels");
    Meanwhile.await(
        "plain1 to map a chunk",
        () -> {
          pool.carpool("run", "--again", probe).succeeds();
          return pool.report().json().at("/map_seconds/plain").asDouble() > 0;
        });
  }

  private void load(Path table) {
    pool.carpool("load", "--coding", 2, "--chunk-size", "1m", table.getFileName(), table)
        .succeeds();
  }

  private void assertLoaded(String table) {
    pool.run(2, pool.job(table + "_sums", Parcels.job(table)));
    pool.oracle().assertAnswers(pool.get(table + "_sums"), Parcels.job(table));
  }

  /** Each job's files differ, since a node does not store a file again that it has. */
  private static String query(String job, String table) {
    return "SELECT id, max(seal) OVER (PARTITION BY parcel) AS top_" + job + " FROM " + table;
  }

  private Report runJob(String name) {
    submit(name);
    return check(name, "parcels");
  }

  private Report runJob(String name, String table) {
    submit(name, table);
    return check(name, table);
  }

  /**
   * Without {@code --again}, the first job's kept runs would leave the others no maps to strike.
   */
  private void submit(String name) {
    submit(name, "parcels", "--again");
  }

  private void submit(String name, String table, String... options) {
    pool.carpool(
            "run",
            options,
            "--coding",
            2,
            "--conf",
            "spark.sql.shuffle.partitions=40",
            pool.job(name, query(name, table)))
        .succeeds();
  }

  /** Checks the job's output, and returns its report. */
  private Report check(String name, String table) {
    pool.oracle().assertAnswers(pool.get(name), query(name, table));
    return pool.report().job(name);
  }

  private void assertFewMapsWereRepeated(Report job) {
    assertFewMapsWereRepeated(job, mapsWithoutFault);
  }

  /** The struck node has a fifth of the maps. */
  private static void assertFewMapsWereRepeated(Report job, long mapsWithoutFault) {
    System.out.printf(
        "%s ran %d maps for %d copies.%n",
        job.text("name"), job.figure("maps_run"), mapsWithoutFault);
    assertThat(job.figureOfFaults("repeated_maps")).isLessThanOrEqualTo(mapsWithoutFault / 4);
    assertThat(job.figure("maps_run")).isLessThanOrEqualTo(mapsWithoutFault * 5 / 4);
  }

  private void awaitDropped(String folder, String state) {
    Meanwhile.await(folder + " to be dropped", () -> !status(folder).get("in_use").asBoolean());
    assertThat(status(folder).get("state").asText()).isEqualTo(state);
  }

  private void awaitBlobs(List<Path> blobs, String... folders) {
    assertThat(blobs).isNotEmpty();
    Meanwhile.await(
        "the lost copies",
        () -> Stream.of(folders).flatMap(it -> blobsIn(it).stream()).toList().containsAll(blobs));
  }

  /** A node does not answer for a moment while its folders change. */
  private JsonNode status(String folder) {
    String node = folder.equals("added") ? "plain1" : Path.of(folder).getFileName().toString();
    return Stream.generate(() -> pool.carpool("disks", node, "--json").json().at("/nodes/0/disks"))
        .limit(20)
        .flatMap(JsonNode::valueStream)
        .filter(disk -> disk.get("path").asText().endsWith(folder))
        .findFirst()
        .orElseThrow();
  }

  private List<Path> mapOutputsIn(String folder) {
    return folder(folder + "/stages").files().stream()
        .filter(file -> file.getFileName().toString().startsWith("map-"))
        .toList();
  }

  private List<Path> unfinishedOutputs() {
    return DISKS.stream()
        .flatMap(disk -> Stream.of(disk + "/big1/scratch", disk + "/big3/scratch"))
        .flatMap(scratch -> folder(scratch).files().stream())
        .filter(file -> file.getFileName().toString().startsWith("part-"))
        .toList();
  }

  /**
   * Leaves out the blobs that three nodes have. One of those copies is a speculative task's or a
   * replaced output's, which awaits collection and is rightly not fetched again.
   */
  private List<Path> neededBlobsIn(String folder) {
    List<Path> all = allBlobs();
    return blobsIn(folder).stream()
        .filter(
            blob ->
                all.stream()
                        .filter(it -> it.endsWith(blob))
                        .map(SeveralDisksTest::nodeOf)
                        .distinct()
                        .count()
                    <= 2)
        .toList();
  }

  private static String nodeOf(Path blob) {
    String folder = blob.getParent().getParent().getFileName().toString();
    return folder.equals("added") ? "plain1" : folder;
  }

  private List<Path> allBlobs() {
    return Stream.of("d1", "d2", "d3", "pool/nodes", "added")
        .flatMap(it -> folder(it).files().stream())
        .filter(it -> it.getParent().endsWith("blobs"))
        .toList();
  }

  private List<Path> blobsIn(String folder) {
    return folder(folder + "/blobs").files().stream().map(Path::getFileName).toList();
  }

  private void amongNodes(String script) {
    Outcome.ofShell(
            "nsenter --target %d --user --mount --preserve-credentials sh -c 'cd %s && %s'"
                .formatted(daemons.get(0), pool.folder().root(), script))
        .succeeds();
  }

  /** As the nodes see it, with their mounts. */
  private FileTree folder(String name) {
    return new FileTree(Path.of("/proc/" + daemons.get(0) + "/root" + pool.folder().root(), name));
  }
}
