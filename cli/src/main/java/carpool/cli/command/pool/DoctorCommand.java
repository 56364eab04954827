package carpool.cli.command.pool;

import carpool.cli.command.PoolCommand;
import carpool.cli.doctor.Diagnosis;
import carpool.cli.doctor.Doctor;
import carpool.cli.host.LocalPool;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "doctor",
    description = {
      "Test the pool's machines, disks, network and ZooKeeper, and say what to do about them.",
      "The nodes must be running. It fills the link for a few seconds, so figures taken during a"
          + " night are low. Exits with 1 if it finds a problem."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  carpool doctor", "  carpool doctor --strict --json rack1-a rack7-c"})
public final class DoctorCommand extends PoolCommand {
  @Parameters(
      paramLabel = "NODE",
      description = "Test the disks of these, and the network between them. Default: a sample.")
  private List<String> names = List.of();

  @Option(
      names = "--sample",
      paramLabel = "N",
      defaultValue = "6",
      description = "How many nodes to draw, in as many racks or hosts as possible. Default: 6.")
  private int sampleSize;

  /**
   * Makes a warning stop the script that runs this command. It is off because a pool with warnings
   * can still run its night. Turn it on to accept new machines, or wherever nobody reads the
   * output. There is no gain to measure. journal/changing-pool.md describes the doctor.
   */
  @Option(names = "--strict", description = "Exit with 1 after a warning too.")
  private boolean strict;

  @Option(names = "--json", description = "For programs.")
  private boolean json;

  @Override
  public int run(LocalPool local) throws IOException {
    if (sampleSize < 2) {
      throw new UserError("give --sample 2 or more: a test of the network takes two nodes.");
    }
    requireRunning(local);
    List<NodeSpec> named = names.stream().distinct().map(local.spec()::node).toList();
    Diagnosis diagnosis;
    try (Pool pool = Pool.open(local.dir());
        var calls = pool.newCalls(null);
        var progress = new Progress()) {
      diagnosis = new Doctor(pool, calls, progress).examine(named, sampleSize);
    }
    System.out.print(json ? Json.pretty(diagnosis) + "\n" : diagnosis.toText());
    boolean passed = diagnosis.problems() == 0 && (!strict || diagnosis.warnings() == 0);
    return passed ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
