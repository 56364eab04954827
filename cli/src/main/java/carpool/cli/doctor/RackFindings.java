package carpool.cli.doctor;

import carpool.cli.report.RackLoss;
import carpool.metadata.spec.FailureDomains;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.repair.ExposedFiles;
import java.util.List;
import java.util.function.Consumer;

/** Judges whether a pool that names racks could lose one. */
record RackFindings(PoolSpec spec, Consumer<Finding> findings) {
  private static final String CHECK = "racks";

  void judgeDescription() {
    RackLoss loss = RackLoss.of(spec);
    findings.accept(
        loss.survivable()
            ? Finding.ok(CHECK, loss.toText())
            : Finding.warning(CHECK, loss.found(), List.of(), loss.consequence()));
    List<NodeSpec> together =
        spec.pods().stream()
            .filter(pod -> FailureDomains.of(spec.nodesOf(pod)) == FailureDomains.RACKS)
            .flatMap(pod -> spec.pairsOf(pod).stream())
            .map(pair -> pair.nodes().stream().map(spec::node).toList())
            .filter(pair -> pair.get(0).rack().equals(pair.get(1).rack()))
            .flatMap(List::stream)
            .toList();
    if (!together.isEmpty()) {
      findings.accept(
          Finding.warning(
              CHECK,
              "%d nodes share a rack with their partner".formatted(together.size()),
              together,
              "Nothing is at risk, but their outputs must be copied to another rack. It comes of a rack that has\nover half of a pod's nodes, so add nodes in the other racks."));
    }
  }

  void judgeFiles(ExposedFiles exposed) {
    if (exposed.count() > 0) {
      findings.accept(
          Finding.warning(
              CHECK,
              "%d files of %s have all their copies in one rack"
                  .formatted(exposed.count(), String.join(", ", exposed.owners())),
              List.of(),
              "They get another once a node of another rack is up and has room. `carpool racks`"
                  + " waits for that."));
    }
  }
}
