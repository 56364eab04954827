package carpool.cli.command.pool;

import carpool.cli.change.RollingRestart;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.host.Startup;
import carpool.cli.text.Progress;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.process.JavaEdition;
import carpool.node.process.Jvm;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restart",
    description = {
      "Restart the nodes one at a time, while jobs and loads go on.",
      "Each first finishes its tasks. Those that run a driver go last, so a driver moves once."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  carpool restart", "  carpool restart a b --command ./restart-machine.sh"})
public final class RestartCommand extends PoolCommand {
  @Parameters(paramLabel = "NODE", description = "Default: all nodes.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--command",
      paramLabel = "COMMAND",
      description =
          "A shell command that restarts the node in the variables NODE and ADDRESS. Needed for real machines.")
  private String command;

  @Option(
      names = "--drain-seconds",
      paramLabel = "N",
      description = "How long to wait for a node's tasks, which otherwise run again. Default: 600.")
  private int drainSeconds = 600;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    if (drainSeconds < 0 || command != null && command.isBlank()) {
      throw new UserError("--drain-seconds cannot be negative, nor --command empty.");
    }
    try (Pool pool = connect(local);
        var progress = new Progress()) {
      PoolSpec spec = pool.specStore().fresh();
      List<NodeSpec> nodes =
          names.isEmpty() ? spec.nodes() : names.stream().distinct().map(spec::node).toList();
      if (command == null) {
        if (!nodes.get(0).isOnLoopback()) {
          throw new UserError(
              "say how to restart a node on its machine, as in --command 'ssh $ADDRESS systemctl restart carpool@$NODE'.");
        }
        local.requireOriginal();
        local.requireFoldersAnswer(nodes);
      }
      RollingRestart.Restarter restarter =
          command == null ? node -> restartHere(pool, local, node, progress) : this::runCommand;
      try (var restart =
          new RollingRestart(pool, restarter, Duration.ofSeconds(drainSeconds), progress)) {
        restart.run(nodes);
      }
    }
    return ExitCode.OK;
  }

  private static void restartHere(Pool pool, LocalPool local, NodeSpec node, Progress progress)
      throws IOException, InterruptedException {
    try (var lock = local.lock()) {
      requireThePoolsJava(pool, local, node);
      Startup startup = Startup.inRunningPool(local, node, progress);
      local.stop(List.of(node));
      startup.run();
    }
  }

  /** A node on another Java would be stopped, and then not be let back in. */
  private static void requireThePoolsJava(Pool pool, LocalPool local, NodeSpec node)
      throws IOException {
    Map<String, String> variables = new HashMap<>(local.environmentFor(node));
    variables.putAll(System.getenv());
    String its = JavaEdition.of(Jvm.installed(variables));
    for (var member : pool.membership().javas().entrySet()) {
      if (member.getKey() != node.id() && !member.getValue().equals(its)) {
        String other = pool.spec().node(member.getKey()).name();
        throw JavaEdition.refusal("this host", its, "node " + other, member.getValue());
      }
    }
  }

  private void runCommand(NodeSpec node) throws IOException, InterruptedException {
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", command).inheritIO();
    shell.environment().put("NODE", node.name());
    shell.environment().put("ADDRESS", node.address());
    int status = shell.start().waitFor();
    if (status != 0) {
      throw new UserError(
          "the command for %s ended with status %d.".formatted(node.name(), status));
    }
  }
}
