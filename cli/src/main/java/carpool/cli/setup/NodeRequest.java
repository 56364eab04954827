package carpool.cli.setup;

import static java.util.Objects.requireNonNullElse;

import carpool.planner.Machine;
import carpool.pool.NodeSpec;
import carpool.pool.UserError;
import java.nio.file.Path;

/**
 * A node as the operator asked for it.
 *
 * @param host null to take its address for its failure domain
 * @param address null for a loopback address on this host
 * @param dir null for {@code nodes/NAME} in the pool's folder
 * @param pod null to leave it to the pool's {@link Division}
 */
record NodeRequest(
    String name,
    String nodeClass,
    NodeSize size,
    String host,
    String address,
    int port,
    String dir,
    Integer pod) {
  static final int DEFAULT_PORT = 7400;

  NodeRequest {
    if (name == null || !name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw new UserError(
          "every node needs a name of letters, digits, dots and dashes, not '" + name + "'.");
    }
    if (port < 1024 || port > 65000) {
      throw new UserError("give node " + name + " a port from 1024 to 65000, not " + port + ".");
    }
  }

  /** One of the like nodes on this host, counted from 1. */
  static NodeRequest local(String nodeClass, int number, NodeSize size, int port) {
    return new NodeRequest(nodeClass + number, nodeClass, size, null, null, port, null, null);
  }

  NodeRequest at(String otherAddress) {
    return new NodeRequest(name, nodeClass, size, host, otherAddress, port, dir, pod);
  }

  Machine machine() {
    return new Machine(
        nodeClass, failureDomain(), size.cores(), size.memoryBytes(), size.diskBytes());
  }

  String failureDomain() {
    return requireNonNullElse(host, requireNonNullElse(address, "localhost"));
  }

  NodeSpec toSpec(int id, int chosenPod, String spareLoopbackAddress, Path poolDir) {
    return new NodeSpec(
        id,
        name,
        nodeClass,
        chosenPod,
        failureDomain(),
        requireNonNullElse(address, spareLoopbackAddress),
        port,
        size.cores(),
        size.memoryBytes(),
        size.diskBytes(),
        poolDir.resolve(requireNonNullElse(dir, "nodes/" + name)).normalize().toString());
  }
}
