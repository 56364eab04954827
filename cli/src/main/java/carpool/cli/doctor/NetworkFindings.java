package carpool.cli.doctor;

import carpool.cli.report.Answers;
import carpool.cli.text.Units;
import carpool.metadata.spec.NodeSpec;
import carpool.node.checkup.FramePath;
import carpool.node.checkup.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Judges what got from node to node, and how fast. */
record NetworkFindings(Answers<NodeSpec, Machine> machines, Consumer<Finding> findings) {
  /** Paths that together carry less than this many times what one does alone share a link. */
  private static final double SHARED_BELOW = 1.5;

  void judgeFrames(Answers<Hop, FramePath> paths, boolean multicastIsAllowed) {
    List<Hop> silent = new ArrayList<>(paths.where(path -> path.unicastBytes() == 0));
    silent.addAll(paths.failures().keySet());
    if (!silent.isEmpty()) {
      findings.accept(
          Finding.problem(
              "udp",
              "no frame gets " + silent.get(0) + orOthers(silent),
              Hop.ends(silent),
              "Every row waits, and is then pulled uncoded. Let UDP pass between the nodes."));
    }
    List<Hop> open = paths.where(path -> path.unicastBytes() > 0);
    if (!open.isEmpty()) {
      findings.accept(mtu(open, paths.results()));
      findings.accept(multicast(open, paths.results(), multicastIsAllowed));
    }
  }

  /** Returns what the paths carried together, in bytes a second, or null if all failed. */
  Long judgeRate(Answers<Hop, Long> alone, Answers<Hop, Long> together) {
    if (!together.failures().isEmpty()) {
      findings.accept(
          Finding.problem(
              "link",
              "calls between nodes fail: " + together.firstFailure(),
              Hop.ends(together.failures().keySet()),
              "Let TCP pass between the nodes. If small packets do, give all the same MTU."));
    }
    if (alone.results().isEmpty()) {
      return null;
    }
    long one = alone.results().values().iterator().next();
    long all = together.results().values().stream().mapToLong(Long::longValue).sum();
    String verdict =
        together.results().size() < 3
            ? ""
            : all < SHARED_BELOW * one
                ? ": they share one link, which is where coding pays"
                : ": they are not held to one link, so coding may save little time";
    findings.accept(
        Finding.ok(
            "link",
            "one path carries %s, and %d at once %s%s"
                .formatted(rate(one), together.results().size(), rate(all), verdict)));
    return all;
  }

  private Finding mtu(List<Hop> hops, Map<Hop, FramePath> paths) {
    List<Hop> narrow = hops.stream().filter(hop -> passes(paths.get(hop)) < sent(hop)).toList();
    if (!narrow.isEmpty()) {
      Hop hop = narrow.get(0);
      return Finding.problem(
          "mtu",
          "packets of %,d bytes are lost %s%s, though %,d arrive"
              .formatted(sent(hop), hop, orOthers(narrow), passes(paths.get(hop))),
          Hop.ends(narrow),
          "Give every machine an MTU that the switches carry (`ip link set DEVICE mtu BYTES`),\n"
              + "and restart the nodes.");
    }
    String found = machines.range(Machine::mtu, Units::count) + " bytes";
    int least = machines.results().values().stream().mapToInt(Machine::mtu).min().orElseThrow();
    List<NodeSpec> larger = machines.where(machine -> machine.mtu() > least);
    return Finding.ok("mtu", found + ", and full frames arrive")
        .unless(
            larger,
            "the machines differ: " + found,
            "Large frames may be lost on paths that were not tested. Give all the same MTU.");
  }

  private Finding multicast(List<Hop> hops, Map<Hop, FramePath> paths, boolean isAllowed) {
    String cost =
        "Frames between machines go by unicast, so coding saves nothing there and `auto` runs jobs uncoded.";
    if (!isAllowed) {
      return Finding.warning("multicast", "it is turned off for this pool", List.of(), cost);
    }
    List<Hop> deaf = hops.stream().filter(hop -> paths.get(hop).multicastBytes() == 0).toList();
    String remedy =
        "\nLet IGMP and UDP to 239.255.0.0/16 pass. A switch that snoops IGMP needs a querier, and"
            + " subnets\nneed multicast routing. Most clouds have none.";
    if (deaf.isEmpty()) {
      return Finding.ok("multicast", "it arrives on all " + hops.size() + " paths");
    }
    return deaf.size() == hops.size()
        ? Finding.warning("multicast", "it arrives on no path", List.of(), cost + remedy)
        : Finding.problem(
            "multicast",
            "it arrives on some paths, but not " + deaf.get(0) + orOthers(deaf),
            Hop.ends(deaf),
            "Nodes that miss it wait, and then pull their rows uncoded." + remedy);
  }

  private int sent(Hop hop) {
    return machines.results().get(hop.from()).mtu();
  }

  private static int passes(FramePath path) {
    return path.multicastBytes() > 0 ? path.multicastBytes() : path.unicastBytes();
  }

  private static String orOthers(List<Hop> hops) {
    return hops.size() == 1 ? "" : " (one of " + hops.size() + " such paths)";
  }

  private static String rate(long bytesPerSecond) {
    return Units.count(Math.round(bytesPerSecond * 8 / 1e6)) + " Mbit/s";
  }
}
