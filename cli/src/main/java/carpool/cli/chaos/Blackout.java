package carpool.cli.chaos;

import carpool.cli.host.Deadline;
import carpool.pool.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/** For P5: kills every process of an otherwise idle pool when its jobs have mapped. */
final class Blackout {
  private static final String JOB = "interrupted";
  private static final Duration GATE_PATIENCE = Duration.ofMinutes(5);
  private static final long GATE_POLL_MILLIS = 200;

  private final Rig rig;
  private final Threads threads;

  Blackout(Rig rig, Threads threads) {
    this.rig = rig;
    this.threads = threads;
  }

  /** SQL cannot wait at a gate, but the first output file shows that it has mapped. */
  void during(Query query) throws IOException, InterruptedException {
    var client = new Client("operator", rig);
    client.terminal().ownFault().begin();
    Future<?> night =
        threads.begin(() -> client.run(Map.of(JOB, query), List.of("--again"), Input.NONE));
    while (!night.isDone() && !rig.observer().phases(false).contains(Phase.REDUCE)) {
      Thread.sleep(2);
    }
    rig.testbed().killAll();
    client.terminal().process().ifPresent(ProcessHandle::destroyForcibly);
    Threads.await(List.of(night));
    client.terminal().ownFault().end();
    rig.start();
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
  void atTheGates(Map<String, Resumable> routines) throws IOException, InterruptedException {
    Map<Client, Resumable> held = new LinkedHashMap<>();
    for (var routine : routines.entrySet()) {
      var client = new Client(routine.getKey(), rig);
      client.gate().close();
      if (routine.getValue().submit(client)) {
        awaitArrival(client.gate(), routine.getValue().job());
        held.put(client, routine.getValue());
      }
    }
    rig.testbed().killAll();
    for (Client client : held.keySet()) {
      client.gate().open();
    }
    rig.start();
    rig.awaitIdleness();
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
        && !rig.observer().job(job).state().finished()
        && !deadline.hasPassed()) {
      Thread.sleep(GATE_POLL_MILLIS);
    }
  }

  private void noteMaps(String job) throws IOException {
    Figures figures = rig.observer().job(job).figures();
    rig.history().add(new Event.Resumed(job, figures.mapsRun(), figures.mapsReused()));
  }
}
