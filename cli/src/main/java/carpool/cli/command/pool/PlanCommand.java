package carpool.cli.command.pool;

import carpool.cli.command.Coding;
import carpool.cli.command.table.LoadCommand;
import carpool.cli.plan.Advice;
import carpool.cli.plan.AdviceText;
import carpool.cli.setup.ChunkSize;
import carpool.cli.setup.PoolFile;
import carpool.cli.setup.WhatIf;
import carpool.coding.Family;
import carpool.metadata.common.UserError;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "plan",
    description = {
      "Choose pods, codes and copies for a night, and predict its bytes and time. Needs no pool.",
      "Exits with 1 if nothing fits the machines."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool plan docs/larkspur.toml",
      "  carpool plan pool.toml --pods 4 --json",
      "  carpool plan pool.toml --pods 1 --coding 4 --no-multicast --jobs '23*'"
    })
public final class PlanCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "POOL.toml",
      description = "The machines and the night: see docs/planning.md.")
  private Path poolFile;

  @Option(names = "--json", description = "For programs, with each pod's jobs.")
  private boolean json;

  @Mixin private PodsOption pods;

  @Option(
      names = "--coding",
      paramLabel = "auto|1..4",
      defaultValue = "auto",
      description =
          "Predict a night in which `load` and `run` are both given this. Default: auto, for the best plan.")
  private Coding coding;

  @Option(
      names = "--code",
      paramLabel = "CODE",
      defaultValue = "auto",
      description =
          "Predict a night whose tables are loaded with this: ${COMPLETION-CANDIDATES}. Default: auto.")
  private LoadCommand.Code code;

  @Option(
      names = "--chunk-size",
      paramLabel = "SIZE",
      description = "Predict a night whose tables are all loaded with this. Default: the plan's.")
  private ChunkSize chunkSize;

  /**
   * Shows what the night would cost on a network without multicast, and changes no pool. It is off
   * because the pool file says which network there is. Turn it on to compare the two. There is no
   * gain to measure. journal/planner.md describes the model.
   */
  @Option(
      names = "--no-multicast",
      description = "Predict a night in which every frame goes by unicast.")
  private boolean noMulticast;

  @Option(
      names = "--jobs",
      paramLabel = "GLOB",
      description = "Only the jobs whose names match, such as '23*'. Default: all.")
  private String jobs;

  @Override
  public Integer call() {
    Family family =
        code == LoadCommand.Code.auto ? null : Family.valueOf(code.name().toUpperCase(Locale.ROOT));
    Advice advice =
        pods.applyTo(PoolFile.read(poolFile))
            .advice(
                new WhatIf(
                    family,
                    coding.r(),
                    chunkSize == null ? null : chunkSize.bytes(),
                    noMulticast,
                    jobs))
            .orElseThrow(
                () -> new UserError(poolFile + " has no [night] to plan: see docs/planning.md."));
    System.out.print(json ? advice.toJson() : new AdviceText(advice).toString());
    return advice.best().fitsMachines() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
