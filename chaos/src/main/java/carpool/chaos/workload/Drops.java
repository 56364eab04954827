package carpool.chaos.workload;

import carpool.chaos.history.Event;
import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Input;
import carpool.cli.host.Deadline;
import carpool.metadata.catalog.Table;
import carpool.metadata.jobs.JobRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * An operator who changes a table while a night reads it. A streaming job counts the table's rows,
 * and one of its mappers waits until the change is made. An SQL job is queued behind it, and reads
 * both that count and the table. So its output is right only if the job that had started and the
 * job that had not both read the table as it was at their submission, whatever faults restart or
 * move them.
 */
final class Drops implements Routine {
  private static final String TABLE = "recent";
  private static final Ledger OLDER = new Ledger(0, 12_000);
  private static final Ledger NEWER = new Ledger(OLDER.parcels(), 8_000);
  private static final Ledger OTHER = new Ledger(100_000, 3_000);
  private static final String STARTED = "recent_count";
  private static final String QUEUED = "recent_ranges";
  private static final Query QUERY =
      Query.ranges(TABLE, OLDER.parcels() + NEWER.parcels(), STARTED);
  private static final Duration JOB_PATIENCE = Duration.ofMinutes(10);

  private static final String NIGHT =
      """
      [jobs.%1$s]
      input = "%3$s"
      mapper = "while [ $mapreduce_task_partition = 0 ] && [ -e %4$s ]; do sleep 0.2; done; wc -l"

      [jobs.%2$s]
      file = "ranges.sql"
      needs = ["%1$s"]
      """;

  /** Drops are the most dangerous, so they come twice as often as the rest. */
  private static final List<Change> CHANGES =
      List.of(
          Change.DROP_SEGMENT,
          Change.DROP,
          Change.APPEND,
          Change.DROP_SEGMENT,
          Change.DROP,
          Change.RELOAD);

  private enum Change {
    DROP,
    DROP_SEGMENT,
    APPEND,
    RELOAD
  }

  private final ChaosContext chaosContext;
  private int nights;

  Drops(ChaosContext chaosContext) {
    this.chaosContext = chaosContext;
  }

  /**
   * The output is one sorted file, however the table was cut, so one reference serves every night.
   */
  @Override
  public boolean prepare(Client client) throws IOException, InterruptedException {
    boolean ran =
        load(client) && run(client, List.of()) && client.reference(QUEUED, QUERY, Input.NONE);
    if (ran) {
      // Later a fault on this client may prevent the check, so it is made once without any.
      changeDuringANight(client, new Random(0));
    }
    return ran;
  }

  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    if (load(client)) {
      changeDuringANight(client, random);
    }
  }

  private void changeDuringANight(Client client, Random random)
      throws IOException, InterruptedException {
    Table submitted = chaosContext.observer().table(TABLE);
    var podsAway = chaosContext.activeFaults().watchPods();
    var pairsAway = chaosContext.activeFaults().watchPairs();
    Change change = CHANGES.get(nights++ % CHANGES.size());
    client.gate().close();
    boolean isSubmitted = run(client, List.of("--again", "--detach"));
    boolean isChanged = isSubmitted && apply(change, client, submitted, random);
    client.gate().open();
    if (!isSubmitted) {
      return;
    }
    JobRecord.State state = awaitEnd(client);
    if (isChanged || state != JobRecord.State.COMPLETE) {
      Input input = pool -> submitted.chunks();
      boolean excused =
          podsAway.get().stream().anyMatch(pod -> chaosContext.observer().needs(input, pod))
              || pairsAway.get().stream()
                  .anyMatch(pair -> chaosContext.observer().needs(input, pair));
      chaosContext.history().add(new Event.Outlasted(QUEUED, change.name(), state, excused));
    }
    if (state == JobRecord.State.COMPLETE) {
      client.get(QUEUED, QUERY);
    }
    client.rowsOf(TABLE);
  }

  private static boolean apply(Change change, Client client, Table table, Random random)
      throws IOException, InterruptedException {
    return switch (change) {
      case DROP -> client.drop(TABLE);
      case DROP_SEGMENT -> {
        int index = random.nextInt(2);
        long rows = List.of(OLDER, NEWER).get(index).rows();
        yield client.dropSegment(TABLE, table.segments().get(index).id(), rows);
      }
      case APPEND -> client.load(TABLE, OTHER, true, "2");
      case RELOAD -> client.load(TABLE, OTHER, false, "2");
    };
  }

  private static boolean load(Client client) throws IOException, InterruptedException {
    return client.load(TABLE, OLDER, false, "2") && client.load(TABLE, NEWER, true, "2");
  }

  private static boolean run(Client client, List<String> options)
      throws IOException, InterruptedException {
    String night = NIGHT.formatted(STARTED, QUEUED, TABLE, client.gate().file());
    client.write("ranges.sql", QUERY.text());
    List<String> command = new ArrayList<>(List.of("run", client.write("recent.toml", night)));
    command.addAll(options);
    return client.terminal().call(command, Input.NONE).isPresent();
  }

  /** It does not run the night again to wait for it, since that would be a new submission. */
  private JobRecord.State awaitEnd(Client client) throws IOException, InterruptedException {
    var deadline = Deadline.after(JOB_PATIENCE);
    while (!chaosContext.observer().job(QUEUED).state().finished() && !deadline.hasPassed()) {
      client.terminal().call(List.of("logs", QUEUED, "--follow"), Input.NONE);
    }
    return chaosContext.observer().job(QUEUED).state();
  }
}
