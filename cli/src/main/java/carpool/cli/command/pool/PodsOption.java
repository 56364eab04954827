package carpool.cli.command.pool;

import carpool.cli.setup.PoolRequest;
import picocli.CommandLine.Option;

/** {@code --pods}, for the commands that describe a pool. */
final class PodsOption {
  @Option(
      names = "--pods",
      paramLabel = "N",
      description = "How many pods to divide the nodes into. Default: the planner's choice.")
  private Integer pods;

  PoolRequest applyTo(PoolRequest request) {
    return pods == null ? request : request.inPods(pods);
  }
}
