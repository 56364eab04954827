package carpool.chaos.workload;

import carpool.chaos.history.Event;
import carpool.chaos.testbed.Input;
import carpool.cli.host.Folders;
import carpool.link.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A scheduler such as Airflow. Its source gains a day, has one restated and loses the oldest, and
 * it brings the table up to date with {@code load --sync}. It then runs a job under a run id, whose
 * output is a random stamp. A retry under that id must give the same stamp, and the next id
 * another.
 */
final class DailyRun implements Routine {
  private static final String TABLE = "days";
  private static final String JOB = "stamped";
  private static final int DAYS_KEPT = 3;
  private static final int MIN_PARCELS_A_DAY = 1_000;
  private static final long REST_MILLIS = 10_000;

  /** The job fails unless it sees each of the source's rows once. */
  private static final String QUERY =
      """
      SELECT uuid() AS stamp, CASE WHEN n = %d AND balance = 0 THEN n ELSE raise_error('%s') END AS n
      FROM (SELECT count(*) AS n, sum(CAST(seal AS DECIMAL(38))) AS balance FROM %s)""";

  private static final Input TABLE_AND_OUTPUT =
      pool ->
          Stream.of(Input.table(TABLE), Input.outputOf(JOB))
              .flatMap(input -> input.files(pool).stream())
              .toList();

  private final TreeMap<Integer, Ledger> source = new TreeMap<>();
  private long nextParcel;
  private int runs;

  /** Later a fault on this client may prevent the checks, so they are made once without any. */
  @Override
  public boolean prepare(Client client) throws IOException, InterruptedException {
    return runDay(client, new Random(0));
  }

  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    client.rest(REST_MILLIS);
    runDay(client, random);
  }

  private boolean runDay(Client client, Random random) throws IOException, InterruptedException {
    Path folder = client.folder().resolve(TABLE);
    changeSource(folder, random);
    long rows = source.values().stream().mapToLong(Ledger::rows).sum();
    // A sync is safe to repeat, so a scheduler simply tries again.
    boolean isSynced = client.sync(TABLE, folder, rows) || client.sync(TABLE, folder, rows);
    if (client.rowsOf(TABLE).isEmpty() || !isSynced) {
      return false;
    }
    Query query = new Query(JOB, QUERY.formatted(rows, Query.ALARM, TABLE), 1);
    String runId = "day-" + ++runs;
    Optional<Digest> first = run(client, query, runId);
    Optional<Digest> retry = run(client, query, runId);
    if (first.isPresent() && retry.isPresent()) {
      client.note(new Event.Retried(JOB, true, first.equals(retry)));
    }
    Optional<Digest> next = run(client, query, "day-" + ++runs);
    if (retry.isPresent() && next.isPresent()) {
      client.note(new Event.Retried(JOB, false, retry.equals(next)));
    }
    return first.isPresent() && retry.isPresent() && next.isPresent();
  }

  private void changeSource(Path folder, Random random) throws IOException {
    int today = source.isEmpty() ? 1 : source.lastKey() + 1;
    for (int day : List.of(today - 1, today)) {
      var rows = new Ledger(nextParcel, MIN_PARCELS_A_DAY + random.nextInt(MIN_PARCELS_A_DAY));
      nextParcel += rows.parcels();
      source.put(day, rows);
      rows.write(folder.resolve("day=" + day));
    }
    if (source.size() > DAYS_KEPT) {
      Folders.delete(folder.resolve("day=" + source.pollFirstEntry().getKey()));
    }
  }

  /** Gives the digest of the output, unless a command failed. */
  private static Optional<Digest> run(Client client, Query query, String runId)
      throws IOException, InterruptedException {
    return client.run(Map.of(JOB, query), List.of("--run-id", runId), TABLE_AND_OUTPUT)
        ? client.fetch("get", JOB, Input.outputOf(JOB))
        : Optional.empty();
  }
}
