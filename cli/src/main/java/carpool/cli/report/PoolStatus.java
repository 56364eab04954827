package carpool.cli.report;

import carpool.cli.host.LocalPool;
import carpool.cli.host.MetastoreProcess;
import carpool.cli.host.ProcessGroup;
import carpool.cli.host.Roll;
import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.coding.Pair;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.checkup.DiskStatus;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What {@code carpool status} shows.
 *
 * @param quorum whether ZooKeeper answered
 * @param driver the name of the node that runs the first pod's, or null
 * @param driverReady whether any pod takes jobs
 * @param linkBytes by the kernel's meter, for a pool with a shaped link
 * @param dashboard its address, or null if the pool is down
 * @param rackWarning null unless the pool names racks and could not work without one of them
 * @param keeperWarning null unless ZooKeeper depends on one of the pool's several nodes or hosts
 * @param metastoreWarning null unless the pool is up, and has a local metastore that is not
 * @param lostOutputs null if there is no quorum to ask
 */
@JsonNaming(SnakeCaseStrategy.class)
public record PoolStatus(
    boolean quorum,
    String driver,
    boolean driverReady,
    boolean multicast,
    @JsonInclude(JsonInclude.Include.NON_NULL) Long linkBytes,
    URI dashboard,
    @JsonInclude(JsonInclude.Include.NON_NULL) String rackWarning,
    @JsonInclude(JsonInclude.Include.NON_NULL) String keeperWarning,
    @JsonInclude(JsonInclude.Include.NON_NULL) String metastoreWarning,
    List<LostOutput> lostOutputs,
    List<Node> nodes,
    List<SharedProcesses> crews) {

  public static final String NO_MULTICAST =
      "This network has no multicast, so coding would save nothing: `auto` will run jobs uncoded.";

  private static final String METASTORE_DOWN =
      "The local metastore is down, so jobs that use it fail. Start it with `carpool up`.";

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /**
   * @param state {@code up}, {@code down}, {@code paused}, {@code unreachable} (it runs, but
   *     ZooKeeper, its driver or its peers cannot reach it), {@code slow} (its network is), {@code
   *     stalled} (its executor does not answer), or {@code unknown} (it is on another host, and
   *     there is no quorum to ask)
   * @param rack null in a pool that names no racks
   * @param pgid null unless it runs on this host
   * @param partner the name of the other node of its pair; null for a spare and for a node that
   *     drains
   * @param disks null unless it lists data folders and answers
   */
  @JsonNaming(SnakeCaseStrategy.class)
  public record Node(
      String name,
      @JsonProperty("class") String nodeClass,
      int pod,
      String partner,
      String state,
      String host,
      String rack,
      String address,
      int port,
      String dir,
      Long pgid,
      int cores,
      long memoryBytes,
      long diskBytes,
      boolean draining,
      boolean keeper,
      boolean driver,
      @JsonInclude(JsonInclude.Include.NON_NULL) List<DiskStatus> disks) {}

  /** A crew. Its {@code pgid} is null while it is down. */
  public record SharedProcesses(String name, List<Integer> pods, String dir, Long pgid) {}

  public static PoolStatus of(LocalPool local) throws IOException, InterruptedException {
    PoolSpec spec = local.spec();
    Optional<Roll> roll = local.isDown() ? Optional.empty() : Roll.call(local.dir(), PATIENCE);
    LocalPool host = local.runningOriginal().orElse(local);
    List<DriverAddress> drivers =
        roll.stream()
            .flatMap(present -> present.driversByPod().values().stream())
            .filter(
                at -> !at.belongsToNode() || state(spec.node(at.node()), host, roll).equals("up"))
            .toList();
    Map<Integer, String> partners = partnerNames(spec);
    Map<NodeSpec, List<DiskStatus>> disks =
        DiskReport.ask(
            local.dir(),
            spec.nodes().stream()
                .filter(node -> !node.dataDirs().isEmpty())
                .filter(node -> !Set.of("down", "paused").contains(state(node, host, roll)))
                .toList());
    List<Node> nodes =
        spec.nodes().stream()
            .map(
                node ->
                    new Node(
                        node.name(),
                        node.nodeClass(),
                        node.pod(),
                        partners.get(node.id()),
                        health(node, host, roll),
                        node.host(),
                        node.rack(),
                        node.address(),
                        node.port(),
                        node.dir(),
                        host.group(node).id().orElse(null),
                        node.cores(),
                        node.memoryBytes(),
                        node.diskBytes(),
                        !spec.takesWork(node.id()),
                        spec.keepers().contains(node.id()),
                        drivers.stream().anyMatch(at -> at.node() == node.id()),
                        disks.get(node)))
            .toList();
    Set<Integer> up =
        spec.nodes().stream()
            .filter(node -> state(node, host, roll).equals("up"))
            .map(NodeSpec::id)
            .collect(Collectors.toSet());
    List<LostOutput> lost = roll.isEmpty() ? null : LostOutput.findAll(local.dir(), up, PATIENCE);
    return new PoolStatus(
        roll.isPresent(),
        drivers.stream()
            .filter(DriverAddress::belongsToNode)
            .findFirst()
            .map(at -> spec.node(at.node()).name())
            .orElse(null),
        drivers.stream().anyMatch(DriverAddress::ready),
        roll.isPresent() ? local.hasMulticast() : spec.multicast(),
        local.link().bytes().orElse(null),
        local.isDown() ? null : local.dashboards().stream().findFirst().orElse(null),
        RackLoss.warning(spec).orElse(null),
        KeeperLoss.of(spec).map(KeeperLoss::toText).orElse(null),
        !local.isDown() && new MetastoreProcess(host.dir()).isDown() ? METASTORE_DOWN : null,
        lost,
        nodes,
        local.crews().stream()
            .map(
                crew ->
                    new SharedProcesses(
                        crew.name(), crew.pods(), crew.dir(), host.group(crew).id().orElse(null)))
            .toList());
  }

  private static Map<Integer, String> partnerNames(PoolSpec spec) {
    Map<Integer, String> names = new HashMap<>();
    for (int pod : spec.pods()) {
      for (Pair pair : spec.pairsOf(pod)) {
        pair.nodes().forEach(id -> names.put(id, spec.node(pair.partnerOf(id).node()).name()));
      }
    }
    return names;
  }

  /** A node that ZooKeeper hears from may still be of no use to its driver. */
  private static String health(NodeSpec node, LocalPool local, Optional<Roll> roll) {
    String state = state(node, local, roll);
    return roll.filter(present -> state.equals("up"))
        .map(present -> present.ailments().get(node.id()))
        .map(
            ailment ->
                switch (ailment) {
                  case UNREACHABLE, CUT_OFF -> "unreachable";
                  case SLOW -> "slow";
                  case EXECUTOR_SILENT, EXECUTOR_DROPPED -> "stalled";
                })
        .orElse(state);
  }

  /** The kernel knows of a death or a pause before ZooKeeper does. */
  private static String state(NodeSpec node, LocalPool local, Optional<Roll> roll) {
    boolean member = roll.filter(present -> present.members().contains(node.id())).isPresent();
    if (!local.isHere(node)) {
      return member ? "up" : roll.isPresent() ? "down" : "unknown";
    }
    ProcessGroup group = local.group(node);
    if (group.id().isEmpty()) {
      return "down";
    }
    return group.isPaused() ? "paused" : member ? "up" : "unreachable";
  }

  public String toText() {
    var table =
        new TextTable(
            "NODE",
            "CLASS",
            ">POD",
            "RACK",
            "STATE",
            "ADDRESS",
            ">CORES",
            ">MEMORY",
            "DISKS",
            ">PGID",
            "ALSO RUNS");
    for (Node node : nodes) {
      table.row(
          node.name(),
          node.nodeClass(),
          node.pod(),
          node.rack(),
          node.state() + (node.draining() ? ", draining" : ""),
          node.address(),
          node.cores(),
          Units.bytes(node.memoryBytes()),
          node.disks() == null
              ? ""
              : "%d of %d ok"
                  .formatted(node.disks().size() - badDisks(node).count(), node.disks().size()),
          Objects.toString(node.pgid(), "-"),
          (node.keeper() ? "keeper " : "") + (node.driver() ? "driver" : ""));
    }
    for (SharedProcesses crew : crews) {
      String pgid = Objects.toString(crew.pgid(), "-");
      table.row(
          crew.name(),
          "crew",
          "",
          "",
          crew.pgid() == null ? "down" : "up",
          "",
          "",
          "",
          "",
          pgid,
          "driver and executor of pods " + crew.pods());
    }
    String meter = linkBytes == null ? "" : Units.bytes(linkBytes) + " have crossed the link.\n";
    TextTable shown =
        nodes.stream().allMatch(node -> node.disks() == null) ? table.without("DISKS") : table;
    return (nodes.get(0).rack() == null ? shown.without("RACK") : shown)
        + "\n"
        + verdict()
        + "\n"
        + lossWarnings()
        + diskWarnings()
        + (rackWarning == null ? "" : rackWarning + "\n")
        + (keeperWarning == null ? "" : keeperWarning + "\n")
        + (metastoreWarning == null ? "" : metastoreWarning + "\n")
        + (multicast ? "" : NO_MULTICAST + "\n")
        + meter
        + (dashboard == null ? "" : whereToLook(dashboard) + "\n");
  }

  /** Without the token, which does not belong in cron's mail. */
  public static String whereToLook(URI dashboard) {
    return "The dashboard is at " + dashboard + " (`carpool dashboard` signs you in).";
  }

  private static Stream<DiskStatus> badDisks(Node node) {
    return Stream.ofNullable(node.disks())
        .flatMap(List::stream)
        .filter(disk -> disk.state() != DiskStatus.State.OK);
  }

  private String lossWarnings() {
    return Stream.ofNullable(lostOutputs)
        .flatMap(List::stream)
        .map(lost -> lost.toText() + "\n")
        .collect(Collectors.joining());
  }

  private String diskWarnings() {
    return nodes.stream()
        .flatMap(
            node -> badDisks(node).map(disk -> "On " + node.name() + ", " + disk.describe() + "\n"))
        .collect(Collectors.joining());
  }

  private String verdict() {
    if (nodes.stream().allMatch(node -> node.state().equals("down"))) {
      return "The pool is down: `carpool up` starts it.";
    }
    if (!quorum) {
      return "ZooKeeper does not answer: most keepers must be up, and one that has restarted waits for all the others."
          + " `carpool up` restarts those on this machine. If one is lost for good, add --force-quorum.";
    }
    return driverReady ? "The pool takes jobs." : "No driver is ready yet: jobs will wait for one.";
  }
}
