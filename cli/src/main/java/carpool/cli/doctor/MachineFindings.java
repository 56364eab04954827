package carpool.cli.doctor;

import carpool.cli.report.Answers;
import carpool.cli.text.Units;
import carpool.metadata.spec.NodeSpec;
import carpool.node.checkup.Machine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Judges what the nodes say of their machines. */
record MachineFindings(Answers<NodeSpec, Machine> machines, Consumer<Finding> findings) {
  private static final long MIN_SOCKET_BUFFER_BYTES = 4 << 20;
  private static final long MIN_OPEN_FILES = 16_384;
  private static final long MAX_CLOCK_ERROR_MILLIS = 5_000;

  /** The nodes answered between the two times, by this machine's clock. */
  void judge(String ownBuild, long askedAtMillis, long answeredAtMillis) {
    findings.accept(presence());
    if (!machines.results().isEmpty()) {
      List.of(
              build(ownBuild),
              java(),
              size(),
              socketBuffers(),
              openFiles(),
              clocks(askedAtMillis, answeredAtMillis))
          .forEach(findings);
    }
  }

  private Finding presence() {
    return machines.failures().isEmpty()
        ? Finding.ok("nodes", "all " + machines.results().size() + " answer")
        : Finding.problem(
            "nodes",
            machines.failures().size() + " do not answer: " + machines.firstFailure(),
            machines.failures().keySet(),
            """
            Start them, open their ports (docs/deploying.md lists them), and give them this secret.
            `carpool drain` or `carpool replace` takes out one that is lost for good.""");
  }

  private Finding build(String own) {
    List<NodeSpec> others = machines.where(machine -> !machine.build().equals(own));
    if (!others.isEmpty()) {
      return Finding.problem(
          "build",
          "some nodes run another build than this command's " + own,
          others,
          "Spark's tasks fail between builds. Install one release everywhere, and restart them.");
    }
    List<NodeSpec> slow = machines.where(machine -> !machine.hasClassArchive());
    return Finding.ok("build", own + " everywhere")
        .unless(
            slow,
            own + " everywhere, but some have no archive of Spark's classes",
            "Spark starts twice as slowly. Run `carpool --version` there as the release's owner.");
  }

  private Finding java() {
    Map<String, Long> counts =
        machines.results().values().stream()
            .collect(Collectors.groupingBy(Machine::java, TreeMap::new, Collectors.counting()));
    String usual = Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    int feature = Runtime.Version.parse(usual).feature();
    List<NodeSpec> others =
        machines.where(m -> Runtime.Version.parse(m.java()).feature() != feature);
    String versions = String.join(", ", counts.keySet());
    return Finding.ok("java", versions)
        .unless(
            others,
            "the versions differ: " + versions,
            "They can print the same number differently, so a job's output may depend on where it"
                + " ran.\nUse Java "
                + feature
                + " everywhere.");
  }

  private Finding size() {
    List<NodeSpec> crowded = new ArrayList<>();
    for (List<NodeSpec> together : byMachine(machines.results().keySet())) {
      Machine machine = machines.results().get(together.get(0));
      if (together.stream().mapToInt(NodeSpec::cores).sum() > machine.cores()
          || together.stream().mapToLong(NodeSpec::memoryBytes).sum() > machine.memoryBytes()) {
        crowded.addAll(together);
      }
    }
    String sizes =
        machines.range(Machine::cores, Units::count)
            + " cores and "
            + machines.range(Machine::memoryBytes, Units::bytes);
    return Finding.ok("size", "the machines have " + sizes + ", enough for their nodes")
        .unless(
            crowded,
            "nodes were given more cores or memory than their machines have: " + sizes,
            "They get more work than they can do, and the kernel may kill their executors.\n"
                + "Put nodes of the true size in their place, with `carpool replace`.");
  }

  /** Nodes share a machine if they share an address, or are all on the loopback device. */
  static Collection<List<NodeSpec>> byMachine(Collection<NodeSpec> nodes) {
    return nodes.stream()
        .collect(Collectors.groupingBy(node -> node.isOnLoopback() ? "" : node.address()))
        .values();
  }

  private Finding socketBuffers() {
    String found = "a socket may hold " + machines.range(Machine::socketBufferBytes, Units::bytes);
    List<NodeSpec> small = machines.where(m -> m.socketBufferBytes() < MIN_SOCKET_BUFFER_BYTES);
    return Finding.ok("buffers", found)
        .unless(
            small,
            "Bursts of frames are lost, and pulled uncoded. Copy deploy/60-carpool.conf to"
                + " /etc/sysctl.d,\nrun `sysctl --system`, and restart the nodes.");
  }

  private Finding openFiles() {
    String found = "a process may open " + machines.range(Machine::mostOpenFiles, Units::count);
    List<NodeSpec> few = machines.where(machine -> machine.mostOpenFiles() < MIN_OPEN_FILES);
    return Finding.ok("files", found)
        .unless(
            few,
            "A large night can need more. Raise `ulimit -Hn` to 65536, as the systemd unit does.");
  }

  private Finding clocks(long fromMillis, long toMillis) {
    List<NodeSpec> off =
        machines.where(
            machine ->
                machine.clockMillis() < fromMillis - MAX_CLOCK_ERROR_MILLIS
                    || machine.clockMillis() > toMillis + MAX_CLOCK_ERROR_MILLIS);
    return Finding.ok("clocks", "they agree with this machine's")
        .unless(
            off,
            "some are over " + MAX_CLOCK_ERROR_MILLIS / 1000 + " s from this machine's",
            "No result depends on that, but reported times and logs will mislead. Run NTP.");
  }
}
