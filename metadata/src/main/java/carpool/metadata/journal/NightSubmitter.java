package carpool.metadata.journal;

import carpool.metadata.catalog.Lease;
import carpool.metadata.catalog.Writers;
import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.NeededRun;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Preparation;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.WriteLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The transaction that submits a night. {@link RetryRules} decide what becomes of each job. */
final class NightSubmitter {
  private static final String ORPHANED =
      "another night replaced a job that it needs, or ran it again";

  private final Journal journal;
  private final Documents documents;
  private final JobStore store;
  private final NightConflicts conflicts;

  NightSubmitter(Journal journal, Documents documents, JobStore store, NightConflicts conflicts) {
    this.journal = journal;
    this.documents = documents;
    this.store = store;
    this.conflicts = conflicts;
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
   * @param lease under which its files were shipped, or null. It must still be held.
   * @param replace whether to go ahead even if another night is in the way, if another person owns
   *     one of the names, or if a retry replaces a later run's outputs
   * @return false if another night is in the way
   * @throws UserError if the submission is refused as a whole
   * @throws AlreadyComplete if it is a late retry that has nothing to run
   */
  boolean submit(Night night, Lease lease, boolean replace, RestartOptions restarts) {
    return documents.transactAndConfirm(
        null,
        transaction -> {
          // Read first: if another night comes while we look around, the transaction is repeated.
          Document<String> last = documents.read(ZnodePaths.LAST_NIGHT, String.class);
          Document<Night> document =
              documents.read(ZnodePaths.of(ZnodePaths.NIGHTS, night.id()), Night.class);
          if (document.value() != null) {
            return true;
          }
          if (!replace) {
            requireOwnNames(night, restarts);
            conflicts.requireNoProgramInDoubt(night);
            if (conflicts.inTheWayOf(night).isPresent()) {
              return false;
            }
          }
          if (lease != null) {
            lease.guard(transaction);
          }
          queue(transaction, night, restarts, replace);
          transaction.put(document, night);
          transaction.put(last, night.id());
          return true;
        });
  }

  /**
   * A scheduler may start each attempt in a new folder, or with another path to its interpreter.
   * This gives a retry's running and complete programs the folder and interpreter that they had, so
   * that they count as unchanged.
   */
  Night withOriginalFolders(Night night) {
    if (night.runId() == null) {
      return night;
    }
    return night.withJobs(
        night.jobs().stream().map(job -> withOriginalFolder(job, night.runId())).toList());
  }

  private Job withOriginalFolder(Job job, String runId) {
    return Optional.of(job)
        .filter(Job::isProgram)
        .flatMap(program -> journal.job(program.name()))
        .filter(earlier -> earlier.identity().runIds().contains(runId))
        .filter(earlier -> earlier.hasCompleted() || !earlier.state().finished())
        .filter(earlier -> ApplicationSpec.isSameProgram(earlier.job(), job))
        .map(earlier -> earlier.job().withFiles(job.files()))
        .orElse(job);
  }

  /** Anyone may join or retry an unchanged job. Only its owner may replace it unasked. */
  private void requireOwnNames(Night night, RestartOptions restarts) {
    List<JobRecord> records = journal.jobs();
    Predicate<JobRecord> isRetried = retriedBy(night, restarts, records);
    Set<String> upset = NightConflicts.upsetBy(night, records);
    Set<String> names = night.jobs().stream().map(Job::name).collect(Collectors.toSet());
    String others =
        records.stream()
            .filter(it -> names.contains(it.job().name()) && !ApplicationSpec.isServer(it.job()))
            .filter(it -> it.hasCompleted() || !it.state().finished())
            .filter(it -> it.identity().submitter() != null && !Preparation.isOfIndexes(it.job()))
            .filter(it -> !it.identity().submitter().equals(night.submitter()))
            .filter(it -> !joins(it, night, upset))
            .filter(it -> !isRetried.test(it) || !night.jobs().contains(it.job()) || night.again())
            .map(it -> "%s (submitted by %s)".formatted(it.job().name(), it.identity().submitter()))
            .collect(Collectors.joining(", "));
    if (!others.isEmpty()) {
      throw new UserError(
          "nothing was submitted, because this would replace another person's output: %s. Give your job another name, as with --name, or give --replace."
              .formatted(others));
    }
  }

  private void queue(
      Transaction transaction, Night night, RestartOptions restarts, boolean replace) {
    List<JobRecord> before = journal.jobs();
    Set<String> upset = NightConflicts.upsetBy(night, before);
    List<String> names = night.jobs().stream().map(Job::name).toList();
    List<JobStore.Entry> entries = store.read(names);
    journal
        .history()
        .add(
            transaction,
            night,
            entries.stream().map(JobStore.Entry::record).filter(Objects::nonNull).toList(),
            before.stream().map(JobRecord::night).collect(Collectors.toSet()));

    Map<String, Document<EarlierRun.Log>> logs =
        documents.read(names.stream().map(NightSubmitter::logPath).toList(), EarlierRun.Log.class);
    Predicate<JobRecord> isRetried = retriedBy(night, restarts, before);
    List<SubmittedJob> jobs = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      Job job = night.jobs().get(i);
      JobRecord earlier = entries.get(i).record();
      if (earlier == null) {
        jobs.add(
            new SubmittedJob(
                null,
                JobRecord.queued(job, night.id()),
                false,
                false,
                List.of(),
                List.of(),
                List.of()));
        continue;
      }
      earlier = withNeededOutputsOfItsNight(earlier);
      boolean joins = joins(earlier, night, upset);
      JobRecord next =
          joins ? joined(earlier.withNight(night.id())) : queuedAfter(earlier, job, night);
      List<EarlierRun> runs = runsUpTo(earlier, logs.get(logPath(job.name())));
      boolean isRetry = isRetried.test(earlier);
      boolean isCompleteProgram = earlier.job().isProgram() && earlier.hasCompleted();
      List<String> replaced =
          isRetry && isCompleteProgram
              ? SavedTables.replacedByOthers(
                  documents, earlier, laterInRun(earlier, before, isRetried))
              : List.of();
      List<String> later =
          isCompleteProgram || isRetry && earlier.job().isProgram()
              ? laterWrites(earlier, runs, before, names, restarts)
              : List.of();
      if (isRetry && earlier.program().restoredFrom() != null) {
        replaced = LateRetry.mayHaveLost(documents, earlier, night.jobs());
        later = List.of(LateRetry.LATER_RUN);
      }
      WriteLog writes = earlier.program().writes();
      if (isRetry && isCompleteProgram && later.isEmpty() && !writes.truncated()) {
        runs.add(runs.remove(runs.size() - 1).withTables(SavedTables.stateOf(documents, writes)));
      }
      jobs.add(new SubmittedJob(earlier, next, joins, isRetry, runs, replaced, later));
    }

    var forgotten = new ForgottenRuns(journal.history(), documents);
    Set<String> ranLongAgo = night.runId() == null ? Set.of() : forgotten.programsOf(night.runId());
    var all = new Submitted(night, restarts, jobs, ranLongAgo);
    RetryRules.Outcome outcome = new LateRetry(documents, all).decide();
    Map<String, JobRecord> records = new HashMap<>(outcome.records());
    List<AttemptTimes> attempts =
        night.runId() == null || jobs.stream().allMatch(SubmittedJob::joins)
            ? List.of()
            : journal.history().attemptsAt(night.runId(), names);
    LaterOutputs.protect(all, records, attempts, replace);
    restoreClocks(night, jobs, records, attempts);
    ConnectedClocks.choose(night, restarts.clock(), jobs, records);
    for (int i = 0; i < names.size(); i++) {
      store.put(transaction, entries.get(i), records.get(names.get(i)));
    }
    Map<String, List<EarlierRun>> dropped = new HashMap<>();
    outcome
        .runs()
        .forEach(
            (name, runs) ->
                dropped.put(name, remember(transaction, logs.get(logPath(name)), runs)));
    forgotten.add(transaction, dropped);

    names.forEach(upset::remove);
    upset.addAll(NightConflicts.strandedBy(night, before));
    for (JobStore.Entry orphan : store.read(List.copyOf(upset))) {
      if (!orphan.record().runState().finished()) {
        store.put(
            transaction,
            orphan,
            journal.ended(orphan.record(), JobRecord.State.CANCELLED, ORPHANED));
      }
    }
  }

  /**
   * A retry has the time and the seeds of its first attempt. If another run has had a job's name
   * since, only the history still knows them. A job that the retry adds to the run gets its time
   * too.
   */
  private static void restoreClocks(
      Night night,
      List<SubmittedJob> jobs,
      Map<String, JobRecord> records,
      List<AttemptTimes> attempts) {
    List<String> names =
        jobs.stream()
            .filter(job -> !job.joins())
            .map(SubmittedJob::name)
            .filter(name -> records.get(name).state() == JobRecord.State.QUEUED)
            .filter(name -> records.get(name).clockFor(night).isEmpty())
            .toList();
    for (String name : names) {
      List<AttemptTimes> own = attempts.stream().filter(it -> it.jobs().contains(name)).toList();
      if (own.isEmpty()) {
        own = attempts;
      }
      if (!own.isEmpty()) {
        records.put(name, withClockOf(own, records.get(name), night.runId()));
      }
    }
  }

  private static JobRecord withClockOf(List<AttemptTimes> attempts, JobRecord retry, String runId) {
    List<String> nights = attempts.stream().map(AttemptTimes::night).toList();
    Optional<Decisions.Clock> clock =
        attempts.stream()
            .map(attempt -> attempt.clocks().get(retry.job().name()))
            .filter(it -> it != null && nights.contains(it.night()))
            .findFirst();
    String first = clock.map(Decisions.Clock::night).orElse(nights.get(nights.size() - 1));
    JobRecord restored = retry.withIdentity(retry.identity().begunBy(runId, first));
    return clock.isEmpty() || retry.decisions() == null
        ? restored
        : restored.withDecisions(retry.decisions().withClock(clock.get()));
  }

  /**
   * Tells the records of the run that this night continues. Without a run id, that is only a
   * running night with the same jobs and parameters.
   */
  private Predicate<JobRecord> retriedBy(
      Night night, RestartOptions restarts, List<JobRecord> records) {
    if (night.runId() != null) {
      return record -> record.identity().runIds().contains(night.runId());
    }
    Stream<String> running =
        records.stream().filter(it -> !it.state().finished()).map(JobRecord::night);
    List<String> joined =
        conflicts.nights(running).filter(night::hasJobsOf).map(Night::id).toList();
    return record ->
        record.identity().mayHaveParameters(restarts.parameters())
            && joined.stream().anyMatch(record.identity().nights()::contains);
  }

  /** The retried run's other jobs, except those that this one needs and that so ran before it. */
  private List<JobRecord> laterInRun(
      JobRecord job, List<JobRecord> all, Predicate<JobRecord> isRetried) {
    Set<String> notLater = Writers.withNeeds(job.job().name(), store);
    return all.stream()
        .filter(isRetried)
        .filter(it -> !notLater.contains(it.job().name()))
        .toList();
  }

  /**
   * See {@link SubmittedJob#laterWrites}. The writes of the submitted jobs that need the program
   * are left out, because {@link RetryRules} run those again after it, or refuse.
   */
  private List<String> laterWrites(
      JobRecord program,
      List<EarlierRun> runs,
      List<JobRecord> all,
      List<String> submitted,
      RestartOptions restarts) {
    String name = program.job().name();
    Map<Boolean, List<JobRecord>> dependents =
        all.stream()
            .filter(it -> !it.program().writes().isEmpty() && !it.job().name().equals(name))
            .filter(
                it -> !Collections.disjoint(it.identity().nights(), program.identity().nights()))
            .filter(it -> Writers.withNeeds(it.job().name(), store).contains(name))
            .collect(Collectors.partitioningBy(it -> submitted.contains(it.job().name())));
    List<String> changed =
        program.hasCompleted()
            ? SavedTables.changedByOthers(
                documents, program, dependents.get(true), restarts::givesUpWritesOf)
            : areAsARetryFoundThem(program, runs) ? List.of() : List.of("its tables");
    return Stream.concat(
            changed.stream().map(table -> "later changes to " + table),
            dependents.get(false).stream().map(it -> "the writes of " + it.job().name()))
        .toList();
  }

  /** For the tables of a complete run whose retry has ended without completing. */
  private boolean areAsARetryFoundThem(JobRecord retry, List<EarlierRun> runs) {
    return runs.stream()
        .filter(run -> retry.identity().runIds().stream().anyMatch(run::hasRunId))
        .reduce((older, newer) -> newer)
        .filter(run -> SavedTables.stateOf(documents, run.writes()).equals(run.tables()))
        .isPresent();
  }

  /**
   * Releases up to 0.3.0 did not record which outputs a program had. They are still known if the
   * jobs that it needs are complete in its own night.
   */
  private JobRecord withNeededOutputsOfItsNight(JobRecord record) {
    RunIdentity identity = record.identity();
    boolean isUnknown = identity.ranInAnEarlierRelease() && identity.neededOutputs().isEmpty();
    if (!isUnknown || !record.job().isProgram()) {
      return record;
    }
    Function<String, JobRecord> jobs = name -> store.read(name).record();
    boolean isAsItsNightLeftIt =
        Writers.withNeeds(record.job().name(), store).stream()
            .map(jobs)
            .allMatch(
                it ->
                    it != null
                        && it.state() == JobRecord.State.COMPLETE
                        && it.night().equals(record.night()));
    return isAsItsNightLeftIt
        ? record.withIdentity(identity.withNeededOutputs(NeededRun.versionsFor(record.job(), jobs)))
        : record;
  }

  /** See {@link SubmittedJob#runs}. */
  private List<EarlierRun> runsUpTo(JobRecord latest, Document<EarlierRun.Log> log) {
    List<EarlierRun> runs = new ArrayList<>(runsIn(log));
    runs.addAll(latest.program().otherRuns());
    if (latest.job().isProgram() && latest.hasCompleted()) {
      Optional<Night> open = journal.history().lastIncompleteAmong(latest.identity().nights());
      runs.add(EarlierRun.of(latest, open.map(Night::effectiveRunId).orElse(null)));
    } else if (latest.job().isProgram() && !latest.program().writes().isEmpty()) {
      runs.add(EarlierRun.of(latest, null));
    }
    return runs;
  }

  /** Returns the runs for which the log has no room. */
  private static List<EarlierRun> remember(
      Transaction transaction, Document<EarlierRun.Log> log, List<EarlierRun> runs) {
    var next = new EarlierRun.Log(runs);
    if (!next.runs().equals(runsIn(log))) {
      transaction.put(log, next);
    }
    Set<EarlierRun> kept = Set.copyOf(next.runs());
    return runs.stream().filter(run -> !kept.contains(run)).toList();
  }

  private static List<EarlierRun> runsIn(Document<EarlierRun.Log> log) {
    return log.optional().map(EarlierRun.Log::runs).orElse(List.of());
  }

  private static String logPath(String job) {
    return ZnodePaths.of(ZnodePaths.EARLIER_RUNS, job);
  }

  /** A night that reuses nothing starts a job anew, unless that could stop a program half way. */
  private static boolean joins(JobRecord earlier, Night night, Set<String> upset) {
    return !earlier.state().finished()
        && !earlier.hasCompleted()
        && !upset.contains(earlier.job().name())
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

  private static JobRecord queuedAfter(JobRecord earlier, Job job, Night night) {
    JobRecord queued = JobRecord.queued(job, night.id());
    if (earlier.state().endedShort() && earlier.job().equals(job) && job.needs().isEmpty()) {
      // Its pod has kept its map outputs. One that needs others must wait for them again.
      JobAssignment posting = earlier.posting();
      queued =
          queued.withPosting(
              new JobAssignment(
                  posting.pod(), posting.atMillis(), posting.linkBytesPerSecond(), List.of()));
    } else if (earlier.state() != JobRecord.State.COMPLETE) {
      // Even with another text, its earlier stages may be the same.
      queued = queued.withPosting(earlier.posting().forRerun());
    }
    Decisions decisions = earlier.decisions();
    if (decisions != null && night.again() && !job.isProgram()) {
      // So that the request holds even if another night is the first to plan the job.
      decisions = decisions.afresh(night.id());
    }
    return queued
        .withDecisions(decisions)
        .withOutput(earlier.output())
        .withSharedStages(earlier.sharedStages());
  }
}
