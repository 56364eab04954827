package carpool.metadata.spec;

import java.util.Collection;
import java.util.Objects;

/**
 * Says which nodes can be lost together, so that copies are kept apart. A node's failure domain is
 * its rack in a pool of several racks, and its host in any other pool.
 */
public enum FailureDomains {
  HOSTS,
  RACKS;

  /** The kind of domain that applies to a pool of these nodes. */
  public static FailureDomains of(Collection<NodeSpec> nodes) {
    String first = null;
    for (NodeSpec node : nodes) {
      if (node.rack() == null) {
        return HOSTS;
      }
      if (first != null && !first.equals(node.rack())) {
        return RACKS;
      }
      first = node.rack();
    }
    return HOSTS;
  }

  /** A node that retired before the pool named its racks has none, and so keeps its host. */
  public String domainOf(NodeSpec node) {
    return this == RACKS ? Objects.requireNonNullElse(node.rack(), node.host()) : node.host();
  }
}
