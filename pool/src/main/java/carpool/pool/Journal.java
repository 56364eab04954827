package carpool.pool;

import carpool.pool.jobs.NeededRun;
import carpool.pool.jobs.OutsideInputs;
import carpool.pool.jobs.ProgramState;
import carpool.pool.jobs.ProgramState.Origin;
import carpool.pool.jobs.RestartOptions;
import carpool.pool.jobs.Resubmission;
import carpool.pool.jobs.RetryState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nights that were submitted and what became of their jobs. Thread-safe. */
public final class Journal {
  private static final String ORPHANED =
      "another night replaced a job that it needs, or ran it again";

  private final Session session;
  private final Documents documents;
  private final Watches watches;
  private final JobStore store;
  private final History history;
  private final JobLogs logs;
  private final NightClock clock;
  private final Claims claims;
  private final Marks marks;
  private final SharedRuns sharedRuns;
  private final Folder<JobStore.Head> heads;
  private final Set<String> stepsSeenWhole = new HashSet<>();

  Journal(Session session, Documents documents, Watches watches, JobStore store) {
    this.session = session;
    this.documents = documents;
    this.watches = watches;
    this.store = store;
    history = new History(session, documents, store);
    claims = new Claims(session, documents, watches);
    logs = new JobLogs(session, documents);
    clock = new NightClock(session);
    marks = new Marks(session, documents);
    sharedRuns = new SharedRuns(documents);
    heads = new Folder<>(session, documents, Paths.JOBS, JobStore.Head.class);
  }

  /**
   * Queues all of the night's jobs or none, and does nothing if a night of that id was submitted
   * before. A job keeps the decisions and the output of the last one of its name, for the driver to
   * see whether they still hold. One that is unfinished and unchanged just joins this night.
   *
   * <p>It replaces other jobs of the same names, and in the same step cancels the unfinished jobs
   * that need those, however indirectly: none can read what was meant for another night. It also
   * cancels the unfinished jobs of other nights that need a job which it runs again.
   *
   * <p>A program that would repeat an earlier run stays complete, or fails at once: see {@link
   * Resubmission}.
   */
  public void submit(Night night) {
    submit(night, null, true, RestartOptions.NONE);
  }

  /**
   * {@link #submit(Night)}, on conditions.
   *
   * @param lease under which its files were shipped, or null. It must still be held.
   * @param replace whether to go ahead even if a night is {@link #inTheWayOf in the way}
   * @return whether it is submitted
   */
  public boolean submit(Night night, Lease lease, boolean replace, RestartOptions restarts) {
    adoptEarlierPrograms();
    return documents.transactAndConfirm(
        null,
        transaction -> {
          // Read first: if another night comes while we look around, the transaction is repeated.
          Document<String> last = documents.read(Paths.LAST_NIGHT, String.class);
          Document<Night> document = readNight(night.id());
          if (document.value() != null) {
            return true;
          }
          if (!replace && inTheWayOf(night).isPresent()) {
            return false;
          }
          if (lease != null) {
            lease.guard(transaction);
          }
          queue(transaction, night, restarts);
          transaction.put(document, night);
          transaction.put(last, night.id());
          return true;
        });
  }

  /**
   * Records that a client is about to report the night's success, or the submission of a detached
   * night. Until then, a submission of the same night is a retry, which does not run its complete
   * programs again.
   */
  public void noteSuccess(Night night) {
    noteSuccess(night, false);
  }

  /** The same for a note that comes late. It leaves alone what has been submitted again since. */
  public void noteEarlierSuccess(String id) {
    night(id).ifPresent(night -> noteSuccess(night, true));
  }

  /**
   * For a detached night that has just been submitted. It has spared the nights that it joined if
   * they were claimed, but a killed client's claim lasts until its session expires. So this asks
   * their clients, and takes the place of the nights whose claims lapse without an answer.
   */
  public void replaceLostClients(Night night) throws InterruptedException {
    List<String> programs = night.jobs().stream().filter(Job::isProgram).map(Job::name).toList();
    session.sync();
    Set<String> spared =
        store.briefRecords(programs).stream()
            .flatMap(record -> sharedRuns.sparedBy(night, record))
            .collect(Collectors.toSet());
    if (spared.isEmpty()) {
      return;
    }
    Set<String> lost = claims.lost(spared);
    documents.transact(
        null,
        transaction -> {
          for (JobStore.Entry entry : store.read(programs)) {
            store.put(transaction, entry, SharedRuns.without(lost, entry.record()));
          }
          return null;
        });
  }

  /** What {@link #noteSuccess} would change, by the name of each program. */
  public Map<String, RetryState> retryStates(Night night) {
    Map<String, RetryState> states = new HashMap<>();
    List<String> programs = night.jobs().stream().filter(Job::isProgram).map(Job::name).toList();
    for (JobRecord record : store.briefRecords(programs)) {
      if (record.program().origin() != null) {
        states.put(record.job().name(), new RetryState(record.night(), record.program().origin()));
      }
    }
    return states;
  }

  /** Takes back the note of a client that was killed before it could report the success. */
  public void restore(Map<String, RetryState> states) {
    documents.transact(
        null,
        transaction -> {
          for (JobStore.Entry entry : store.read(List.copyOf(states.keySet()))) {
            JobRecord record = entry.record();
            if (record != null) {
              store.put(transaction, entry, states.get(record.job().name()).restore(record));
            }
          }
          return null;
        });
  }

  /** It waits for no witnesses, since a client that is killed before it exits will be retried. */
  private void noteSuccess(Night night, boolean isLate) {
    List<Job> programs = night.jobs().stream().filter(Job::isProgram).toList();
    if (programs.isEmpty()) {
      return;
    }
    documents.transact(
        null,
        transaction -> {
          for (JobStore.Entry entry : store.read(programs.stream().map(Job::name).toList())) {
            JobRecord record = entry.record();
            if (programs.contains(record.job())) {
              ProgramState noted = sharedRuns.afterSuccess(record, night, isLate);
              store.put(transaction, entry, record.withProgram(noted));
            }
          }
          return null;
        });
  }

  /** Makes nights that would replace any of this one's jobs wait, until it is closed. */
  public Subscription claim(String night) {
    return claims.claim(night);
  }

  /**
   * A night that has another job under one of this one's names, and is still wanted: it is {@link
   * #claim claimed}, or it was detached and is unfinished. Otherwise a night with an unfinished job
   * that still needs the earlier run of one of this one's jobs.
   */
  public Optional<Night> inTheWayOf(Night night) {
    Stream<Night> claimed = nights(claims.nights().stream());
    List<JobRecord> records = jobs();
    List<JobRecord> open = records.stream().filter(job -> !job.state().finished()).toList();
    Stream<Night> unfinished = nights(open.stream().map(JobRecord::night));
    Set<String> stranded = strandedBy(night, records);
    stranded.removeAll(upsetBy(night, records));
    Stream<String> needing =
        open.stream().filter(it -> stranded.contains(it.job().name())).map(JobRecord::night);
    return Stream.concat(claimed, unfinished.filter(Night::detached))
        .filter(other -> !night.clashesWith(other).isEmpty())
        .findFirst()
        .or(() -> nights(needing).findFirst());
  }

  private Stream<Night> nights(Stream<String> ids) {
    return ids.distinct().flatMap(id -> readNight(id).optional().stream());
  }

  private void queue(Transaction transaction, Night night, RestartOptions restarts) {
    List<JobRecord> before = jobs();
    Set<String> upset = upsetBy(night, before);
    List<String> names = night.jobs().stream().map(Job::name).toList();
    List<JobStore.Entry> entries = store.read(names);
    history.add(
        transaction,
        night,
        entries.stream().map(JobStore.Entry::record).filter(Objects::nonNull).toList(),
        before.stream().map(JobRecord::night).collect(Collectors.toSet()));
    Map<String, JobRecord> latest =
        before.stream().collect(Collectors.toMap(record -> record.job().name(), record -> record));
    List<JobRecord> earlier = entries.stream().map(JobStore.Entry::record).toList();
    Set<String> watched = night.detached() ? watchedNights(latest) : Set.of();
    // Whether a program may run again depends on the fate of those that need it, and theirs on its.
    Set<String> heldBack = new HashSet<>();
    Map<String, JobRecord> next;
    int held;
    do {
      held = heldBack.size();
      next = nextRecords(night, restarts, earlier, latest, upset, watched, heldBack);
    } while (heldBack.size() > held);
    Resubmission.requireKeptProgramsSafe(next, restarts);
    Resubmission.requireRefusedProgramsSafe(next, latest);
    for (int i = 0; i < names.size(); i++) {
      store.put(transaction, entries.get(i), next.get(names.get(i)));
    }
    noteInProgramsLeftOut(transaction, next, latest, upset);
    names.forEach(upset::remove);
    upset.addAll(strandedBy(night, before));
    for (JobStore.Entry orphan : store.read(List.copyOf(upset))) {
      if (!orphan.record().runState().finished()) {
        store.put(transaction, orphan, ended(orphan.record(), JobRecord.State.CANCELLED, ORPHANED));
      }
    }
  }

  /**
   * A retry judges a complete program by the latest records of the other jobs of its night. A
   * submission that replaces those and leaves the program out must therefore keep what they showed:
   * that the night had failed, or that the program is stale.
   */
  private void noteInProgramsLeftOut(
      Transaction transaction,
      Map<String, JobRecord> next,
      Map<String, JobRecord> latest,
      Set<String> upset) {
    Set<String> failedNights =
        next.keySet().stream()
            .map(latest::get)
            .filter(record -> record != null && record.state().endedShort())
            .map(JobRecord::night)
            .collect(Collectors.toSet());
    Set<String> startedAgain =
        next.values().stream()
            .filter(record -> record.job().isProgram() && !record.state().finished())
            .map(record -> record.job().name())
            .collect(Collectors.toSet());
    for (JobRecord record : latest.values()) {
      String name = record.job().name();
      if (next.containsKey(name)
          || record.state().endedShort()
          || record.program().origin() == null) {
        continue;
      }
      var since = new SinceCompletion(documents, record, latest, upset, startedAgain, Set.of());
      boolean isStale =
          record.state() == JobRecord.State.COMPLETE
              && since.needsAnyOf(next.keySet())
              && (since.needsAreReplaced()
                  || since.neededProgramRunsAgain()
                  || since.tablesHaveNewRows()
                  || since.tablesHaveLostRows());
      Origin seen = record.program().origin();
      if (isStale || !seen.awaiting(failedNights, record.night()).equals(seen)) {
        JobStore.Entry entry = store.read(name);
        ProgramState state = entry.record().program();
        if (state.origin() != null) {
          state = state.withOrigin(state.origin().awaiting(failedNights, record.night()));
        }
        state = isStale ? state.withInputs(OutsideInputs.NEED_RAN_AGAIN) : state;
        store.put(transaction, entry, entry.record().withProgram(state));
      }
    }
  }

  /** The ids of the nights that are under way, have no failed job, and have a client that waits. */
  private Set<String> watchedNights(Map<String, JobRecord> latest) {
    return nights(claims.nights().stream())
        .filter(night -> !night.detached())
        .filter(
            night -> {
              List<JobRecord.State> states =
                  night.jobs().stream()
                      .map(job -> latest.get(job.name()))
                      .filter(Objects::nonNull)
                      .map(JobRecord::state)
                      .toList();
              return !states.stream().allMatch(JobRecord.State::finished)
                  && states.stream().noneMatch(JobRecord.State::endedShort);
            })
        .map(Night::id)
        .collect(Collectors.toSet());
  }

  /**
   * What becomes of the night's jobs, by name and in its order.
   *
   * @param replaced the record of each job, or null if it has none
   * @param watched see {@link SharedRuns#passedOn}
   * @param heldBack the programs that may not run again just for being restartable. This adds those
   *     that would run again although a complete program that needs them would not.
   */
  private Map<String, JobRecord> nextRecords(
      Night night,
      RestartOptions restarts,
      List<JobRecord> replaced,
      Map<String, JobRecord> latest,
      Set<String> upset,
      Set<String> watched,
      Set<String> heldBack) {
    Map<String, JobRecord> records = new LinkedHashMap<>();
    Set<String> startedAgain = new HashSet<>();
    Set<String> doomed = new HashSet<>();
    List<SinceCompletion> restarted = new ArrayList<>();
    // A night lists each job after those that it needs.
    for (int i = 0; i < replaced.size(); i++) {
      Job job = night.jobs().get(i);
      boolean isUpset = upset.contains(job.name());
      JobRecord earlier = replaced.get(i);
      JobRecord next = submitted(earlier, job, night, isUpset);
      JobRecord seen = sharedRuns.asSeenBy(earlier, night, restarts.parameters(), latest);
      var since = new SinceCompletion(documents, seen, latest, upset, startedAgain, heldBack);
      boolean joins = joins(earlier, night, isUpset);
      next =
          joins
              ? Resubmission.joining(next, restarts)
              : Resubmission.starting(seen, next, night, restarts, since);
      if (joins || next.state().finished()) {
        next = sharedRuns.passedOn(earlier, next, night, restarts.parameters(), latest, watched);
      } else if (earlier != null && restarts.restartable().contains(job.name())) {
        restarted.add(since);
      } else if (earlier != null) {
        next = sharedRuns.outrunning(earlier, next, night, restarts.parameters(), latest);
      }
      if (job.isProgram() && next.state() != JobRecord.State.COMPLETE) {
        startedAgain.add(job.name());
      }
      if (next.state().endedShort() || job.needs().values().stream().anyMatch(doomed::contains)) {
        doomed.add(job.name());
      }
      records.put(job.name(), next);
    }
    startedAgain.removeAll(doomed);
    for (SinceCompletion since : restarted) {
      if (!since.completeProgramsThatNeedIt().map(Job::name).allMatch(startedAgain::contains)) {
        heldBack.add(since.program().job().name());
      }
    }
    return records;
  }

  /** The jobs that the night replaces with others, and all that need them, however indirectly. */
  private static Set<String> upsetBy(Night night, List<JobRecord> records) {
    Map<String, Job> next = night.jobs().stream().collect(Collectors.toMap(Job::name, job -> job));
    Set<String> upset = new HashSet<>();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (JobRecord record : records) {
        Job job = record.job();
        if (!next.getOrDefault(job.name(), job).equals(job)
            || job.needs().values().stream().anyMatch(upset::contains)) {
          grew |= upset.add(job.name());
        }
      }
    }
    return upset;
  }

  /**
   * The jobs outside the night that need one which it gives other tables, however indirectly. It
   * does that to all its jobs but the programs that are running and just join it.
   */
  private static Set<String> strandedBy(Night night, List<JobRecord> records) {
    Set<String> own = night.jobs().stream().map(Job::name).collect(Collectors.toSet());
    Set<String> moved = new HashSet<>();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (JobRecord record : records) {
        boolean keepsItsTables = record.hasStartedAsProgram() && !record.state().finished();
        if (own.contains(record.job().name()) && !keepsItsTables
            || record.job().needs().values().stream().anyMatch(moved::contains)) {
          grew |= moved.add(record.job().name());
        }
      }
    }
    moved.removeAll(own);
    return moved;
  }

  /**
   * Hands jobs to pods, all in one step. A job that has finished, changed, joined another night or
   * been handed out since it was read is left alone, so two leaders at once do no harm.
   */
  public void post(Map<JobRecord, Posting> postings) {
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
              Posting posting = postings.get(before);
              JobRecord posted =
                  Recomputation.applyToRun(
                      now, run -> run.withState(JobRecord.State.QUEUED).withPosting(posting));
              store.put(transaction, entries.get(i), posted);
            }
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
   * Begins a {@link Recomputation}, in any pod. Does nothing if the job has changed since it was
   * read.
   */
  public void recompute(JobRecord seen) {
    documents.transact(
        null,
        transaction -> {
          JobStore.Entry entry = store.read(seen.job().name());
          if (seen.equals(entry.record())) {
            store.put(transaction, entry, Recomputation.begin(seen));
          }
          return null;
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

  private JobRecord ended(JobRecord record, JobRecord.State state, String reason) {
    double seconds = clock.secondsSinceSubmission(night(record.night()).orElseThrow());
    String error = record.program().explain(reason);
    return Recomputation.applyToRun(
        record, run -> run.withState(state).withError(error).withProgress("").withSeconds(seconds));
  }

  /**
   * The tables as the job sees them: the latest outputs of the jobs that it needs, and those of the
   * given tables that they don't hide. Linearizable.
   */
  public List<Table> tablesOf(Job job, List<Table> loaded) {
    Map<String, Table> tables = new TreeMap<>();
    loaded.forEach(table -> tables.put(table.name(), table));
    outputsFor(job).forEach(table -> tables.put(table.name(), table));
    return List.copyOf(tables.values());
  }

  /**
   * The tables that a planned job reads, by name, without what was appended to them later.
   *
   * @throws UserError if one of them has lost rows since
   */
  public List<Table> tablesAsDecided(JobRecord record, List<Table> loaded) {
    List<Table> now = tablesOf(record.job(), loaded);
    List<Table> decided = new ArrayList<>();
    Map<String, List<String>> read = new TreeMap<>(record.decisions().tableSegments());
    if (record.job().isProgram()) {
      read.values().removeIf(List::isEmpty); // It may have looked for a table that did not exist.
    }
    read.forEach(
        (name, ids) ->
            decided.add(
                now.stream()
                    .filter(table -> table.name().equals(name))
                    .map(
                        table ->
                            table.withSegments(
                                table.segments().stream()
                                    .filter(s -> ids.contains(s.id()))
                                    .toList()))
                    .filter(table -> table.segments().size() == ids.size())
                    .findAny()
                    .orElseThrow(
                        () ->
                            new UserError(
                                "table '"
                                    + name
                                    + "' was replaced after the job ran: run the job again"))));
    return decided;
  }

  /**
   * The latest outputs of the jobs that it needs, as tables. A program's output does not hide the
   * table that the program saved it to. Linearizable.
   */
  public List<Table> outputsFor(Job job) {
    return job.needs().entrySet().stream()
        .flatMap(
            need ->
                job(need.getValue())
                    .filter(it -> !CatalogWrites.hasSavedTo(it.program().writes(), need.getKey()))
                    .map(JobRecord::output)
                    .flatMap(output -> output.asTable(need.getKey()))
                    .stream())
        .toList();
  }

  /**
   * {@link #outputsFor} a program that is starting, which keeps these to its end.
   *
   * @throws UserError if a later run has already replaced one of them
   */
  public List<Table> outputsAtStart(Job program) {
    List<Table> outputs = outputsFor(program);
    // Read second: a night that has replaced one of those outputs has noted the earlier run by now.
    Map<String, NeededRun> runs = job(program.name()).orElseThrow().neededRuns();
    for (String name : program.needs().values()) {
      NeededRun run = runs.get(name);
      if (run != null && !run.stillGivesOutputOf(job(name).orElseThrow())) {
        throw new UserError(
            "%s, which it needs, was run again as it started: run the night again".formatted(name));
      }
    }
    return outputs;
  }

  /** Keeps the link's rate, for clients that predict what a driver would choose. */
  public void noteLink(double bytesPerSecond) {
    documents.transact(
        null,
        transaction ->
            transaction.put(documents.read(Paths.LAST_LINK, Double.class), bytesPerSecond));
  }

  public Optional<Double> linkBytesPerSecond() {
    return documents.read(Paths.LAST_LINK, Double.class).optional();
  }

  public History history() {
    return history;
  }

  /** For the process of a program, and for the driver that started it. */
  public ProgramTry under(Mandate mandate) {
    return new ProgramTry(session, documents, store, mandate);
  }

  public Marks marks() {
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
    return documents.read(Paths.LAST_NIGHT, String.class).optional().flatMap(this::night);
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
    Watch watch = watches.on(Paths.JOBS);
    heads.follow(watch);
    return watch.subscribe(listener);
  }

  /** Deposes the pod's earlier attempts and withdraws their driver, in one step. */
  public Attempt takeOver(int pod) {
    adoptEarlierPrograms();
    documents.sweep(System.currentTimeMillis());
    int version =
        documents.transact(
            null,
            transaction -> {
              Document<Long> epoch = documents.read(Paths.of(Paths.EPOCHS, pod), Long.class);
              transaction.remove(documents.read(Paths.of(Paths.DRIVERS, pod), DriverAddress.class));
              return transaction.put(epoch, epoch.optional().orElse(0L) + 1);
            });
    return new Attempt(session, documents, store, new Fence(pod, version));
  }

  /**
   * An earlier release did not record whether a program's night may yet be retried. Those whose
   * nights are incomplete are noted so, before this release finishes or replaces any of their jobs.
   */
  private void adoptEarlierPrograms() {
    List<JobRecord> records = jobs();
    Set<String> incomplete =
        records.stream()
            .filter(record -> record.state() != JobRecord.State.COMPLETE)
            .map(record -> record.job().name())
            .collect(Collectors.toSet());
    for (JobRecord record : records) {
      Job job = record.job();
      if (job.isProgram() && !ApplicationSpec.isServer(job) && record.program().predatesOrigins()) {
        readNight(record.night())
            .optional()
            .filter(night -> night.jobs().stream().map(Job::name).anyMatch(incomplete::contains))
            .ifPresent(night -> adopt(job.name(), night));
      }
    }
  }

  private void adopt(String name, Night night) {
    documents.transact(
        null,
        transaction -> {
          JobStore.Entry entry = store.read(List.of(name)).get(0);
          JobRecord now = entry.record();
          if (now != null && now.night().equals(night.id()) && now.program().predatesOrigins()) {
            store.put(transaction, entry, now.withProgram(now.program().withOriginIn(night)));
          }
          return null;
        });
  }

  private Document<Night> readNight(String id) {
    return documents.read(Paths.of(Paths.NIGHTS, id), Night.class);
  }

  /** A night that reuses nothing starts a job anew, unless that could stop a program half way. */
  private static boolean joins(JobRecord earlier, Night night, boolean isUpset) {
    return earlier != null
        && !earlier.state().finished()
        && !isUpset
        && (earlier.job().isProgram() || !night.again());
  }

  /** A planned job is run again if this night's tables differ. A program cannot be. */
  private JobRecord joined(JobRecord record) {
    if (record.hasStartedAsProgram()) {
      Set<String> needs = Writers.withNeeds(record.job().name(), store);
      needs.remove(record.job().name());
      Map<String, NeededRun> runs = new HashMap<>(record.neededRuns());
      store.read(List.copyOf(needs)).stream()
          .map(JobStore.Entry::record)
          .forEach(needed -> runs.putIfAbsent(needed.job().name(), NeededRun.of(needed)));
      return record.withNeededRuns(runs);
    }
    boolean mustWait = !record.job().needs().isEmpty() && record.state() == JobRecord.State.QUEUED;
    return mustWait ? record.awaitingItsNeeds() : record.withLatestInputs();
  }

  private JobRecord submitted(JobRecord earlier, Job job, Night night, boolean isUpset) {
    JobRecord queued = JobRecord.queued(job, night.id());
    if (earlier == null) {
      return queued;
    }
    if (joins(earlier, night, isUpset)) {
      return joined(earlier.withNight(night.id()));
    }
    if (earlier.state().endedShort() && earlier.job().equals(job) && job.needs().isEmpty()) {
      // Its pod has kept its map outputs. One that needs others must wait for them again.
      Posting posting = earlier.posting();
      queued =
          queued.withPosting(
              new Posting(
                  posting.pod(), posting.atMillis(), posting.linkBytesPerSecond(), List.of()));
    } else if (earlier.state() != JobRecord.State.COMPLETE) {
      // Even with another text, its earlier stages may be the same.
      queued = queued.withPosting(earlier.posting().forRerun());
    }
    Decisions decisions = earlier.decisions();
    if (decisions != null && night.again() && !job.isProgram()) {
      // So that the request holds even if another night is the first to plan the job.
      decisions = new Decisions(decisions.partitions(), night.id(), decisions.tableSegments());
    }
    return queued.withDecisions(decisions).withOutput(earlier.output());
  }
}
