package carpool.metadata.journal;

import carpool.link.Digest;
import carpool.metadata.catalog.Writers;
import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.spec.StoredFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.zookeeper.data.Stat;

/**
 * Past nights, and what became of their jobs. The journal has one record under each job's name, so
 * the submission that replaces a record first files it here, under its night. Thread-safe.
 */
public final class History {
  static final int NIGHTS_KEPT = 100;

  private static final String TAKEN_OVER = "a later night took it over, unfinished";

  /** The ids of the nights that are kept, oldest first. */
  record Index(List<String> nights) {}

  /** The records of one night that later nights replaced, by job. */
  record Replaced(Map<String, JobRecord> jobs) {}

  private final Session session;
  private final Documents documents;
  private final JobStore store;

  History(Session session, Documents documents, JobStore store) {
    this.session = session;
    this.documents = documents;
    this.store = store;
  }

  /** The latest nights, newest first. Linearizable. */
  public List<Night> nights(int most) {
    List<String> paths =
        newestFirst().stream().limit(most).map(id -> ZnodePaths.of(ZnodePaths.NIGHTS, id)).toList();
    Map<String, Document<Night>> nights = documents.read(paths, Night.class);
    return paths.stream().flatMap(path -> nights.get(path).optional().stream()).toList();
  }

  /** The nights, however old, that have this run id and any of these jobs, newest first. */
  List<AttemptTimes> attemptsAt(String runId, List<String> jobs) {
    Stream<AttemptTimes> kept =
        nights(Integer.MAX_VALUE).stream()
            .filter(night -> night.effectiveRunId().equals(runId))
            .map(night -> timesOf(night, jobsOf(night)));
    return Stream.concat(kept, attemptsIn(readForgotten(runId)))
        .filter(attempt -> !Collections.disjoint(attempt.jobs(), jobs))
        .toList();
  }

  /**
   * The time that a job sees if the run's first attempt never came to it, however long ago that
   * was. It is when the jobs that it needs had ended there, so that their stamps are not in its
   * future.
   */
  public Optional<Instant> timeOfUnreached(String job, String runId, String firstAttempt) {
    return timeAfter(needsOf(job), runId, firstAttempt);
  }

  /** However indirectly. */
  Set<String> needsOf(String job) {
    Set<String> needs = Writers.withNeeds(job, store);
    needs.remove(job);
    return needs;
  }

  /** False if the job may have written in that night, or the night is forgotten. */
  boolean wroteNothingIn(String job, String night) {
    return readNight(night).stream()
        .flatMap(it -> jobsOf(it, List.of(job)).stream())
        .anyMatch(
            it -> it.state().finished() && !it.takenOver() && it.program().writes().isEmpty());
  }

  /** See {@link AttemptTimes#after}. */
  Optional<Instant> timeAfter(Set<String> needs, String runId, String firstAttempt) {
    return readNight(firstAttempt)
        .map(night -> timesOf(night, jobsOf(night, List.copyOf(needs))))
        .or(
            () ->
                attemptsIn(readForgotten(runId))
                    .filter(it -> it.night().equals(firstAttempt))
                    .findAny())
        .map(attempt -> attempt.after(needs));
  }

  private AttemptTimes timesOf(Night night, List<JobRecord> records) {
    Stat stored = session.stat(ZnodePaths.of(ZnodePaths.NIGHTS, night.id()));
    return AttemptTimes.of(
        night, stored == null ? night.submittedAtMillis() : stored.getCtime(), records);
  }

  /**
   * The night's jobs, in its order, as they are or as a later night found them. A record that was
   * replaced has no text, and its output is one file of no holders that stands for all the parts.
   * Linearizable.
   */
  public List<JobRecord> jobsOf(Night night) {
    return jobsOf(night, night.jobs().stream().map(Job::name).toList());
  }

  private List<JobRecord> jobsOf(Night night, List<String> names) {
    session.barrier();
    List<JobStore.Entry> latest = store.read(names);
    // Read second: a record that is not among the latest any more has been filed by now.
    Map<String, JobRecord> replaced = jobsIn(readReplaced(night.id()));
    return latest.stream()
        .map(JobStore.Entry::record)
        .filter(Objects::nonNull)
        .map(job -> job.night().equals(night.id()) ? job : asFiled(replaced.get(job.job().name())))
        .filter(Objects::nonNull)
        .toList();
  }

  /** A record that was unfinished when it was filed has been taken over. Null for null. */
  private static JobRecord asFiled(JobRecord filed) {
    return filed == null || filed.state().finished() ? filed : filed.asTakenOver();
  }

  /**
   * The latest records of the night's jobs, where they are still of the run that the night started
   * or joined. A later night may have joined that run since. Linearizable.
   */
  public List<JobRecord> currentRunsOf(Night night) {
    Map<String, String> firstNights = new HashMap<>();
    jobsOf(night).forEach(job -> firstNights.put(job.job().name(), job.firstNight()));
    return store.read(night.jobs().stream().map(Job::name).toList()).stream()
        .map(JobStore.Entry::record)
        .filter(job -> job != null && job.firstNight().equals(firstNights.get(job.job().name())))
        .toList();
  }

  /**
   * Whether the night is still kept. If not, an earlier call of {@link #jobsOf} may have missed
   * some of its jobs. Linearizable.
   */
  public boolean keeps(Night night) {
    session.barrier();
    return readNight(night.id()).isPresent();
  }

  /** Whether a night that had no run id is kept, or has left its times for a retry. */
  boolean knowsNight(String id) {
    return readNight(id).isPresent() || readForgotten(id).optional().isPresent();
  }

  /** For each of the named jobs that has one, its latest run that passes the test. */
  public Map<String, PastRun> lastRuns(Collection<String> names, Predicate<PastRun> isWanted) {
    Set<String> sought = new HashSet<>(names);
    Map<String, PastRun> found = new HashMap<>();
    for (Iterator<String> ids = newestFirst().iterator(); ids.hasNext() && !sought.isEmpty(); ) {
      readNight(ids.next())
          .filter(night -> night.jobs().stream().map(Job::name).anyMatch(sought::contains))
          .stream()
          .flatMap(night -> PastRun.allOf(night, jobsOf(night)))
          .filter(run -> isWanted.test(run) && sought.remove(run.name()))
          .forEach(run -> found.put(run.name(), run));
    }
    return found;
  }

  /**
   * Tells whether nights that share a run have succeeded between them. Each job counts as the last
   * of them that had it left it.
   *
   * @param ids the nights' ids, oldest first
   * @return the last of them that has left a job incomplete, if any has
   */
  Optional<Night> lastIncompleteAmong(List<String> ids) {
    Set<String> counted = new HashSet<>();
    for (int i = ids.size() - 1; i >= 0; i--) {
      Optional<Night> night = readNight(ids.get(i));
      for (JobRecord job : night.map(this::jobsOf).orElse(List.of())) {
        String name = job.job().name();
        JobRecord outcome = job.takenOver() ? store.read(name).record() : job;
        if (counted.add(name) && !outcome.hasSucceeded()) {
          return night;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Part of the transaction that submits a night. It also forgets the oldest nights.
   *
   * @param replaced the records that the submission overwrites
   * @param inUse the nights that some job's latest record belongs to, which are never forgotten
   */
  void add(Transaction transaction, Night night, List<JobRecord> replaced, Set<String> inUse) {
    Document<Index> index = readIndex();
    List<String> ids = new ArrayList<>(index.optional().map(Index::nights).orElse(List.of()));
    ids.add(night.id());
    Map<String, List<JobRecord>> byNight =
        replaced.stream().collect(Collectors.groupingBy(JobRecord::night));
    byNight.forEach((id, records) -> file(transaction, id, records));
    List<Night> forgotten = new ArrayList<>();
    for (String id : List.copyOf(ids.subList(0, Math.max(0, ids.size() - NIGHTS_KEPT)))) {
      if (!inUse.contains(id) && !byNight.containsKey(id)) {
        ids.remove(id);
        readNight(id).ifPresent(old -> forgotten.add(0, old));
        documents.erase(transaction, ZnodePaths.of(ZnodePaths.NIGHTS, id));
        documents.erase(transaction, ZnodePaths.of(ZnodePaths.REPLACED, id));
      }
    }
    forgotten.stream()
        .filter(this::mayBeRetried)
        .collect(Collectors.groupingBy(Night::effectiveRunId))
        .forEach((runId, nights) -> keepTimes(transaction, runId, nights));
    transaction.put(index, new Index(ids));
  }

  /** Most queries by hand have no run id and succeed, and need leave nothing behind. */
  private boolean mayBeRetried(Night night) {
    return night.runId() != null || !jobsOf(night).stream().allMatch(JobRecord::hasSucceeded);
  }

  private void keepTimes(Transaction transaction, String runId, List<Night> newestFirst) {
    Document<AttemptTimes.Log> log = readForgotten(runId);
    Stream<AttemptTimes> added = newestFirst.stream().map(it -> timesOf(it, jobsOf(it)));
    transaction.put(log, new AttemptTimes.Log(Stream.concat(added, attemptsIn(log)).toList()));
  }

  private static Stream<AttemptTimes> attemptsIn(Document<AttemptTimes.Log> log) {
    return log.optional().stream().flatMap(it -> it.attempts().stream());
  }

  private Document<AttemptTimes.Log> readForgotten(String runId) {
    return documents.read(
        ZnodePaths.of(ZnodePaths.FORGOTTEN_NIGHTS, runId), AttemptTimes.Log.class);
  }

  private Optional<Night> readNight(String id) {
    return documents.read(ZnodePaths.of(ZnodePaths.NIGHTS, id), Night.class).optional();
  }

  private void file(Transaction transaction, String night, List<JobRecord> records) {
    Document<Replaced> filed = readReplaced(night);
    Map<String, JobRecord> jobs = new HashMap<>(jobsIn(filed));
    records.forEach(record -> jobs.put(record.job().name(), summary(record)));
    transaction.put(filed, new Replaced(jobs));
  }

  private static JobRecord summary(JobRecord record) {
    Decisions all = record.decisions();
    Decisions clock =
        all == null ? null : new Decisions(all.partitions(), "", Map.of(), all.clock());
    JobRecord brief = record.withJob(record.job().abridged()).withDecisions(clock).withOutput(null);
    return switch (record.state()) {
      case COMPLETE ->
          (record.missingOutput() == null
                  ? brief
                  : Recomputation.lost(brief, record.missingOutput()))
              .withOutput(summary(record.output()));
      case FAILED, CANCELLED -> brief;
      case QUEUED, RUNNING -> brief.withProgress("").withNotes(List.of(TAKEN_OVER));
    };
  }

  private static Output summary(Output output) {
    var all =
        new StoredFile("all parts", new Digest(0, 0), output.bytes(), output.rows(), List.of());
    return new Output(output.fingerprint(), List.of(all), null, output.counters());
  }

  private static Map<String, JobRecord> jobsIn(Document<Replaced> filed) {
    return filed.optional().map(Replaced::jobs).orElse(Map.of());
  }

  private List<String> newestFirst() {
    session.barrier();
    List<String> ids = new ArrayList<>(readIndex().optional().map(Index::nights).orElse(List.of()));
    Collections.reverse(ids);
    return ids;
  }

  private Document<Index> readIndex() {
    return documents.read(ZnodePaths.KEPT_NIGHTS, Index.class);
  }

  private Document<Replaced> readReplaced(String night) {
    return documents.read(ZnodePaths.of(ZnodePaths.REPLACED, night), Replaced.class);
  }
}
