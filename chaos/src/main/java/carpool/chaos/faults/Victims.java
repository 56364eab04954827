package carpool.chaos.faults;

import carpool.chaos.history.Kind;
import carpool.chaos.history.PlannedFault;
import carpool.chaos.history.Role;
import carpool.chaos.testbed.Observer;
import carpool.chaos.testbed.Testbed;
import carpool.chaos.testbed.Victim;
import carpool.chaos.workload.Client;
import carpool.cli.host.ProcessStat;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Finds who has a role at this moment. No node suffers two faults at once. */
final class Victims {
  private static final String DRIVER = "carpool.spark.DriverMain";
  private static final String EXECUTOR = "carpool.spark.ExecutorMain";

  private final Testbed testbed;
  private final Observer observer;
  private final List<Client> clients;
  private final Set<Integer> takenPorts = new HashSet<>();

  Victims(Testbed testbed, Observer observer, List<Client> clients) {
    this.testbed = testbed;
    this.observer = observer;
    this.clients = clients;
  }

  List<Victim> of(PlannedFault blow) throws IOException, InterruptedException {
    List<Victim> victims = new ArrayList<>();
    for (Victim victim : in(blow.role())) {
      if (isReadyFor(blow.kind(), victim)) {
        victims.add(victim);
      }
    }
    return victims;
  }

  private boolean isReadyFor(Kind kind, Victim victim) throws IOException {
    return switch (kind) {
      case OLD_DISK -> testbed.disk(victim.nodes().get(0)).isBackedUp();
      case FAILED_DISK -> testbed.disksInUse(victim.nodes().get(0)) > 1;
      default -> true;
    };
  }

  private List<Victim> in(Role role) throws IOException, InterruptedException {
    List<Victim> victims = new ArrayList<>();
    if (role == Role.CLIENT) {
      for (Client client : clients) {
        client
            .terminal()
            .process()
            .map(root -> Victim.client(client.name(), testbed.clientPort(), root))
            .ifPresent(victims::add);
      }
      return victims;
    }
    if (role.isPod()) {
      return pods(role == Role.LEADING_POD);
    }
    if (role == Role.RACK) {
      return racks();
    }
    if (role == Role.PAIR) {
      return pairs();
    }
    if (testbed.crewDaemon().isPresent() && (role == Role.DRIVER || role == Role.EXECUTOR)) {
      return testbed
          .crewDaemon()
          .flatMap(daemon -> process(daemon, role))
          .map(Victim::crew)
          .stream()
          .toList();
    }
    Set<Integer> leaders = observer.leaders();
    for (NodeSpec node : testbed.nodes()) {
      if (hasRole(node, role, leaders.contains(node.id()))) {
        testbed
            .daemon(node)
            .flatMap(daemon -> process(daemon, role))
            .map(root -> Victim.on(node.name(), List.of(node), List.of(root), role.isNode()))
            .ifPresent(victims::add);
      }
    }
    return victims;
  }

  /** False if the victim has ended meanwhile, or its machine is being struck already. */
  synchronized boolean take(Victim victim) {
    return victim.isAlive()
        && Collections.disjoint(takenPorts, victim.ports())
        && takenPorts.addAll(victim.ports());
  }

  synchronized void release(Victim victim) {
    takenPorts.removeAll(victim.ports());
  }

  /** On a pool that has healed, the lowest pod leads. */
  private List<Victim> pods(boolean leading) {
    List<Victim> victims = new ArrayList<>();
    for (int pod : testbed.pods()) {
      List<NodeSpec> nodes = testbed.nodes().stream().filter(node -> node.pod() == pod).toList();
      if (leading == (pod == testbed.pods().get(0)) && leavesAQuorum(nodes)) {
        victims.add(allOf("pod " + pod, nodes));
      }
    }
    return victims;
  }

  /** None is spared for ZooKeeper's sake: the pool must have put its servers in different racks. */
  private List<Victim> racks() {
    Map<String, List<NodeSpec>> byRack = new TreeMap<>();
    testbed
        .nodes()
        .forEach(node -> byRack.computeIfAbsent(node.rack(), rack -> new ArrayList<>()).add(node));
    return byRack.entrySet().stream().map(rack -> allOf(rack.getKey(), rack.getValue())).toList();
  }

  private List<Victim> pairs() {
    return observer.pairs().stream()
        .filter(pair -> testbed.nodes().containsAll(pair) && leavesAQuorum(pair))
        .map(pair -> allOf(pair.get(0).name() + " and " + pair.get(1).name(), pair))
        .toList();
  }

  private boolean leavesAQuorum(List<NodeSpec> lost) {
    return lost.stream().filter(node -> observer.keepers().contains(node.id())).count()
        <= Math.max(1, (observer.keepers().size() - 1) / 2);
  }

  private Victim allOf(String name, List<NodeSpec> nodes) {
    var daemons = nodes.stream().flatMap(node -> testbed.daemon(node).stream()).toList();
    return Victim.on(name, nodes, daemons, true);
  }

  private boolean hasRole(NodeSpec node, Role role, boolean leads)
      throws IOException, InterruptedException {
    boolean keeps = observer.keepers().contains(node.id());
    return switch (role) {
      case CLIENT, POD, LEADING_POD, RACK, PAIR -> false;
      case EXECUTOR, DAEMON -> true;
      case DRIVER, LEADER -> leads;
      case WORKER -> !leads && !keeps;
      case KEEPER -> keeps && !observer.leadsZooKeeper(node);
      case KEEPER_LEADER -> keeps && observer.leadsZooKeeper(node);
    };
  }

  private static Optional<ProcessHandle> process(ProcessHandle daemon, Role role) {
    return switch (role) {
      case DRIVER -> child(daemon, DRIVER);
      case EXECUTOR -> child(daemon, EXECUTOR);
      default -> Optional.of(daemon);
    };
  }

  private static Optional<ProcessHandle> child(ProcessHandle daemon, String mainClass) {
    return daemon
        .children()
        .filter(
            child ->
                ProcessStat.of(child.pid()).filter(it -> it.hasArgument(mainClass)).isPresent())
        .findAny();
  }
}
