package carpool.cli.command.pool;

import carpool.cli.change.RackChange;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.report.RackLoss;
import carpool.cli.setup.PoolFile;
import carpool.cli.setup.PoolRequest;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "racks",
    description = {
      "Give the nodes of the running pool their racks, and spread ZooKeeper and the data over them.",
      "Returns when every table and output has copies in two racks. If it is interrupted, run it"
          + " again."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  carpool racks --pool pool.toml", "  carpool racks"})
public final class RacksCommand extends PoolCommand {
  @Option(
      names = "--pool",
      paramLabel = "FILE",
      description =
          "A pool file that lists every node. Only its racks are taken. Default: keep the pool's.")
  private Path poolFile;

  @Override
  public int run(LocalPool local) throws InterruptedException {
    Optional<PoolRequest> described = Optional.ofNullable(poolFile).map(PoolFile::read);
    try (Pool pool = connect(local);
        var progress = new Progress()) {
      if (described.isEmpty() && pool.specStore().fresh().racks().isEmpty()) {
        throw new UserError("the pool names no racks. Give a file that does, with --pool.");
      }
      var change = new RackChange(pool, progress);
      described.ifPresent(change::assign);
      change.spreadZooKeeper();
      change.moveMirroredTables();
      change.awaitCopies();
      progress.print(RackLoss.of(pool.specStore().fresh()).toText());
    }
    return ExitCode.OK;
  }
}
