package carpool.chaos.workload;

import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Observer;
import carpool.chaos.testbed.Switch;
import carpool.chaos.testbed.Testbed;
import carpool.chaos.testbed.Threads;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;

/**
 * An operator who exchanges one node after another for a new one: by {@code replace}, or by {@code
 * add} and {@code drain}. A keeper is always replaced, so that no pod comes to have two.
 */
final class Changes implements Routine {
  private static final long REST_MILLIS = 10_000;
  private static final long POLL_MILLIS = 200;

  private final Testbed testbed;
  private final Observer observer;
  private final Lock longAbsence;
  private final Threads threads;

  Changes(ChaosContext chaosContext, Threads threads) {
    this.testbed = chaosContext.testbed();
    this.observer = chaosContext.observer();
    this.longAbsence = chaosContext.activeFaults().longAbsence();
    this.threads = threads;
  }

  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    client.rest(REST_MILLIS);
    Optional<Integer> port = testbed.freePort();
    if (port.isEmpty()) {
      return;
    }
    NodeSpec old = Workload.pick(testbed.nodes(), random);
    String name = "new" + port.get();
    String address = "--address=" + Switch.address(port.get());
    var replace = inRackOf(old, "replace", old.name(), name, address);
    var add =
        inRackOf(old, "add", name, address, "--class=" + old.nodeClass(), "--pod=" + old.pod());
    boolean gone;
    if (observer.keepers().contains(old.id())) {
      gone = replaceKeeper(client, old, name, replace);
    } else if (random.nextBoolean()) {
      gone = new Arrival(client, name, replace).finish();
    } else {
      gone = new Arrival(client, name, add).finish() && client.change(List.of("drain", old.name()));
    }
    if (gone) {
      testbed.retire(old);
    }
  }

  private static List<String> inRackOf(NodeSpec old, String... command) {
    return Stream.concat(Stream.of(command), Stream.ofNullable(old.rack()).map("--rack="::concat))
        .toList();
  }

  private boolean replaceKeeper(Client client, NodeSpec old, String name, List<String> command)
      throws IOException, InterruptedException {
    Arrival arrival;
    longAbsence.lockInterruptibly();
    try {
      arrival = new Arrival(client, name, command);
      while (!arrival.change.isDone() && !observer.hasHandedOver(old)) {
        Thread.sleep(POLL_MILLIS);
      }
    } finally {
      longAbsence.unlock();
    }
    return arrival.finish();
  }

  /** A command under way that waits for a new node, which can start once the pool lists it. */
  private final class Arrival {
    private final AtomicBoolean done = new AtomicBoolean();
    private final Future<?> change;
    private final Optional<NodeSpec> node;

    Arrival(Client client, String name, List<String> command)
        throws IOException, InterruptedException {
      change = threads.begin(() -> done.set(client.change(command)));
      while (observer.node(name).isEmpty() && !change.isDone()) {
        Thread.sleep(POLL_MILLIS);
      }
      node = observer.node(name);
      if (node.isPresent()) {
        testbed.install(node.get());
        testbed.ensureRunning(List.of(node.get()));
      }
    }

    /** By then the node has its share, which is the past that an old disk takes it back to. */
    boolean finish() throws IOException, InterruptedException {
      Threads.await(List.of(change));
      if (node.isPresent()) {
        testbed.disk(node.get()).backUp();
      }
      return done.get();
    }
  }
}
