package carpool.cli.command.pool;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.report.KeeperLoss;
import carpool.cli.report.RackLoss;
import carpool.cli.setup.PoolFile;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Describe a pool of real machines and make its secret, but start nothing.",
    footerHeading = "%nExample:%n",
    footer = "  carpool init --dir /srv/carpool --pool pool.toml")
public final class InitCommand extends PoolCommand {
  @Option(
      names = "--pool",
      required = true,
      paramLabel = "FILE",
      description = "The nodes, in TOML: see docs/deploying.md.")
  private Path poolFile;

  @Mixin private PodsOption pods;

  @Override
  public int run(LocalPool local) throws IOException {
    if (local.exists()) {
      throw new UserError(
          "there is already a pool in "
              + local.dir()
              + ". Name a new folder with --dir, or give its nodes racks with `carpool racks`.");
    }
    if (PoolFile.asksForLocalMetastore(poolFile)) {
      throw new UserError(
          "a local metastore serves a pool on one host. Create that with `carpool up`.");
    }
    PoolSpec spec = create(local, pods.applyTo(PoolFile.read(poolFile)));
    RackLoss.warning(spec).ifPresent(System.err::println);
    KeeperLoss.of(spec).map(KeeperLoss::toText).ifPresent(System.err::println);
    System.out.printf(
        "Copy %s to the same path on each machine, and there run `carpool node NAME`.%n",
        local.dir());
    return ExitCode.OK;
  }
}
