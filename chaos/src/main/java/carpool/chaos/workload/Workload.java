package carpool.chaos.workload;

import carpool.chaos.Chaos;
import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Input;
import carpool.chaos.testbed.Threads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** What the clients do. Each has jobs and tables of its own, so it knows what it must get. */
public final class Workload {
  /** For P6, a code whose load on these few nodes is still large enough to be judged. */
  static final List<String> CALM_OPTIONS = List.of("--coding", "2");

  static final String MIRRORED = "mirrored";

  private static final String SCANS = "scans";
  private static final String FEED = "feed";
  private static final String ARCHIVED = "archived_";
  private static final List<String> RUN_CODINGS = List.of("auto", "auto", "1", "2", "3");
  private static final List<String> LOAD_CODINGS = List.of("auto", "2", "3");
  private static final List<String> MIRRORED_RUN_CODINGS = List.of("auto", "4", "4", "1", "2");
  private static final List<String> MIRRORED_LOAD_CODINGS =
      List.of("auto", "2", MIRRORED, MIRRORED);
  private static final int MIN_FEED_PARCELS = 10_000;
  private static final long READER_REST_MILLIS = 3_000;

  private final boolean mirrored;
  private final List<String> runCodings;
  private final Ledger scans;
  private final Query audit;
  private final Query pairs;
  private final Query replied;
  private final Query dice = Query.dice(SCANS);
  private final List<Query> editions = List.of(Query.buckets(SCANS, 0), Query.buckets(SCANS, 1));
  private final Map<String, Query> archive = new TreeMap<>();
  private final Map<String, Routine> routines = new TreeMap<>();
  private final Map<String, Resumable> resumables = new LinkedHashMap<>();
  private long nextFeedParcel;
  private int feedEditions;

  public Workload(Chaos.Settings settings, ChaosContext chaosContext, Threads threads)
      throws IOException {
    mirrored = settings.mirrored();
    runCodings = mirrored ? MIRRORED_RUN_CODINGS : RUN_CODINGS;
    scans = new Ledger(0, settings.rows() / Ledger.ROWS_A_PARCEL);
    audit = Query.audit("audit", SCANS, scans.rows());
    pairs = Query.pairs(SCANS, scans.rows());
    replied = Query.replied(SCANS, scans.rows());
    for (Query query : List.of(audit, pairs, dice, editions.get(0), editions.get(1), replied)) {
      archive.put(ARCHIVED + archive.size(), query);
    }
    routines.put(
        "sharer",
        (client, random) ->
            night(client, random, Map.of("audit", audit, "buckets", pick(editions, random))));
    routines.put(
        "joiner",
        (client, random) ->
            night(client, random, Map.of("pairs", pairs, "dice", dice, "replied", replied)));
    routines.put("loader", this::feed);
    routines.put("reader", this::reread);
    routines.put("dropper", new Drops(chaosContext));
    routines.put("scheduler", new DailyRun());
    if (settings.python() != null) {
      String python = chaosContext.testbed().clocks().exempt(settings.python());
      // Fewer, so that the main table stays the largest, which sizes every program.
      var lines = new Ledger(0, scans.parcels() / 3);
      resumables.put("programmer", Program.ofDataFrames(SCANS, scans, python));
      resumables.put("parser", Program.ofTextFiles(lines, python));
      routines.put("analyst", new Notebook(chaosContext, SCANS, scans, python));
    }
    if (settings.jar()) {
      resumables.put("engineer", Program.inAJar(SCANS, scans));
    }
    if (settings.nightFiles()) {
      resumables.put("streamer", new Chain(SCANS, scans.parcels()));
    }
    routines.putAll(resumables);
    if (settings.changes()) {
      routines.put("changer", new Changes(chaosContext, threads));
    }
  }

  /** Every query on the main table, as a job that is run once, before any fault. */
  public Map<String, Query> archive() {
    return archive;
  }

  /** A job of one shuffle. */
  public Query simplest() {
    return audit;
  }

  public boolean prepare(Client client) throws IOException, InterruptedException {
    Query heavy = Query.heavy(SCANS, scans.rows());
    boolean ran =
        client.load(SCANS, scans, false, mirrored ? MIRRORED : "3")
            && client.run(archive, List.of("--coding", mirrored ? "4" : "3"), Input.NONE)
            && client.run(Map.of(heavy.name(), heavy), CALM_OPTIONS, Input.NONE);
    if (ran) {
      client.measure(heavy.name());
    }
    return ran;
  }

  /** By the client's name. */
  public Map<String, Routine> routines() {
    return routines;
  }

  /** The streaming job is last, because at its gate it takes every core. */
  public Map<String, Resumable> resumables() {
    return resumables;
  }

  /** The programs among those, as they run without {@code --restartable}. */
  public Map<String, Resumable> unrestartables() {
    Map<String, Resumable> programs = new LinkedHashMap<>();
    resumables.forEach((name, job) -> job.unrestartable().ifPresent(it -> programs.put(name, it)));
    return programs;
  }

  /** Once the faults are over: is everything that was confirmed still there? */
  public void review(Client client) throws IOException, InterruptedException {
    client.rowsOf(SCANS);
    for (var job : archive.entrySet()) {
      client.get(job.getKey(), job.getValue());
    }
    auditFeed(client, List.of("--again"));
  }

  static List<String> runOptions(Random random) {
    return runOptions(RUN_CODINGS, random);
  }

  private static List<String> runOptions(List<String> codings, Random random) {
    List<String> options = new ArrayList<>(List.of("--coding", pick(codings, random)));
    options.addAll(random.nextInt(4) > 0 ? List.of("--again") : List.of());
    options.addAll(random.nextInt(5) == 0 ? List.of("--no-share") : List.of());
    return options;
  }

  /** Every pod stores the main table. */
  private void night(Client client, Random random, Map<String, Query> jobs)
      throws IOException, InterruptedException {
    if (client.run(jobs, runOptions(runCodings, random), Input.NONE)) {
      for (var job : jobs.entrySet()) {
        client.get(job.getKey(), job.getValue());
      }
    }
  }

  /** The job's text never changes, so an output that is wrongly reused has the wrong row count. */
  private void feed(Client client, Random random) throws IOException, InterruptedException {
    var rows = new Ledger(nextFeedParcel, MIN_FEED_PARCELS + random.nextInt(MIN_FEED_PARCELS));
    boolean append = nextFeedParcel > 0 && random.nextBoolean();
    if (client.load(
            FEED, rows, append, pick(mirrored ? MIRRORED_LOAD_CODINGS : LOAD_CODINGS, random))
        || nextFeedParcel > 0) {
      nextFeedParcel += rows.parcels();
    }
    auditFeed(client, List.of("--coding", pick(runCodings, random)));
  }

  /** Each load cuts its own chunks, so each output needs a reference of its own. */
  private void auditFeed(Client client, List<String> options)
      throws IOException, InterruptedException {
    long rows = client.rowsOf(FEED).orElse(0L);
    Query query = Query.audit(FEED + " edition " + ++feedEditions, FEED, rows);
    if (rows > 0 && client.run(Map.of(FEED, query), options, Input.table(FEED))) {
      client.reference(FEED, query, Input.table(FEED));
      client.get(FEED, query);
    }
  }

  private void reread(Client client, Random random) throws IOException, InterruptedException {
    String job = ARCHIVED + random.nextInt(archive.size());
    client.get(job, archive.get(job));
    Thread.sleep(READER_REST_MILLIS);
  }

  public static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
