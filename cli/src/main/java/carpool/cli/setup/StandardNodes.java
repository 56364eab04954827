package carpool.cli.setup;

import carpool.metadata.common.UserError;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** {@code --nodes S,M,L}: so many small, mid and large nodes on this host. */
public record StandardNodes(List<Integer> counts) {
  private static final List<String> CLASSES = List.of("small", "mid", "large");

  /** The rest is left to the page cache, which every shuffle passes through. */
  static final double USABLE_SHARE = 0.85;

  static final long DRIVER_BYTES = 3 * NodeSize.GIB;
  static final long DAEMON_BYTES = 256 * NodeSize.MIB;

  public static StandardNodes parse(String text) {
    if (!text.matches("\\d{1,4},\\d{1,4},\\d{1,4}")) {
      throw new UserError(
          "give the numbers of small, mid and large nodes, such as 2,10,3, not '" + text + "'.");
    }
    return new StandardNodes(Arrays.stream(text.split(",")).map(Integer::valueOf).toList());
  }

  static Optional<NodeSize> sizeOf(String nodeClass) {
    return Optional.of(CLASSES.indexOf(nodeClass))
        .filter(i -> i >= 0)
        .map(i -> NodeSize.standard(1 << i));
  }

  /** All the memory of this host, or of its container. */
  public static long hostMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** The nodes, with their memory scaled down as far as it can be to fit the host. */
  public PoolRequest on(long hostMemoryBytes) {
    double factor = 1;
    while (factor > 0.1 && !fit(nodes(factor), hostMemoryBytes)) {
      factor -= 0.01;
    }
    return new PoolRequest(nodes(factor), null, true, Division.OPEN, null);
  }

  private static boolean fit(List<NodeRequest> nodes, long hostMemoryBytes) {
    long bytes = nodes.stream().mapToLong(node -> node.size().memoryBytes() + DAEMON_BYTES).sum();
    return DRIVER_BYTES + bytes <= USABLE_SHARE * hostMemoryBytes;
  }

  private List<NodeRequest> nodes(double memoryFactor) {
    List<NodeRequest> nodes = new ArrayList<>();
    for (int i = 0; i < CLASSES.size(); i++) {
      NodeSize size = NodeSize.standard(1 << i).withMemoryScaled(memoryFactor);
      for (int number = 1; number <= counts.get(i); number++) {
        nodes.add(NodeRequest.local(CLASSES.get(i), number, size, NodeRequest.DEFAULT_PORT));
      }
    }
    return nodes;
  }
}
