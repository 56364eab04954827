package carpool.cli.command.pool;

import carpool.cli.setup.NewNode;
import java.util.List;
import picocli.CommandLine.Option;

/** How {@code add} and {@code replace} describe a node. */
final class NewNodeOptions {
  @Option(
      names = "--class",
      paramLabel = "CLASS",
      description =
          "Sized like the pool's nodes of this class. Default: like the node that it replaces, or a middling one.")
  private String nodeClass;

  @Option(names = "--cores", paramLabel = "N", description = "Instead of its class's.")
  private Integer cores;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Instead of its class's, such as 6g.")
  private String memory;

  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      description = "Instead of its class's, such as 2t.")
  private String disk;

  @Option(
      names = "--address",
      paramLabel = "ADDRESS",
      description = "Of its machine, in a pool of real machines.")
  private String address;

  @Option(names = "--port", paramLabel = "PORT", description = "Default: the first node's.")
  private Integer port;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "Nodes with the same can be lost together. Default: its address.")
  private String host;

  @Option(
      names = "--rack",
      paramLabel = "NAME",
      description = "In a pool that names racks. Default: that of its host's other nodes.")
  private String rack;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "Its folder. Default: nodes/NAME in the pool's.")
  private String dir;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "A folder to spread its data over. Give one for each disk. Default: its class's.")
  private List<String> dataDirs;

  NewNode named(String name, Integer podOrNull) {
    return new NewNode(
        name, nodeClass, cores, memory, disk, address, port, host, rack, dir, dataDirs, podOrNull);
  }
}
