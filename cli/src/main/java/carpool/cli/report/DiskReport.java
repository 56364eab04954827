package carpool.cli.report;

import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.link.PoolSecret;
import carpool.link.TcpCalls;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.checkup.CheckupClient;
import carpool.node.checkup.DiskStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** What {@code carpool disks} shows. */
public record DiskReport(List<Node> nodes) {
  /**
   * @param disks null if the node does not answer
   */
  public record Node(String name, List<DiskStatus> disks) {}

  public static DiskReport of(Path poolDir, List<NodeSpec> nodes) throws IOException {
    Map<NodeSpec, List<DiskStatus>> answers = ask(poolDir, nodes);
    return new DiskReport(nodes.stream().map(it -> new Node(it.name(), answers.get(it))).toList());
  }

  /** Has the nodes test their data folders. Those that do not answer are left out. */
  public static Map<NodeSpec, List<DiskStatus>> ask(Path poolDir, List<NodeSpec> nodes)
      throws IOException {
    if (nodes.isEmpty()) {
      return Map.of();
    }
    PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(poolDir));
    try (TcpCalls calls = new TcpCalls(secret, null, PoolSpec.read(poolDir)::addressOf)) {
      return Answers.together(nodes, node -> new CheckupClient(calls).disks(node.id())).results();
    }
  }

  public String toText() {
    var table = new TextTable("NODE", "FOLDER", "STATE", ">FREE", ">SIZE", "NOTE");
    for (Node node : nodes) {
      if (node.disks() == null) {
        table.row(node.name(), "", "unknown", "", "", "the node does not answer");
        continue;
      }
      for (DiskStatus disk : node.disks()) {
        table.row(
            node.name(),
            disk.path(),
            disk.state(),
            disk.totalBytes() == 0 ? "" : Units.bytes(disk.freeBytes()),
            disk.totalBytes() == 0 ? "" : Units.bytes(disk.totalBytes()),
            disk.problem() == null ? "" : disk.problem());
      }
    }
    return table.toString();
  }
}
