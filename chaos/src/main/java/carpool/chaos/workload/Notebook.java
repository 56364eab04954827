package carpool.chaos.workload;

import carpool.chaos.history.Event;
import carpool.chaos.testbed.ChaosContext;
import carpool.cli.job.ConnectSession;
import carpool.metadata.jobs.JobAssignment;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Someone who audits {@link Ledger} rows through Spark Connect. A session may be lost with the
 * server's node, but a new one at the same address must answer.
 */
final class Notebook implements Routine {
  private static final int QUERIES = 3;

  /** Twice as long as an unused server stays, so that visits find it running, ending and gone. */
  private static final int MAX_REST_MILLIS = 30_000;

  private final ChaosContext chaosContext;
  private final String table;
  private final Ledger rows;
  private final String python;

  Notebook(ChaosContext chaosContext, String table, Ledger rows, String python) {
    this.chaosContext = chaosContext;
    this.table = table;
    this.rows = rows;
    this.python = python;
  }

  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    try (TryWatch tries = client.watchTriesOf(ConnectSession.JOB)) {
      visit(client, tries);
    }
    client.rest(random.nextInt(MAX_REST_MILLIS));
  }

  private void visit(Client client, TryWatch tries) throws IOException, InterruptedException {
    List<String> command = List.of(python, client.copy("notebook.py"), table, "" + QUERIES);
    BooleanSupplier wasStruck = client.terminal().ownFault().watch();
    var podsAway = chaosContext.activeFaults().watchPods();
    Optional<String> said = client.terminal().script(command);
    if (said.isPresent()) {
      for (String answer : linesOf(said.get(), "answer: ")) {
        client.answered("notebook", rows.census(), answer);
      }
      JobAssignment server = chaosContext.observer().job(ConnectSession.JOB).posting();
      boolean excused =
          wasStruck.getAsBoolean()
              || tries.anyLossIsExplained()
              || Stream.concat(server.formerPods().stream(), Stream.of(server.pod()))
                  .anyMatch(podsAway.get()::contains);
      chaosContext.history().add(new Event.Visited(linesOf(said.get(), "lost: "), excused));
    }
  }

  private static List<String> linesOf(String text, String prefix) {
    return text.lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()))
        .toList();
  }
}
