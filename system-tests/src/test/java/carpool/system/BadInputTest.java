package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Each mistake gets one clear message and a non-zero exit, and leaves nothing half-made. */
class BadInputTest {
  private static final String NODES =
      """
      [classes.tiny]
      count = 3
      cores = 1
      disk = "40m"
      """;

  private final TestPool pool = new TestPool("bad-input");
  private Path parcels;

  @BeforeAll
  void start() {
    pool.up("--pool", pool.folder().write("pool.toml", NODES));
    parcels = Parcels.table(pool.oracle(), "parcels", 20_000, 0);
    pool.load(parcels, 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void anUnknownTable() {
    pool.carpool("run", pool.job("typo", "SELECT * FROM parcells")).failsSaying("typo", "parcells");

    assertNoOutput("typo");
  }

  @Test
  void badSql() {
    pool.carpool("run", pool.job("garbled", "SELEC id FROM parcels"))
        .failsSaying("garbled", "SELEC");

    assertNoOutput("garbled");
  }

  @Test
  void brokenJobsDoNotStopTheRestOfTheNight() {
    Path unknownColumn = pool.job("a_column", "SELECT colour FROM parcels");
    Path failsMidway =
        pool.job(
            "b_midway", "SELECT parcel, sum(1 / (id - 777)) AS s FROM parcels GROUP BY parcel");
    Path sound = pool.job("c_sound", Parcels.job("parcels"));

    pool.carpool("run", unknownColumn, failsMidway, sound)
        .failsSaying("colour", "DIVIDE_BY_ZERO", "2 of 3 jobs failed");

    Report night = pool.report();
    assertThat(night.jobs())
        .extracting(job -> job.text("state"))
        .containsExactly("failed", "failed", "complete");
    assertThat(night.job("a_column").text("error")).contains("colour");
    assertNoOutput("b_midway");
    pool.oracle().assertAnswers(pool.get("c_sound"), Parcels.job("parcels"));
  }

  @Test
  void aJobOrAFileThatDoesNotExist() {
    pool.carpool("run", "nowhere.sql").failsSaying("nowhere.sql");
    pool.carpool("load", "lost", pool.folder().root().resolve("nowhere")).failsSaying("nowhere");
    pool.carpool("drop", "lost").failsSaying("lost");
    pool.carpool("reference", "never_run", pool.folder().root().resolve("out"))
        .failsSaying("never_run");
    assertNoOutput("never_run");
  }

  @Test
  void aFileThatIsNotParquet() {
    Parcels.table(pool.oracle(), "torn", 20_000, 0);
    Path file = pool.folder().write("data/torn/part-1.parquet", "PAR1 and then the disk was full");

    pool.carpool("load", "torn", file.getParent()).failsSaying("part-1.parquet");

    assertThat(pool.tables()).containsExactly("parcels");
  }

  @Test
  void aCorruptFileLeavesTheEarlierTableAsItWas() throws IOException {
    Path table = Parcels.table(pool.oracle(), "holed", 200_000, 0);
    try (var file = new RandomAccessFile(table.resolve("part-0.parquet").toFile(), "rw")) {
      file.seek(file.length() / 4);
      file.write(new byte[(int) file.length() / 2]);
    }

    pool.carpool("load", "parcels", table).failsSaying("part-0.parquet");

    pool.run(2, pool.job("still_there", Parcels.job("parcels")));
    pool.oracle().assertAnswers(pool.get("still_there"), Parcels.job("parcels"));
  }

  @Test
  void aPathWithoutFilesDoesNotReplaceATable() {
    Path hidden = pool.folder().write("hidden/_parcels.log", "one\n");

    pool.carpool("load", "--format", "text", "parcels", hidden.getParent())
        .failsSaying("has no file to load");

    assertThat(pool.carpool("tables", "parcels", "--json").json().findValuesAsText("name"))
        .contains("parcel");
  }

  @Test
  void tooFewNodesForTheCoding() {
    pool.carpool("load", "--coding", 4, "wide", parcels).failsSaying("nodes", "--coding");
    pool.carpool("run", "--coding", 4, pool.job("wide", "SELECT 1"))
        .failsSaying("nodes", "--coding");

    assertThat(pool.tables()).containsExactly("parcels");
  }

  @Test
  void aTableThatDoesNotFit() {
    pool.carpool("load", "huge", Parcels.table(pool.oracle(), "huge", 8_000_000, 0))
        .failsSaying("huge", "does not fit", "disk");

    assertThat(pool.tables()).containsExactly("parcels");
  }

  @Test
  void aPortInUse() throws IOException {
    try (var squatter = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.2"));
        var other = new TestPool("port-in-use")) {
      String node = "[[nodes]]\nname = 'n%1$d'\nclass = 'any'\naddress = '127.0.0.%1$d'\n";
      String toml = "port = " + squatter.getLocalPort() + "\n[classes.any]\ncores = 1\n";
      Path file = other.folder().write("pool.toml", toml + node.formatted(2) + node.formatted(3));

      other
          .carpool("up", "--pool", file)
          .failsSaying("n2", Integer.toString(squatter.getLocalPort()));

      other.carpool("status").failsSaying("no pool");
      String dir = other.folder().root().toString();
      assertThat(ProcessHandle.allProcesses())
          .noneMatch(process -> process.info().commandLine().orElse("").contains(dir));
    }
  }

  @Test
  void otherNodesThanThePoolHas() {
    pool.carpool("up", "--nodes", "1,1,1").failsSaying("other nodes");
    pool.carpool("up", "--nodes", "many").failsSaying("2,10,3");
  }

  private void assertNoOutput(String job) {
    Path folder = pool.folder().root().resolve("out");
    pool.carpool("get", job, folder).failsSaying(job);
    assertThat(folder).doesNotExist();
  }
}
