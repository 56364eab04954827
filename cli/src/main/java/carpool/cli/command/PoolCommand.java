package carpool.cli.command;

import carpool.cli.host.LocalPool;
import carpool.cli.plan.PlannedTables;
import carpool.cli.setup.PoolRequest;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** A command that talks to a pool, and therefore runs on the pool's link if it has one. */
public abstract class PoolCommand implements Callable<Integer> {
  @ParentCommand public RootCommand main;
  @Spec private CommandSpec command;

  /** Does the work, on the pool's network, and returns the exit status. */
  public abstract int run(LocalPool local) throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalPool local = main.pool();
    if (!local.link().isElsewhere()) {
      return run(local);
    }
    // A process with threads cannot enter a user namespace, so the command starts afresh in there.
    return Child.runCarpool(local.link().entering(List.of()), originalArguments());
  }

  /** Whether the user gave that option, under any of its names. */
  public boolean isGiven(String option) {
    return command.commandLine().getParseResult().hasMatchedOption(option);
  }

  public List<String> originalArguments() {
    return command.root().commandLine().getParseResult().originalArgs();
  }

  /** Writes a new pool's files, with its plan if the request describes a night that fits. */
  public static PoolSpec create(LocalPool local, PoolRequest request) throws IOException {
    PoolSpec spec = local.create(request.toSpec(local.dir(), new Random()));
    PlannedTables.keep(local.dir(), request.plan());
    if (request.advice().isPresent() && request.plan().isEmpty()) {
      System.err.println(
          "The night in the pool file does not fit these machines: see `carpool plan`.");
    }
    return spec;
  }

  /** Spares the user a wait for ZooKeeper where it is plain that nothing runs. */
  public static void requireRunning(LocalPool local) {
    if (local.isDown()) {
      throw new UnavailableException(
          "the pool in " + local.dir() + " is down. Start it with `carpool up`.", null);
    }
  }

  public static Pool connect(LocalPool local) {
    requireRunning(local);
    return Pool.connect(local.dir());
  }
}
