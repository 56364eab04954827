package carpool.cli.setup;

import static java.util.Objects.requireNonNullElse;

import carpool.pool.UserError;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** {@code --pool FILE}: a pool described in TOML, as docs/pools.md explains. */
public final class PoolFile {
  private PoolFile() {}

  /**
   * @throws UserError that names the file, whatever is wrong with it
   */
  public static PoolRequest read(Path file) {
    return parse(file, Contents.class, contents -> contents.toRequest(file));
  }

  static <T, R> R parse(Path file, Class<T> type, Function<T, R> check) {
    return TomlFile.read(file, "a pool file (see docs/pools.md)", type, check::apply);
  }

  record Contents(
      Map<String, NodeClass> classes,
      List<Node> nodes,
      Integer port,
      String zookeeper,
      Boolean multicast,
      Integer pods,
      @JsonProperty("keep_hosts_together") boolean keepHostsTogether,
      NightRequest.Section night,
      Map<String, String> tables,
      Map<String, Sizes.Job> jobs) {
    Contents {
      classes = requireNonNullElse(classes, Map.of());
      nodes = requireNonNullElse(nodes, List.of());
      port = requireNonNullElse(port, NodeRequest.DEFAULT_PORT);
    }

    PoolRequest toRequest(Path file) {
      List<NodeRequest> requests = new ArrayList<>();
      classes.forEach(
          (name, nodeClass) -> {
            if (nodeClass.count() > PoolRequest.MOST_NODES) {
              throw new UserError("a pool has at most " + PoolRequest.MOST_NODES + " nodes.");
            }
            for (int number = 1; number <= nodeClass.count(); number++) {
              requests.add(NodeRequest.local(name, number, nodeClass.size(), port));
            }
          });
      nodes.forEach(node -> requests.add(toRequest(node)));
      Sizes sizes = new Sizes(tables, jobs);
      if (night == null && !sizes.isEmpty()) {
        throw new UserError(
            "tables and jobs need a [night] with the link's rate: see docs/planning.md.");
      }
      return new PoolRequest(
          requests,
          zookeeper,
          requireNonNullElse(multicast, true),
          new Division(pods, keepHostsTogether),
          night == null ? null : night.toRequest(file, sizes));
    }

    private NodeRequest toRequest(Node node) {
      if (node.nodeClass() == null || !classes.containsKey(node.nodeClass())) {
        throw new UserError(
            "give node " + node.name() + " one of the file's classes: " + classes.keySet() + ".");
      }
      NodeSize size = classes.get(node.nodeClass()).size();
      return new NodeRequest(
          node.name(),
          node.nodeClass(),
          size,
          node.host(),
          node.address(),
          requireNonNullElse(node.port(), port),
          node.dir(),
          node.pod());
    }
  }

  record NodeClass(int count, int cores, String memory, String disk) {
    NodeSize size() {
      NodeSize standard = NodeSize.standard(cores);
      return new NodeSize(
          cores,
          memory == null ? standard.memoryBytes() : NodeSize.parseBytes(memory),
          disk == null ? standard.diskBytes() : NodeSize.parseBytes(disk));
    }
  }

  record Node(
      String name,
      @JsonProperty("class") String nodeClass,
      String host,
      String address,
      Integer port,
      String dir,
      Integer pod) {}
}
