package carpool.cli.chaos;

import carpool.cli.host.Deadline;
import carpool.pool.JobRecord;
import carpool.pool.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * An operator who changes a table while a night reads it. The night has two jobs, of which the
 * second waits for the first, so one is usually running and one queued. Both must give the answer
 * for the table as it was at their submission, whatever faults restart or move them.
 */
final class Drops implements Routine {
  private static final String TABLE = "recent";
  private static final Ledger OLDER = new Ledger(0, 12_000);
  private static final Ledger NEWER = new Ledger(OLDER.parcels(), 8_000);
  private static final Ledger OTHER = new Ledger(100_000, 3_000);
  private static final Query QUERY = Query.ranges(TABLE, OLDER.parcels() + NEWER.parcels());
  private static final List<String> JOBS = List.of("recent_first", "recent_second");

  private static final Duration JOB_PATIENCE = Duration.ofMinutes(10);

  private static final String NIGHT =
      """
      [jobs.recent_first]
      file = "ranges.sql"

      [jobs.recent_second]
      file = "ranges.sql"
      needs = ["recent_first"]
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

  private final Rig rig;
  private int nights;

  Drops(Rig rig) {
    this.rig = rig;
  }

  /**
   * The output is one sorted file, however the table was cut, so one reference serves every night.
   */
  @Override
  public boolean prepare(Client client) throws IOException, InterruptedException {
    return load(client)
        && run(client, List.of())
        && client.reference(JOBS.get(0), QUERY, Input.NONE);
  }

  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    if (!load(client)) {
      return;
    }
    Table submitted = rig.observer().table(TABLE);
    var podsAway = rig.weather().watchPods();
    if (!run(client, List.of("--again", "--detach"))) {
      return;
    }
    Change change = CHANGES.get(nights++ % CHANGES.size());
    boolean changed = apply(change, client, submitted, random);
    List<String> unfinished = JOBS.stream().filter(job -> !stateOf(job).finished()).toList();
    for (String job : JOBS) {
      var deadline = Deadline.after(JOB_PATIENCE);
      while (!stateOf(job).finished() && !deadline.hasPassed()) {
        client.terminal().call(List.of("logs", job, "--follow"), Input.NONE);
      }
      JobRecord.State state = stateOf(job);
      boolean isComplete = state == JobRecord.State.COMPLETE;
      if (!isComplete || changed && unfinished.contains(job)) {
        Input input = pool -> submitted.chunks();
        boolean excused = podsAway.get().stream().anyMatch(pod -> rig.observer().needs(input, pod));
        rig.history().add(new Event.Outlasted(job, change.name(), state, excused));
      }
      if (isComplete) {
        client.get(job, QUERY);
      }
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
    client.write("ranges.sql", QUERY.text());
    List<String> command =
        new ArrayList<>(List.of("run", client.write("recent.toml", NIGHT), "--no-share"));
    command.addAll(options);
    return client.terminal().call(command, Input.NONE).isPresent();
  }

  private JobRecord.State stateOf(String job) {
    return rig.observer().job(job).state();
  }
}
