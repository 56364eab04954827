package carpool.chaos.workload;

import carpool.chaos.testbed.Input;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A night file of two jobs on {@link Ledger} rows: a streaming job that audits every parcel and
 * lists every n-th, and an SQL job that needs that list. The second's text never changes, so it has
 * the wrong row count if it reads an earlier list or is wrongly kept.
 */
final class Chain implements Resumable {
  private static final String FIRST = "listed";
  private static final String SECOND = "counted";
  private static final List<Integer> STEPS = List.of(2, 3);
  private static final int MAX_MILLIS_BEFORE_CANCEL = 3_000;
  private static final long MILLIS_AFTER_CANCEL = 3_000;

  private static final String NIGHT =
      """
      [parameters]
      step = "1"
      gate = ""

      [jobs.%s]
      input = "%s"
      mapper = "cut -f 2,3"
      reducer = "test ! -e ${gate} || { touch ${gate}.reached; sleep 3600; }; awk -v step=${step} -f audit.awk"
      files = ["audit.awk"]

      [jobs.%s]
      sql = "SELECT value, count(*) AS n FROM %1$s GROUP BY value"
      needs = ["%1$s"]
      """;

  /** Seals are small enough for awk's numbers to add them exactly. */
  private static final String AUDIT =
      """
      function settle() {
        if (legs != %d || balance != 0) { print "%s" > "/dev/stderr"; exit 1 }
        if (parcel %% step == 0) print parcel
        legs = 0
      }
      legs && $1 != parcel { settle() }
      { parcel = $1; balance += $2; legs++ }
      END { if (legs) settle() }
      """
          .formatted(Ledger.ROWS_A_PARCEL, Query.ALARM);

  private final String table;
  private final int parcels;

  Chain(String table, int parcels) {
    this.table = table;
    this.parcels = parcels;
  }

  @Override
  public String job() {
    return FIRST;
  }

  @Override
  public boolean prepare(Client client) throws IOException, InterruptedException {
    for (int step : STEPS) {
      if (!run(client, step, Workload.CALM_OPTIONS)) {
        return false;
      }
      client.measure(FIRST);
      client.measure(SECOND);
      client.reference(FIRST, expected(FIRST, step));
      client.reference(SECOND, expected(SECOND, step));
    }
    // A later cancel may come after the job's end. At the gate this one cannot.
    client.gate().close();
    boolean submitted = submit(client);
    client.cancel(FIRST, MILLIS_AFTER_CANCEL);
    client.gate().open();
    return submitted;
  }

  /** Some nights are cancelled first, and must then resume. */
  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    int step = Workload.pick(STEPS, random);
    List<String> options = Workload.runOptions(random);
    if (random.nextInt(3) == 0 && run(client, step, List.of("--again", "--detach"))) {
      Thread.sleep(random.nextInt(MAX_MILLIS_BEFORE_CANCEL));
      client.cancel(random.nextBoolean() ? FIRST : SECOND, MILLIS_AFTER_CANCEL);
    }
    if (run(client, step, options)) {
      collect(client, step);
    }
  }

  @Override
  public boolean submit(Client client) throws IOException, InterruptedException {
    return run(client, STEPS.get(0), List.of("--again", "--detach"));
  }

  @Override
  public void collect(Client client) throws IOException, InterruptedException {
    collect(client, STEPS.get(0));
  }

  private void collect(Client client, int step) throws IOException, InterruptedException {
    client.get(FIRST, expected(FIRST, step));
    client.get(SECOND, expected(SECOND, step));
  }

  /** If the first job's output is away with its pod, the pool must make it again. */
  private boolean run(Client client, int step, List<String> options)
      throws IOException, InterruptedException {
    client.write("audit.awk", AUDIT);
    String file = client.write("night.toml", NIGHT.formatted(FIRST, table, SECOND));
    List<String> command = new ArrayList<>(List.of("run", file, "--set", "step=" + step));
    command.addAll(List.of("--set", "gate=" + client.gate().file()));
    command.addAll(options);
    return client.terminal().call(command, Input.NONE).isPresent();
  }

  private Query expected(String job, int step) {
    return new Query(job + " by " + step, NIGHT, (parcels + step - 1) / step);
  }
}
