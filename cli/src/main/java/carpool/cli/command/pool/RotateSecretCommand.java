package carpool.cli.command.pool;

import carpool.cli.command.Child;
import carpool.cli.command.RootCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.host.Network;
import carpool.metadata.common.UserError;
import carpool.metadata.security.SecretRotation;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParentCommand;

@Command(
    name = "rotate-secret",
    description = {
      "Replace the pool's secret, so that the old one opens nothing. Tables, outputs and history stay.",
      "A pool on this host is restarted. Stop a pool of real machines first: see SECURITY.md.",
      "If it is interrupted, run it again."
    },
    footerHeading = "%nExample:%n",
    footer = "  carpool rotate-secret --dir /srv/carpool")
public final class RotateSecretCommand implements Callable<Integer> {
  @ParentCommand private RootCommand main;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalPool local = main.pool();
    local.requireOriginal();
    var rotation = new SecretRotation(local.dir());
    PoolSpec spec = local.spec();
    local.requireFoldersAnswer(spec.nodes());
    boolean isLocal = spec.nodes().stream().allMatch(NodeSpec::isOnLoopback);
    boolean wasRunning;
    Map<String, String> variables;
    try (var lock = local.lock()) {
      if (!isLocal) {
        requireStopped(spec);
      }
      wasRunning = local.hasRunningNodes();
      variables = local.environmentFor(spec.nodes().get(0));
      rotation.prepare();
      local.stop();
      rotation.commit();
    }
    System.out.println(
        "The secret is replaced. So is the dashboard's link, which `carpool dashboard` prints.");
    if (!isLocal) {
      System.out.printf(
          "Now copy %s to every other machine and client, in place of theirs, and start the nodes.%n",
          PoolSpec.secretDir(local.dir()));
    } else if (wasRunning) {
      return Child.runCarpool(List.of(), List.of("up", "--dir", local.dir().toString()), variables);
    } else {
      System.out.println("Start the pool with `carpool up`.");
    }
    return ExitCode.OK;
  }

  /** A node that went on running would go on admitting the old secret. */
  private static void requireStopped(PoolSpec spec) {
    List<String> running =
        spec.nodes().parallelStream()
            .filter(node -> Network.listens(node.socketAddress()))
            .map(NodeSpec::name)
            .toList();
    if (!running.isEmpty()) {
      throw new UserError(
          "these nodes are running, and would keep the old secret: %s. Stop each on its machine, with `systemctl stop carpool@NAME` or `carpool down`, and run this again."
              .formatted(String.join(", ", running)));
    }
  }
}
