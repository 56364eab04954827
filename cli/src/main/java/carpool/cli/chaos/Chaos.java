package carpool.cli.chaos;

import carpool.cli.chaos.Client.Needs;
import carpool.cli.host.Deadline;
import carpool.cli.host.LinkRate;
import carpool.cli.setup.PoolRequest;
import carpool.pool.Figures;
import carpool.pool.NodeSpec;
import carpool.pool.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** One run: a calm night, a storm of faults, a blackout, and a last look at what was confirmed. */
public final class Chaos {
  /**
   * @param storm after which no further fault is begun
   * @param python an interpreter that has PySpark, or null to run no program
   */
  public record Settings(
      long seed,
      int faults,
      Set<Kind> kinds,
      Set<Role> roles,
      int lastingPercent,
      Duration storm,
      PoolRequest nodes,
      int rows,
      boolean nightFiles,
      String python,
      boolean changes,
      LinkRate rate) {}

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Settings settings;
  private final History history;
  private final List<String> carpool;
  private final Testbed testbed;
  private final Observer observer;
  private final Workload workload;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile boolean storming = true;

  /**
   * The process must have user, network and mount namespaces of its own.
   *
   * @param carpool the command line, before its arguments
   */
  public Chaos(Settings settings, Path folder, History history, List<String> carpool)
      throws IOException, InterruptedException {
    this.settings = settings;
    this.history = history;
    this.carpool = carpool;
    testbed = new Testbed(folder, settings.nodes(), settings.rate());
    observer = new Observer(testbed);
    workload = new Workload(settings, testbed, observer);
  }

  public void run() throws IOException, InterruptedException {
    step("Starting " + testbed.nodes().size() + " nodes, each as a machine of its own");
    start();
    step("A night without faults, and its references");
    calmNight();
    step("Faults, while " + workload.routines().size() + " clients load, run and get");
    storm();
    step("Killing every process between map and reduce");
    blackout();
    step("Fetching all that was confirmed");
    workload.review(client("operator"));
  }

  /** From any thread, at any time. */
  public void close(Path logs) throws IOException, InterruptedException {
    threads.shutdownNow();
    testbed.close(logs);
  }

  private void start() throws IOException, InterruptedException {
    testbed.ensureRunning(testbed.nodes());
    Optional<String> amiss = observer.awaitHealth();
    if (amiss.isPresent()) {
      throw new UserError("the pool did not start: " + amiss.get());
    }
  }

  private void calmNight() throws IOException, InterruptedException {
    requireSuccess(workload.prepare(client("operator")));
    List<Future<?>> references = new ArrayList<>();
    for (var job : workload.archive().entrySet()) {
      Figures figures = observer.job(job.getKey()).figures();
      history.add(
          new Event.Measured(job.getKey(), figures.shuffleBytes(), figures.computedShuffleBytes()));
      references.add(begin(() -> client(job.getKey()).reference(job.getKey(), job.getValue())));
    }
    for (NodeSpec node : testbed.nodes()) {
      testbed.disk(node).backUp();
    }
    workload
        .routines()
        .forEach(
            (name, routine) ->
                references.add(begin(() -> requireSuccess(routine.prepare(client(name))))));
    await(references);
  }

  private static void requireSuccess(boolean succeeded) {
    if (!succeeded) {
      throw new UserError("the pool failed before any fault.");
    }
  }

  /** Mild faults overlap the others, which come one at a time. */
  private void storm() throws IOException, InterruptedException {
    List<Client> clients = new ArrayList<>();
    List<Future<?>> work = new ArrayList<>();
    for (var routine : workload.routines().entrySet()) {
      Client client = client(routine.getKey());
      var random = new Random(settings.seed() * 31 + routine.getKey().hashCode());
      clients.add(client);
      work.add(
          begin(
              () -> {
                while (storming) {
                  routine.getValue().play(client, random);
                }
              }));
    }
    var nemesis = new Nemesis(testbed, observer, clients, history);
    var deadline = Deadline.after(settings.storm());
    await(
        Blow.plan(
                settings.seed(),
                settings.faults(),
                settings.kinds(),
                settings.roles(),
                settings.lastingPercent())
            .stream()
            .collect(Collectors.partitioningBy(Blow::isMild))
            .values()
            .stream()
            .<Future<?>>map(blows -> begin(() -> nemesis.carryOut(blows, deadline)))
            .toList());
    storming = false;
    await(work);
    Optional<String> stuck = observer.awaitIdleness();
    if (stuck.isPresent()) {
      throw new UserError("a job never ended (P4): " + stuck.get());
    }
  }

  /** Nothing else runs by now, so the first output file shows that this job has mapped. */
  private void blackout() throws IOException, InterruptedException {
    String job = "interrupted";
    Query query = workload.simplest();
    Client client = client("operator");
    client.ownFault().begin();
    Future<?> night =
        begin(() -> client.run(Map.of(job, query), List.of("--again"), Needs.ANY_POD));
    while (!night.isDone() && !observer.phases(false).contains(Phase.REDUCE)) {
      Thread.sleep(2);
    }
    testbed.kill(testbed.nodes());
    client.process().ifPresent(ProcessHandle::destroyForcibly);
    await(List.of(night));
    client.ownFault().end();
    start();
    if (client.run(Map.of(job, query), List.of(), Needs.ANY_POD)) {
      Figures figures = observer.job(job).figures();
      history.add(new Event.Resumed(job, figures.mapsRun(), figures.mapsReused()));
      client.get(job, query);
    }
  }

  private Client client(String name) {
    return new Client(name, testbed, observer, history, carpool);
  }

  private Future<?> begin(Task task) {
    return threads.submit(
        () -> {
          task.run();
          return null;
        });
  }

  private static void await(List<Future<?>> tasks) throws IOException, InterruptedException {
    for (Future<?> task : tasks) {
      try {
        task.get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException unchecked) {
          throw unchecked;
        }
        throw e.getCause() instanceof InterruptedException
            ? new UserError("interrupted. `--check` judges the history so far.")
            : new UserError(e.getCause().toString(), e);
      }
    }
  }

  private static void step(String what) {
    System.err.printf("%tT ==> %s%n", System.currentTimeMillis(), what);
  }
}
