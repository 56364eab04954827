package carpool.chaos.workload;

import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Testbed;
import carpool.chaos.testbed.Threads;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;

/**
 * An operator's {@code carpool restart} of the nodes that run a driver, and of one other. Its
 * {@code --command} asks for each node with a file, and waits until that is gone.
 */
public final class Restart {
  private static final long POLL_MILLIS = 50;

  private final Testbed testbed;
  private final Path requests;
  private final Future<?> command;

  /** Returns when the command has asked for its first node. It then waits for {@link #finish}. */
  public Restart(ChaosContext chaosContext, Threads threads, Random random)
      throws IOException, InterruptedException {
    testbed = chaosContext.testbed();
    var client = new Client("operator", chaosContext);
    requests = Files.createDirectories(client.folder().resolve("to-restart"));
    Set<Integer> leaders = chaosContext.observer().leaders();
    List<NodeSpec> others = new ArrayList<>();
    List<String> line = new ArrayList<>(List.of("restart", "--command"));
    line.add("cd '%s'; touch $NODE; while [ -e $NODE ]; do sleep 0.1; done".formatted(requests));
    for (NodeSpec node : testbed.nodes()) {
      if (leaders.contains(node.id())) {
        line.add(node.name());
      } else {
        others.add(node);
      }
    }
    line.add(Workload.pick(others, random).name());
    command = threads.begin(() -> client.change(line));
    awaitRequest();
  }

  /** Restarts each node that the command asks for, until it has succeeded or been given up. */
  public void finish() throws IOException, InterruptedException {
    for (var node = awaitRequest(); node.isPresent(); node = awaitRequest()) {
      testbed.kill(List.of(node.get()));
      testbed.ensureRunning(List.of(node.get()));
      Files.delete(requests.resolve(node.get().name()));
    }
    Threads.await(List.of(command));
  }

  public boolean isUnderWay() {
    return !command.isDone();
  }

  private Optional<NodeSpec> awaitRequest() throws InterruptedException {
    while (isUnderWay()) {
      for (NodeSpec node : testbed.nodes()) {
        if (Files.exists(requests.resolve(node.name()))) {
          return Optional.of(node);
        }
      }
      Thread.sleep(POLL_MILLIS);
    }
    return Optional.empty();
  }
}
