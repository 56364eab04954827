package carpool.cli.chaos;

import carpool.pool.NodeSpec;
import java.util.List;
import java.util.stream.Stream;

/**
 * @param node null for a client
 * @param port on the switch
 * @param root the process to strike
 * @param withChildren whether its descendants are struck too
 */
record Victim(String name, NodeSpec node, int port, ProcessHandle root, boolean withChildren) {
  /** Those that exist now, parents first. */
  List<ProcessHandle> processes() {
    return Stream.concat(Stream.of(root), withChildren ? root.descendants() : Stream.empty())
        .toList();
  }
}
