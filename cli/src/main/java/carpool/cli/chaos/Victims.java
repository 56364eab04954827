package carpool.cli.chaos;

import carpool.pool.NodeSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds who has a role at this moment. No node suffers two faults at once. */
final class Victims {
  private static final String DRIVER = "carpool.spark.DriverMain";
  private static final String EXECUTOR = "carpool.spark.ExecutorMain";

  private final Testbed testbed;
  private final Observer observer;
  private final List<Client> clients;
  private final Set<Integer> takenPorts = ConcurrentHashMap.newKeySet();

  Victims(Testbed testbed, Observer observer, List<Client> clients) {
    this.testbed = testbed;
    this.observer = observer;
    this.clients = clients;
  }

  List<Victim> in(Role role) throws IOException, InterruptedException {
    List<Victim> victims = new ArrayList<>();
    if (role == Role.CLIENT) {
      for (Client client : clients) {
        client
            .process()
            .map(root -> new Victim(client.name(), null, testbed.clientPort(), root, true))
            .ifPresent(victims::add);
      }
      return victims;
    }
    Optional<NodeSpec> leader = observer.leader();
    for (NodeSpec node : testbed.spec().nodes()) {
      if (hasRole(node, role, leader.equals(Optional.of(node)))) {
        process(node, role)
            .map(root -> new Victim(node.name(), node, node.id(), root, role.isNode()))
            .ifPresent(victims::add);
      }
    }
    return victims;
  }

  /** False if the victim has ended meanwhile, or its machine is being struck already. */
  boolean take(Victim victim) {
    return victim.root().isAlive() && takenPorts.add(victim.port());
  }

  void release(Victim victim) {
    takenPorts.remove(victim.port());
  }

  private boolean hasRole(NodeSpec node, Role role, boolean leads)
      throws IOException, InterruptedException {
    boolean keeps = testbed.spec().keepers().contains(node.id());
    return switch (role) {
      case CLIENT -> false;
      case EXECUTOR, DAEMON -> true;
      case DRIVER, LEADER -> leads;
      case WORKER -> !leads && !keeps;
      case KEEPER -> keeps && !observer.leadsZooKeeper(node);
      case KEEPER_LEADER -> keeps && observer.leadsZooKeeper(node);
    };
  }

  private Optional<ProcessHandle> process(NodeSpec node, Role role) {
    return switch (role) {
      case DRIVER -> testbed.child(node, DRIVER);
      case EXECUTOR -> testbed.child(node, EXECUTOR);
      default -> testbed.daemon(node);
    };
  }
}
