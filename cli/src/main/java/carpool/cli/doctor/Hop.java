package carpool.cli.doctor;

import carpool.metadata.spec.NodeSpec;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The way from one node to another. */
record Hop(NodeSpec from, NodeSpec to) {
  /** Each node sends on one and receives on one. */
  static List<Hop> ring(List<NodeSpec> nodes) {
    return IntStream.range(0, nodes.size() < 2 ? 0 : nodes.size())
        .mapToObj(i -> new Hop(nodes.get(i), nodes.get((i + 1) % nodes.size())))
        .toList();
  }

  static List<NodeSpec> ends(Collection<Hop> hops) {
    return hops.stream().flatMap(hop -> Stream.of(hop.from, hop.to)).toList();
  }

  @Override
  public String toString() {
    return "from " + from.name() + " to " + to.name();
  }
}
