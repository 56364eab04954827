package carpool.cli.demo;

import carpool.cli.host.Folders;
import carpool.cli.host.LinkRate;
import carpool.cli.host.LocalPool;
import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Runs the same jobs uncoded and coded on a small pool, with the commands that a user would type.
 */
public final class Demo {
  /** Runs a command on the demo's pool and returns what it printed, or throws if it failed. */
  public interface Commands {
    String run(String... arguments) throws IOException, InterruptedException;
  }

  private static final String CODING = "3";

  private final Path folder;
  private final LocalPool pool;
  private final Commands carpool;

  private record Result(double seconds, long shuffleBytes, Optional<Long> linkBytes) {}

  public Demo(Path folder, LocalPool pool, Commands carpool) {
    this.folder = folder;
    this.pool = pool;
    this.carpool = carpool;
  }

  public void run(int rows, LinkRate rate) throws IOException, InterruptedException {
    step("Making " + Units.count(rows) + " parcel scans");
    DemoData.writeScans(folder.resolve("scans"), rows);
    DemoData.writeJobs(folder.resolve("jobs"));

    step("Starting 2 small and 4 mid nodes on a link of " + rate.mbit() + " Mbit/s");
    try {
      pool.link().open(rate);
    } catch (UserError cannotShape) {
      System.out.println(
          "A link cannot be shaped on this machine. Carrying on without: coding will save bytes, but no time.");
    }
    carpool.run("up", "--nodes", "2,4,0");

    step("Loading the scans, each chunk multicast once to " + CODING + " nodes");
    carpool.run(
        "load",
        "--coding",
        CODING,
        "--format",
        "json",
        "--schema",
        DemoData.SCHEMA,
        DemoData.TABLE,
        path("scans"));

    step("Warming the JVMs up, so that neither timed run pays for that");
    carpool.run("run", "--coding", CODING, path("jobs"));
    step("Running " + DemoData.JOBS.size() + " jobs uncoded");
    Result uncoded = night("1", "uncoded");
    step("Running them coded, at r=" + CODING);
    Result coded = night(CODING, "coded");

    step("Checking both against the reference: one process, no coding");
    for (String job : DemoData.JOBS) {
      carpool.run("reference", job, path("reference/" + job));
      requireEqualToReference("uncoded", job);
      requireEqualToReference("coded", job);
    }
    System.out.println(
        "\n" + compare(uncoded, coded) + "\nEvery output is byte-identical to the reference.");
  }

  private Result night(String coding, String outputs) throws IOException, InterruptedException {
    Optional<Long> bytesBefore = pool.link().bytes();
    long startNanos = System.nanoTime();
    carpool.run("run", "--again", "--coding", coding, path("jobs"));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Optional<Long> linkBytes =
        pool.link().bytes().flatMap(after -> bytesBefore.map(before -> after - before));
    JsonNode report = Json.MAPPER.readTree(carpool.run("report", "--json"));
    for (String job : DemoData.JOBS) {
      carpool.run("get", job, path(outputs + "/" + job));
    }
    return new Result(seconds, report.get("shuffle_bytes").asLong(), linkBytes);
  }

  private void requireEqualToReference(String outputs, String job) throws IOException {
    Path actual = folder.resolve(outputs).resolve(job);
    List<Path> expected = Folders.list(folder.resolve("reference").resolve(job));
    boolean equal = expected.size() == Folders.list(actual).size();
    for (Path part : expected) {
      Path twin = actual.resolve(part.getFileName());
      equal &= Files.exists(twin) && Files.mismatch(part, twin) < 0;
    }
    if (!equal) {
      throw new UserError(
          "the "
              + outputs
              + " output of "
              + job
              + " differs from the reference. This is a bug in Carpool.");
    }
  }

  private static TextTable compare(Result uncoded, Result coded) {
    var table = new TextTable("", ">UNCODED", ">CODED", ">GAIN");
    addBytes(table, "shuffled", uncoded.shuffleBytes(), coded.shuffleBytes());
    if (uncoded.linkBytes().isPresent() && coded.linkBytes().isPresent()) {
      addBytes(
          table, "on the link, by the kernel", uncoded.linkBytes().get(), coded.linkBytes().get());
    }
    return table.row(
        "time",
        Units.seconds(uncoded.seconds()),
        Units.seconds(coded.seconds()),
        Units.gain(uncoded.seconds(), coded.seconds()));
  }

  private static void addBytes(TextTable table, String what, long uncoded, long coded) {
    table.row(what, Units.bytes(uncoded), Units.bytes(coded), Units.gain(uncoded, coded));
  }

  private String path(String name) {
    return folder.resolve(name).toString();
  }

  private static void step(String what) {
    System.out.println("==> " + what);
  }
}
