package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.shuffle.protocol.MapReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The outputs that nodes have made of one input, and the one that is accepted. */
final class Replicas {
  /** Replicas that agree. There is more than one version only if the map is not deterministic. */
  private static final class Version {
    final Digest checksum;
    MapReport report;
    List<Integer> nodes = List.of();

    Version(MapReport report) {
      this.checksum = report.checksum();
      this.report = report;
    }
  }

  /** In the order in which they were first reported. */
  private final List<Version> versions = new ArrayList<>(1);

  private Digest acceptedChecksum;
  private Version accepted;
  private AcceptedOutput output;
  private int reported;

  /** An earlier attempt accepted the output that has this checksum. */
  void bind(Digest checksum) {
    acceptedChecksum = checksum;
  }

  void add(int node, MapReport report) {
    Version version = find(report.checksum());
    if (version == null) {
      version = new Version(report);
      versions.add(version);
    } else if (version != accepted && version.report == null) {
      // It was given up or outvoted, and may be accepted after all.
      version.report = report;
      versions.remove(version);
      versions.add(version);
    }
    if (!version.nodes.contains(node)) {
      List<Integer> nodes = new ArrayList<>(version.nodes);
      nodes.add(node);
      nodes.sort(null);
      version.nodes = List.copyOf(nodes);
    }
    reported++;
  }

  private Version find(Digest checksum) {
    return versions.stream().filter(it -> it.checksum.equals(checksum)).findAny().orElse(null);
  }

  /** Grows with every report, so a caller can tell whether its news of a loss is out of date. */
  int version() {
    return reported;
  }

  /**
   * Accepts the output that most nodes have, or in a tie the first, unless one is accepted already.
   * Returns whether any node has the accepted output.
   */
  boolean accept() {
    if (accepted == null) {
      accepted =
          acceptedChecksum != null
              ? find(acceptedChecksum)
              : versions.stream().max(Comparator.comparingInt(it -> it.nodes.size())).orElse(null);
      if (accepted != null) {
        output = new AcceptedOutput(accepted.report);
        versions.forEach(version -> version.report = null);
      }
    }
    return !nodes().isEmpty();
  }

  /** Gives up the accepted output for one that was reported since. False if there is none. */
  boolean acceptAnother() {
    Version newest = versions.get(versions.size() - 1);
    if (newest == accepted || newest.report == null) {
      return false;
    }
    accepted = null;
    acceptedChecksum = newest.checksum;
    return accept();
  }

  boolean differ() {
    return versions.size() > 1;
  }

  AcceptedOutput accepted() {
    return output;
  }

  /** Those that have the accepted output, ascending. A replica that differs is never among them. */
  List<Integer> nodes() {
    return accepted == null ? List.of() : accepted.nodes;
  }

  void forgetNodes() {
    accepted.nodes = List.of();
  }
}
