package carpool.metadata.journal;

import static carpool.metadata.Samples.completed;
import static carpool.metadata.Samples.files;

import carpool.metadata.Pool;
import carpool.metadata.Samples;
import carpool.metadata.catalog.Catalog;
import carpool.metadata.client.Documents;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.ClockChoice;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.ProgramReads;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.SparkSettings;
import carpool.metadata.jobs.Verdict;
import carpool.metadata.jobs.WriteLog.Write;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Plays the clients and the driver against a real journal. */
public final class SimulatedNights {
  private static final Write APPEND = new Write("append to table", "ledger");

  private final Journal journal;
  private final Catalog catalog;
  private final Attempt driver;
  private final Documents documents;
  private final JobStore store;

  public SimulatedNights(Pool pool) {
    journal = pool.journal();
    catalog = pool.catalog();
    documents = pool.documents();
    store = new JobStore(documents);
    driver = journal.takeOver(0);
  }

  static Job program(String name, String... arguments) {
    return programIn("/", name, arguments);
  }

  public static Job programIn(String folder, String name, String... arguments) {
    return new ApplicationSpec(
            ApplicationSpec.Form.PYTHON, "p.py", List.of(arguments), "python", folder)
        .toJob(name, Map.of());
  }

  /** A command of {@code spark-sql --name}. */
  public static Job sqlTask(String name) {
    return new ApplicationSpec(ApplicationSpec.Form.SQL, "-e", List.of(), "", "/", "-- " + name)
        .toJob("sql", Map.of(SparkSettings.APP_NAME, name));
  }

  public static Job edited(Job job) {
    return job.withFiles(files("edited", 1));
  }

  public static Job needing(Job job, Job needed) {
    return job.withNeeds(Map.of("input", needed.name()));
  }

  /** A command line. */
  public final class Command {
    private final String runId;
    private String user = "ann";
    private boolean again;
    private boolean replace;
    private boolean forgetWrites;
    private boolean detached;
    private ClockChoice clock;
    private String parameters = "";
    private Set<String> restartable = Set.of();
    private final Map<String, Verdict> verdicts = new HashMap<>();

    private Command(String runId) {
      this.runId = runId;
    }

    Command by(String name) {
      user = name;
      return this;
    }

    Command again() {
      again = true;
      return this;
    }

    public Command replace() {
      replace = true;
      return this;
    }

    Command forgetWrites() {
      forgetWrites = true;
      return this;
    }

    Command clock(ClockChoice choice) {
      clock = choice;
      return this;
    }

    public Command detached(boolean isDetached) {
      detached = isDetached;
      return this;
    }

    public Command parameters(String digest) {
      parameters = digest;
      return this;
    }

    public Command restartable(String... jobs) {
      restartable = Set.of(jobs);
      return this;
    }

    public Command redo(String... values) {
      return withVerdicts(false, values);
    }

    public Command done(String... values) {
      return withVerdicts(true, values);
    }

    private Command withVerdicts(boolean done, String... values) {
      Stream.of(values)
          .map(value -> Verdict.parse(value, done))
          .forEach(entry -> verdicts.put(entry.getKey(), entry.getValue()));
      return this;
    }

    /** Returns the state of each job, or no states if the night must wait for its turn. */
    public List<State> submit(Job... jobs) {
      String id = UUID.randomUUID().toString();
      var night =
          new Night(id, List.of(jobs), 0, true, again, 0, "", 0, Map.of(), detached, runId, user);
      var options = new RestartOptions(restartable, forgetWrites, parameters, verdicts, clock);
      return journal.submit(journal.withOriginalFolders(night), null, replace, options)
          ? Stream.of(jobs).map(job -> record(job).state()).toList()
          : List.of();
    }
  }

  public Command run(String runId) {
    return new Command(runId);
  }

  Command run() {
    return run(null);
  }

  public JobRecord record(Job job) {
    return journal.job(job.name()).orElseThrow();
  }

  void start(Job job) {
    if (record(job).state() == State.QUEUED) {
      journal.post(Map.of(record(job), new JobAssignment(0, 1, 0, List.of())));
      update(job, now -> now.withState(State.RUNNING).withStartedAtMillis(1));
    }
  }

  public void write(Job job) {
    start(job);
    update(
        job,
        now -> now.withProgram(now.program().withWrites(log -> log.begin(APPEND).confirm(APPEND))));
  }

  /** Has a new try make a complete program's lost output again. Returns whether that try writes. */
  public boolean remake(Job job) {
    journal.recompute(record(job));
    journal.post(Map.of(record(job), new JobAssignment(0, 1, 0, List.of())));
    boolean writes = !Recomputation.replaysProgram(record(job));
    var files = record(job).output().files();
    var output = new Output(UUID.randomUUID().toString(), files, Samples.SCHEMA, Map.of());
    update(job, now -> completed(now, output));
    return writes;
  }

  void writeAndComplete(Job job) {
    write(job);
    complete(job);
  }

  public void complete(Job job) {
    complete(job, "rows");
  }

  public void complete(Job job, String rows) {
    start(job);
    var output = new Output(UUID.randomUUID().toString(), files(rows, 1), Samples.SCHEMA, Map.of());
    if (!record(job).program().writes().isEmpty()) {
      catalog.append("ledger", Samples.SCHEMA, Samples.segment(output.fingerprint() + "-1", 1));
      var ids = List.copyOf(catalog.table("ledger").orElseThrow().segmentIds());
      var versions = Map.of("ledger", List.of(new ProgramReads.Version(null, ids)));
      var reads = new ProgramReads(versions, List.of(), Map.of());
      update(job, now -> now.withDecisions(new Decisions(1, "", Map.of(), null, reads)));
    }
    update(job, now -> completed(now, output));
  }

  public void fail(Job job) {
    update(job, now -> now.withState(State.FAILED));
  }

  public void failThroughAFault(Job job) {
    update(
        job, now -> now.withState(State.FAILED).withProgram(now.program().withInterrupted(true)));
  }

  /** Gives the job's record the generation that releases 0.5.0 and 0.6.0 stored. */
  public void ageByARelease(Job job) {
    ObjectNode json = Json.MAPPER.valueToTree(record(job).identity());
    RunIdentity old = Json.MAPPER.convertValue(json.put("generation", 1), RunIdentity.class);
    documents.transact(
        null,
        transaction -> {
          JobStore.Entry entry = store.read(job.name());
          store.put(transaction, entry, entry.record().withIdentity(old));
          return null;
        });
  }

  /** What {@code up --accept-catalog} does to the jobs. */
  public void acceptCatalog() {
    journal.acceptance().accept(0, List.of(0));
  }

  /** As {@code spark-submit} does. Gives the job under the name that it has got. */
  public Job sparkSubmit(Job program, String runId, boolean isRestartable, long nowMillis)
      throws InterruptedException {
    var options = new RestartOptions(isRestartable ? Set.of(program.name()) : Set.of(), false);
    try (var reserved = journal.programNames().reserve(program, "ann", runId, options, nowMillis)) {
      Job job = ApplicationSpec.of(program).toJob(reserved.name(), program.settings());
      String id = UUID.randomUUID().toString();
      var night =
          new Night(
              id,
              List.of(job),
              0,
              true,
              false,
              nowMillis,
              "",
              0,
              Map.of(),
              false,
              runId,
              "ann",
              true,
              null);
      journal.submit(
          night,
          null,
          false,
          new RestartOptions(isRestartable ? Set.of(job.name()) : Set.of(), false));
      return job;
    } finally {
      // Claims are given up in the background.
      while (!journal.claimedNames().isEmpty()) {
        Thread.sleep(2);
      }
    }
  }

  /** What the leader does for a queued job whose needs are complete. */
  public State resolve(Job job) {
    journal.resolvePendingKeep(job.name());
    return record(job).state();
  }

  public boolean update(Job job, UnaryOperator<JobRecord> change) {
    return driver.update(record(job), change);
  }
}
