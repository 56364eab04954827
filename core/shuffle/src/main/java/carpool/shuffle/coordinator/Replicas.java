package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.shuffle.protocol.MapReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The outputs that nodes have made of one input, and the one that is accepted. */
final class Replicas {
  private final Map<Digest, MapReport> reports = new LinkedHashMap<>();
  private final Map<Digest, List<Integer>> nodesByRoot = new LinkedHashMap<>();
  private Digest acceptedRoot;
  private int reported;

  /** An earlier attempt accepted this root. */
  void bind(Digest root) {
    acceptedRoot = root;
  }

  void add(int node, MapReport report) {
    reports.putIfAbsent(report.root(), report);
    List<Integer> nodes = nodesByRoot.computeIfAbsent(report.root(), root -> new ArrayList<>());
    if (!nodes.contains(node)) {
      nodes.add(node);
    }
    reported++;
  }

  /** Grows with every report, so a caller can tell whether its news of a loss is out of date. */
  int version() {
    return reported;
  }

  /** Accepts the majority's root, unless one already is. Do any nodes have the accepted output? */
  boolean accept() {
    if (acceptedRoot == null) {
      nodesByRoot.keySet().stream()
          .max(Comparator.comparingInt(root -> nodesByRoot.get(root).size()))
          .ifPresent(root -> acceptedRoot = root);
    }
    return !nodes().isEmpty();
  }

  boolean differ() {
    return reports.size() > 1;
  }

  MapReport accepted() {
    return reports.get(acceptedRoot);
  }

  /** Those that have the accepted output, ascending. A replica that differs is never among them. */
  List<Integer> nodes() {
    return nodesByRoot.getOrDefault(acceptedRoot, List.of()).stream().sorted().toList();
  }

  void forgetNodes() {
    nodesByRoot.remove(acceptedRoot);
  }
}
