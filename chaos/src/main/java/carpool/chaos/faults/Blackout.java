package carpool.chaos.faults;

import carpool.chaos.history.Event;
import carpool.chaos.history.Phase;
import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Input;
import carpool.chaos.testbed.Threads;
import carpool.chaos.workload.Client;
import carpool.chaos.workload.Gate;
import carpool.chaos.workload.Query;
import carpool.chaos.workload.Resumable;
import carpool.cli.host.Deadline;
import carpool.metadata.metrics.CostMetrics;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/** For P5: kills every process of an otherwise idle pool when its jobs have mapped. */
public final class Blackout {
  private static final String JOB = "interrupted";
  private static final Duration GATE_PATIENCE = Duration.ofMinutes(5);
  private static final long GATE_POLL_MILLIS = 200;

  private final ChaosContext chaosContext;
  private final Threads threads;

  public Blackout(ChaosContext chaosContext, Threads threads) {
    this.chaosContext = chaosContext;
    this.threads = threads;
  }

  /** SQL cannot wait at a gate, but the first output file shows that it has mapped. */
  public void during(Query query) throws IOException, InterruptedException {
    var client = new Client("operator", chaosContext);
    client.terminal().ownFault().begin();
    Future<?> night =
        threads.begin(() -> client.run(Map.of(JOB, query), List.of("--again"), Input.NONE));
    while (!night.isDone() && !chaosContext.observer().phases(false).contains(Phase.REDUCE)) {
      Thread.sleep(2);
    }
    chaosContext.testbed().killAll();
    client.terminal().process().ifPresent(ProcessHandle::destroyForcibly);
    Threads.await(List.of(night));
    client.terminal().ownFault().end();
    chaosContext.start();
    if (client.run(Map.of(JOB, query), List.of(), Input.NONE)) {
      noteMaps(JOB);
      client.get(JOB, query);
    }
  }

  /**
   * Nobody submits these again, since a complete program would run anew: the pool must resume them.
   * The exception is a program that is not restartable, which must fail instead.
   *
   * @param routines by their clients' names, in the order in which to bring them to their gates
   */
  public void atTheGates(Map<String, Resumable> routines) throws IOException, InterruptedException {
    Map<Client, Resumable> held = new LinkedHashMap<>();
    for (var routine : routines.entrySet()) {
      var client = new Client(routine.getKey(), chaosContext);
      client.gate().close();
      if (routine.getValue().submit(client)) {
        awaitArrival(client.gate(), routine.getValue().job());
        held.put(client, routine.getValue());
      }
    }
    chaosContext.testbed().killAll();
    for (Client client : held.keySet()) {
      client.gate().open();
    }
    chaosContext.start();
    chaosContext.awaitIdleness();
    for (var routine : held.entrySet()) {
      routine.getValue().resume(routine.getKey());
      noteMaps(routine.getValue().job());
      routine.getValue().collect(routine.getKey());
    }
  }

  /** A job that never arrives shows in the history as one that mapped again, or has no output. */
  private void awaitArrival(Gate gate, String job) throws InterruptedException {
    var deadline = Deadline.after(GATE_PATIENCE);
    while (!gate.isReached()
        && !chaosContext.observer().job(job).state().finished()
        && !deadline.hasPassed()) {
      Thread.sleep(GATE_POLL_MILLIS);
    }
  }

  private void noteMaps(String job) throws IOException {
    CostMetrics figures = chaosContext.observer().job(job).figures();
    chaosContext.history().add(new Event.Resumed(job, figures.mapsRun(), figures.mapsReused()));
  }
}
