package carpool.metadata.journal;

import carpool.link.Digest;
import carpool.metadata.client.Documents;
import carpool.metadata.common.Json;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.RunIdentity;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Names the programs that are submitted as in Spark, where any number of {@code main.py} may run at
 * once. They become {@code main@1}, {@code main@2} and so on. The pool keeps a record and an output
 * under each name for good, so names are used again. See journal/spark-submit.md.
 */
public final class ProgramNames {
  /** For so long a run that has a run id keeps its name, which lets a retry keep or resume it. */
  private static final Duration RETRY_WINDOW = Duration.ofHours(12);

  /** A program that runs every few minutes would otherwise keep hundreds of outputs. */
  static final int MAX_KEPT_FOR_RETRIES = 8;

  private static final int MAX_PAUSE_MILLIS = 500;

  /** Hold it until the job has been submitted. */
  public record Reservation(String name, List<Subscription> claims) implements AutoCloseable {
    @Override
    public void close() {
      claims.forEach(Subscription::close);
    }
  }

  private final Journal journal;
  private final Documents documents;

  ProgramNames(Journal journal, Documents documents) {
    this.journal = journal;
    this.documents = documents;
  }

  /**
   * A retry gets the name of its earlier attempt: the submitter's run of that program with the same
   * run id, arguments and application name. New work gets a name that nothing else is using.
   *
   * @param program named without a number
   * @param runId null for new work
   * @param options for the program under that name
   */
  public Reservation reserve(
      Job program, String submitter, String runId, RestartOptions options, long nowMillis)
      throws InterruptedException {
    // Two attempts that start together must not both find that they are the first.
    Subscription turn = runId == null ? () -> {} : awaitTurn(program.name(), runId);
    Set<String> forgotten =
        runId == null
            ? Set.of()
            : new ForgottenRuns(journal.history(), documents).programsOf(runId);
    while (true) {
      List<JobRecord> family = familyOf(program.name());
      List<JobRecord> own =
          family.stream().filter(it -> submitter.equals(it.identity().submitter())).toList();
      List<JobRecord> withId =
          runId == null
              ? List.of()
              : own.stream()
                  .filter(it -> knows(it, runId) || forgotten.contains(nameOf(it)))
                  .toList();
      Optional<String> earlier = nameOfAttempt(withId, program, runId, options, forgotten);
      if (earlier.isPresent()) {
        return new Reservation(earlier.get(), List.of(turn));
      }
      List<String> claimed = journal.claimedNames();
      List<JobRecord> idle =
          own.stream()
              .filter(it -> it.runState().finished() && !withId.contains(it))
              .filter(it -> !claimed.contains(nameOf(it)) && !claimed.contains(it.night()))
              .toList();
      Optional<JobRecord> replaced = expendable(idle, nowMillis);
      String name =
          replaced.map(ProgramNames::nameOf).orElseGet(() -> unused(program, family, claimed));
      Optional<Subscription> claim = journal.claimAlone(name);
      if (claim.isPresent()
          && journal.job(name).map(JobRecord::night).equals(replaced.map(JobRecord::night))) {
        return new Reservation(name, List.of(turn, claim.get()));
      }
      claim.ifPresent(Subscription::close);
      pause();
    }
  }

  private Subscription awaitTurn(String program, String runId) throws InterruptedException {
    String lock = "run-" + Digest.of(Json.toBytes(List.of(program, runId))).hex();
    for (; ; pause()) {
      Optional<Subscription> turn = journal.claimAlone(lock);
      if (turn.isPresent()) {
        return turn.get();
      }
    }
  }

  /** At random, so that clients which have collided do not do so again. */
  private static void pause() throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS));
  }

  private List<JobRecord> familyOf(String program) {
    Pattern numbered = Pattern.compile(Pattern.quote(program) + "@\\d+");
    return journal.jobs().stream().filter(it -> numbered.matcher(nameOf(it)).matches()).toList();
  }

  private boolean knows(JobRecord record, String runId) {
    return record.identity().runIds().contains(runId)
        || earlierRuns(record, runId).findAny().isPresent();
  }

  /**
   * Looks at all the names that know the run id, since any of them may have another task's run.
   * Empty if the program starts from its beginning, and a later run has its earlier name.
   */
  private Optional<String> nameOfAttempt(
      List<JobRecord> withId,
      Job program,
      String runId,
      RestartOptions options,
      Set<String> forgotten) {
    String task = EarlierRun.taskOf(program);
    for (JobRecord record : withId) {
      if (record.job().isProgram()
          && record.identity().runIds().contains(runId)
          && EarlierRun.taskOf(record.job()).equals(task)) {
        return Optional.of(nameOf(record));
      }
    }
    // A run that is remembered without its task may be this one, and matters most if it wrote.
    String arguments = ApplicationSpec.of(program).argumentsDigest();
    Comparator<EarlierRun> byWeight =
        Comparator.comparing((EarlierRun run) -> run.task() != null)
            .thenComparing(run -> !run.writes().isEmpty())
            .thenComparing(EarlierRun::completed);
    var remembered =
        withId.stream()
            .flatMap(it -> earlierRuns(it, runId).map(run -> Map.entry(nameOf(it), run)))
            .filter(it -> it.getValue().arguments().equals(arguments))
            .filter(it -> it.getValue().task() == null || it.getValue().task().equals(task))
            .max(Map.Entry.comparingByValue(byWeight));
    return remembered.isPresent()
        ? remembered
            .filter(it -> !startsAnew(it.getValue(), program, options))
            .map(Map.Entry::getKey)
        : withId.stream().map(ProgramNames::nameOf).filter(forgotten::contains).findFirst();
  }

  /** Whether {@link RetryRules} would run the program again in a late retry of that run. */
  private static boolean startsAnew(EarlierRun run, Job program, RestartOptions options) {
    boolean isRestartable = options.restartable().contains(program.name());
    boolean isScript = ApplicationSpec.of(program).form() == ApplicationSpec.Form.SQL;
    return run.completed()
        ? run.writes().isEmpty() && (isScript || isRestartable)
        : options.forgetWrites() || isRestartable && !run.writes().mayBeIncomplete();
  }

  static boolean isNumbered(String name) {
    return name.matches(".*@\\d+");
  }

  private Stream<EarlierRun> earlierRuns(JobRecord record, String runId) {
    return documents
        .read(ZnodePaths.of(ZnodePaths.EARLIER_RUNS, nameOf(record)), EarlierRun.Log.class)
        .optional()
        .stream()
        .flatMap(log -> log.runs().stream())
        .filter(run -> run.hasRunId(runId));
  }

  /** A run without a run id goes first, since nobody can retry it. Otherwise the oldest does. */
  private Optional<JobRecord> expendable(List<JobRecord> idle, long nowMillis) {
    return idle.stream()
        .filter(it -> !hasGivenId(it.identity()))
        .findFirst()
        .or(
            () ->
                idle.stream()
                    .min(Comparator.comparingLong(this::submittedAtMillis))
                    .filter(
                        oldest ->
                            idle.size() >= MAX_KEPT_FOR_RETRIES
                                || nowMillis - submittedAtMillis(oldest)
                                    > RETRY_WINDOW.toMillis()));
  }

  private static boolean hasGivenId(RunIdentity identity) {
    return !identity.nights().containsAll(identity.runIds());
  }

  private long submittedAtMillis(JobRecord record) {
    return journal.night(record.night()).map(it -> it.submittedAtMillis()).orElse(0L);
  }

  private static String unused(Job program, List<JobRecord> family, List<String> claimed) {
    List<String> used = family.stream().map(ProgramNames::nameOf).toList();
    return Stream.iterate(1, number -> number + 1)
        .map(number -> program.name() + "@" + number)
        .filter(name -> !used.contains(name) && !claimed.contains(name))
        .findFirst()
        .orElseThrow();
  }

  private static String nameOf(JobRecord record) {
    return record.job().name();
  }
}
