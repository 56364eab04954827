package carpool.metadata.journal;

import carpool.metadata.catalog.Lease;
import carpool.metadata.client.Document;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Fence;
import carpool.metadata.client.Session;
import carpool.metadata.client.Watch;
import carpool.metadata.client.Watches;
import carpool.metadata.common.Names;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.FencingToken;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.NeededRun;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.ProgramTry;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.WriteLog;
import carpool.metadata.membership.DriverAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nights that were submitted and what became of their jobs. Thread-safe. */
public final class Journal {
  private final Session session;
  private final Documents documents;
  private final Watches watches;
  private final JobStore store;
  private final History history;
  private final JobLogs logs;
  private final NightClock clock;
  private final Claims claims;
  private final CrashMarkers marks;
  private final NightConflicts conflicts;
  private final NightSubmitter submitter;
  private final DocumentFolder<JobStore.Head> heads;
  private final Set<String> stepsSeenWhole = new HashSet<>();

  public Journal(Session session, Documents documents, Watches watches, JobStore store) {
    this.session = session;
    this.documents = documents;
    this.watches = watches;
    this.store = store;
    history = new History(session, documents, store);
    claims = new Claims(session, documents, watches);
    logs = new JobLogs(session, documents);
    clock = new NightClock(session);
    marks = new CrashMarkers(session, documents);
    conflicts = new NightConflicts(this, documents, claims);
    submitter = new NightSubmitter(this, documents, store, conflicts);
    heads = new DocumentFolder<>(session, documents, ZnodePaths.JOBS, JobStore.Head.class);
  }

  /** Submits a night without waiting for its turn, and with no options for its programs. */
  public void submit(Night night) {
    submit(night, null, true, RestartOptions.NONE);
  }

  /** See {@link NightSubmitter#submit}. */
  public boolean submit(Night night, Lease lease, boolean replace, RestartOptions restarts) {
    return submitter.submit(night, lease, replace, restarts);
  }

  /** See {@link NightSubmitter#withOriginalFolders}. */
  public Night withOriginalFolders(Night night) {
    return submitter.withOriginalFolders(night);
  }

  public CatalogAcceptance acceptance() {
    return new CatalogAcceptance(this, session, documents);
  }

  public RunDates runDates() {
    return new RunDates(history, documents);
  }

  public ProgramNames programNames() {
    return new ProgramNames(this, documents);
  }

  public ActionLogs actions() {
    return new ActionLogs(session, documents);
  }

  public Consoles consoles() {
    return new Consoles(session, documents);
  }

  /** Makes nights that would replace any of this one's jobs wait, until it is closed. */
  public Subscription claim(String night) {
    return claims.claim(night);
  }

  /** Reserves a name among the clients that ask for it in this way, until it is closed. */
  public Optional<Subscription> claimAlone(String name) {
    return claims.claimAlone(name);
  }

  /** The names that are claimed now, in either way. */
  public List<String> claimedNames() {
    return claims.nights();
  }

  /** See {@link NightConflicts#inTheWayOf}. */
  public Optional<Night> inTheWayOf(Night night) {
    return conflicts.inTheWayOf(night);
  }

  /**
   * Hands jobs to pods, all in one step. A job that has finished, changed, joined another night or
   * been handed out since it was read is left alone, so two leaders at once do no harm.
   */
  public void post(Map<JobRecord, JobAssignment> postings) {
    List<JobRecord> seen = List.copyOf(postings.keySet());
    List<String> names = seen.stream().map(record -> record.job().name()).toList();
    documents.transact(
        null,
        transaction -> {
          List<JobStore.Entry> entries = store.read(names);
          for (int i = 0; i < seen.size(); i++) {
            JobRecord before = seen.get(i);
            JobRecord now = entries.get(i).record();
            if (!now.runState().finished()
                && now.job().equals(before.job())
                && now.night().equals(before.night())
                && now.posting().equals(before.posting())) {
              JobAssignment posting = postings.get(before);
              JobRecord posted =
                  Recomputation.applyToRun(
                      now, run -> run.withState(JobRecord.State.QUEUED).withPosting(posting));
              store.put(transaction, entries.get(i), withNeededOutputs(posted));
            }
          }
          return null;
        });
  }

  private JobRecord withNeededOutputs(JobRecord record) {
    if (!record.job().isProgram() || record.recomputation().isUnderWay()) {
      return record;
    }
    var versions = NeededRun.versionsFor(record.job(), name -> store.read(name).record());
    return record.withIdentity(record.identity().withNeededOutputs(versions));
  }

  /** Applies {@link KeptProgram#resolve} to a program, if a retry has left it pending. */
  public void resolvePendingKeep(String program) {
    documents.transact(
        null,
        transaction -> {
          JobStore.Entry entry = store.read(program);
          JobRecord now = entry.record();
          if (now.state() == JobRecord.State.QUEUED && now.hasCompleted()) {
            store.put(
                transaction, entry, KeptProgram.resolve(now, name -> store.read(name).record()));
          }
          return null;
        });
  }

  /**
   * Cancels those of the jobs that are unfinished, at once and whether or not a driver runs.
   * Nothing that is still under way can commit them. Of a complete job whose output is being made
   * again, only that run is stopped.
   *
   * @return the records of all that were stopped
   */
  public List<JobRecord> cancel(List<String> names) {
    List<JobRecord> stopped =
        end(names, record -> true, JobRecord.State.CANCELLED, "someone ran `carpool cancel`");
    documents.witnesses().confirm();
    return stopped;
  }

  /**
   * For an {@link Night#attended attended} night whose client has gone. Cancels its jobs, except
   * those that another night {@link #sharersOf shares} and still wants.
   */
  public void abandon(Night night) {
    List<String> claimed = claims.nights();
    end(
        night.jobs().stream().map(Job::name).toList(),
        record ->
            !record.state().finished()
                && sharersOf(record).contains(night.id())
                && sharersOf(record).stream()
                    .noneMatch(id -> !id.equals(night.id()) && isWanted(id, claimed)),
        JobRecord.State.CANCELLED,
        "the command that submitted it has ended, or has lost touch with the pool");
    documents.witnesses().confirm();
  }

  /** The ids of the night that started the record's run, and of those that have joined it. */
  static List<String> sharersOf(JobRecord record) {
    List<String> all = record.identity().nights();
    List<String> since = all.subList(Math.max(0, all.indexOf(record.firstNight())), all.size());
    return Stream.concat(since.stream(), Stream.of(record.night())).distinct().toList();
  }

  /** Whether a client waits for the night, or it is meant to outlive its client. */
  boolean isWanted(String night, List<String> claimed) {
    return claimed.contains(night) || night(night).filter(it -> !it.attended()).isPresent();
  }

  /**
   * Begins a {@link Recomputation}, in any pod. Returns false, and does nothing, if the job has
   * changed since it was read.
   */
  public boolean recompute(JobRecord seen) {
    return replaceIfUnchanged(seen, Recomputation.begin(seen));
  }

  /** Records that a night has failed for want of this output, unless the job has changed since. */
  public void noteLostOutput(JobRecord seen, String reason) {
    replaceIfUnchanged(seen, Recomputation.lost(seen, reason));
  }

  /** Sets or clears {@link JobRecord#missingOutput}, unless the job has changed since. */
  public void noteMissingOutput(JobRecord seen, String lossOrNull) {
    replaceIfUnchanged(seen, seen.withMissingOutput(lossOrNull));
  }

  private boolean replaceIfUnchanged(JobRecord seen, JobRecord next) {
    return documents.transact(
        null,
        transaction -> {
          JobStore.Entry entry = store.read(seen.job().name());
          boolean isUnchanged = seen.equals(entry.record());
          if (isUnchanged) {
            store.put(transaction, entry, next);
          }
          return isUnchanged;
        });
  }

  /** Fails a job that no pod has, unless it has ended or been submitted again since it was read. */
  public void fail(JobRecord seen, String reason) {
    end(
        List.of(seen.job().name()),
        now -> now.night().equals(seen.night()) && !now.posting().hasPod(),
        JobRecord.State.FAILED,
        reason);
  }

  /**
   * For a catalog that has gone back in time, and so cannot tell which programs have run. One that
   * it lists as failed may have been retried since, so that is in doubt too.
   */
  void failUnfinishedPrograms() {
    List<String> programs =
        jobs().stream().map(JobRecord::job).filter(Job::isProgram).map(Job::name).toList();
    for (String name : programs) {
      documents.transact(
          null,
          transaction -> {
            JobStore.Entry entry = store.read(name);
            JobRecord now = entry.record();
            if (!now.hasCompleted() && !ApplicationSpec.isServer(now.job())) {
              ProgramState state = now.program().withWrites(WriteLog::withUnrecordedWrites);
              store.put(transaction, entry, now.withProgram(state.withScript(null)));
            }
            return null;
          });
    }
    end(programs, record -> true, JobRecord.State.FAILED, "the catalog was accepted.");
  }

  private List<JobRecord> end(
      List<String> names, Predicate<JobRecord> isMeant, JobRecord.State state, String reason) {
    List<JobRecord> ended =
        documents.transact(
            null,
            transaction -> {
              List<JobRecord> meant = new ArrayList<>();
              for (JobStore.Entry entry : store.read(names.stream().distinct().toList())) {
                JobRecord record = entry.record();
                if (record != null && !record.runState().finished() && isMeant.test(record)) {
                  JobRecord next = ended(record, state, reason);
                  store.put(transaction, entry, next);
                  meant.add(next);
                }
              }
              return meant;
            });
    for (JobRecord record : ended) {
      String what = record.state() == state ? state.word() : "its output was not made again";
      logs.append(record.job().name(), what + ": " + reason);
    }
    return ended;
  }

  JobRecord ended(JobRecord record, JobRecord.State state, String reason) {
    double seconds = clock.secondsSinceSubmission(night(record.night()).orElseThrow());
    String error = record.program().explain(reason, record.job().name(), record.identity());
    return Recomputation.applyToRun(
        record, run -> run.withState(state).withError(error).withProgress("").withSeconds(seconds));
  }

  public JobInputs inputs() {
    return new JobInputs(this);
  }

  /** Keeps the link's rate, for clients that predict what a driver would choose. */
  public void noteLink(double bytesPerSecond) {
    documents.transact(
        null,
        transaction ->
            transaction.put(documents.read(ZnodePaths.LAST_LINK, Double.class), bytesPerSecond));
  }

  public Optional<Double> linkBytesPerSecond() {
    return documents.read(ZnodePaths.LAST_LINK, Double.class).optional();
  }

  public History history() {
    return history;
  }

  /** For the process of a program, and for the driver that started it. */
  public ProgramTry under(FencingToken mandate) {
    return new ProgramTry(session, documents, store, mandate);
  }

  public CrashMarkers marks() {
    return marks;
  }

  public NightClock clock() {
    return clock;
  }

  public JobLogs logs() {
    return logs;
  }

  /** Linearizable. */
  public Optional<JobRecord> job(String name) {
    Names.job(name);
    session.barrier();
    return Optional.ofNullable(store.read(name).record());
  }

  /**
   * The latest record under each name, by name. It never shows half of a submission or a posting.
   * Cheap enough to call at every event of {@link #watch}: only what changed is fetched.
   */
  public synchronized List<JobRecord> jobs() {
    while (true) {
      session.sync();
      List<JobRecord> records =
          store.complete(heads.all()).stream().map(JobStore.Entry::record).toList();
      // A pass that meets a step for the first time may have begun before that step was taken.
      Set<String> steps =
          records.stream()
              .map(r -> r.night() + " " + r.posting().atMillis())
              .collect(Collectors.toSet());
      if (!stepsSeenWhole.addAll(steps)) {
        return records;
      }
    }
  }

  /** Linearizable. */
  public Optional<Night> lastNight() {
    session.barrier();
    return documents.read(ZnodePaths.LAST_NIGHT, String.class).optional().flatMap(this::night);
  }

  /** Linearizable. */
  public Optional<Night> night(String id) {
    // A night never changes, so only its absence can be stale.
    Optional<Night> night = readNight(id).optional();
    if (night.isPresent()) {
      return night;
    }
    session.barrier();
    return readNight(id).optional();
  }

  /**
   * Runs the listener on a thread of its own: once now, and after every change to a job, though
   * several changes may cause one run. Never blocks.
   */
  public Subscription watch(Runnable listener) {
    Watch watch = watches.on(ZnodePaths.JOBS);
    heads.follow(watch);
    return watch.subscribe(listener);
  }

  /** Deposes the pod's earlier attempts and withdraws their driver, in one step. */
  public Attempt takeOver(int pod) {
    documents.sweep(System.currentTimeMillis());
    int version =
        documents.transact(
            null,
            transaction -> {
              Document<Long> epoch =
                  documents.read(ZnodePaths.of(ZnodePaths.EPOCHS, pod), Long.class);
              transaction.remove(
                  documents.read(ZnodePaths.of(ZnodePaths.DRIVERS, pod), DriverAddress.class));
              return transaction.put(epoch, epoch.optional().orElse(0L) + 1);
            });
    return new Attempt(session, documents, store, new Fence(pod, version));
  }

  private Document<Night> readNight(String id) {
    return documents.read(ZnodePaths.of(ZnodePaths.NIGHTS, id), Night.class);
  }
}
