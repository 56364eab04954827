package carpool.cli.chaos;

import carpool.pool.NodeSpec;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * An operator who exchanges one node after another for a new one: by {@code replace}, or by {@code
 * add} and {@code drain}. Keepers stay, since one that moves counts as the one node that is away.
 */
final class Changes implements Routine {
  private static final long REST_MILLIS = 10_000;
  private static final long POLL_MILLIS = 200;

  private final Testbed testbed;
  private final Observer observer;

  Changes(Testbed testbed, Observer observer) {
    this.testbed = testbed;
    this.observer = observer;
  }

  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    Thread.sleep(REST_MILLIS);
    Optional<Integer> port = testbed.freePort();
    if (port.isEmpty()) {
      return;
    }
    List<Integer> keepers = testbed.spec().keepers();
    NodeSpec old =
        Workload.pick(
            testbed.nodes().stream().filter(node -> !keepers.contains(node.id())).toList(), random);
    String name = "new" + port.get();
    String address = "--address=" + Switch.address(port.get());
    boolean gone;
    if (random.nextBoolean()) {
      gone = bringIn(client, name, List.of("replace", old.name(), name, address));
    } else {
      var add = List.of("add", name, address, "--class=" + old.nodeClass(), "--pod=" + old.pod());
      gone = bringIn(client, name, add) && client.change(List.of("drain", old.name()));
    }
    if (gone) {
      testbed.retire(old);
    }
  }

  /** The command waits for the new node, which can start only once the pool lists it. */
  private boolean bringIn(Client client, String name, List<String> command)
      throws IOException, InterruptedException {
    var change = new FutureTask<>(() -> client.change(command));
    new Thread(change, "change").start();
    while (observer.node(name).isEmpty() && !change.isDone()) {
      Thread.sleep(POLL_MILLIS);
    }
    Optional<NodeSpec> node = observer.node(name);
    if (node.isPresent()) {
      testbed.install(node.get());
      testbed.ensureRunning(List.of(node.get()));
    }
    try {
      return change.get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }
}
