package carpool.cli.command.job;

import carpool.cli.command.Coding;
import carpool.cli.command.Exit;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Keytab;
import carpool.cli.job.NightWatch;
import carpool.cli.job.Printed;
import carpool.cli.job.Shipping;
import carpool.cli.job.Turn;
import carpool.cli.night.NightOrder;
import carpool.cli.report.PastNights;
import carpool.cli.report.UnfinishedLoad;
import carpool.cli.text.Progress;
import carpool.cli.text.Units;
import carpool.metadata.Pool;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UserError;
import carpool.metadata.common.Variable;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Preparation;
import carpool.metadata.journal.AlreadyComplete;
import carpool.metadata.metrics.StageReport;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the work that all commands which submit a night have in common. */
final class Submitting {
  /** Twice what Airflow allows, so that a task's name fits beside its run id. */
  private static final int MAX_RUN_ID_CHARS = 500;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description =
          "Names this run. The same id is a retry, which keeps the complete jobs. Another id is new"
              + " work. A scheduler should always give one.")
  private String runId;

  private final ZonedDateTime began = ZonedDateTime.now();

  @Option(
      names = "--coding",
      paramLabel = "auto|1..4",
      defaultValue = "auto",
      description =
          "How many nodes map each chunk, in every stage that can be coded. Default: auto.")
  private Coding coding;

  /**
   * Gives each job a shuffle of its own, so that jobs can be measured alone or spread one to a pod.
   * It is off because sharing about halves the night's shuffle: 192 MB against 362 at 5M rows
   * (journal/earlier-benchmarks.md, "Load against r"). Turn it on for such measurements. No gain in
   * time was measured. See journal/sharing.md.
   */
  @Option(names = "--no-share", description = "Keep jobs from sharing work.")
  private boolean noShare;

  /**
   * Runs jobs afresh although an earlier run's output or maps would serve. It is off because that
   * repeats finished work, and programs' writes with it. Turn it on to time a night, or if
   * something has changed that Carpool cannot see. There is no gain to measure. See
   * journal/nights.md and journal/restarting-programs.md.
   */
  @Option(names = "--again", description = "Reuse nothing from earlier runs.")
  private boolean again;

  @Option(names = "--detach", description = "Return once it is submitted, and print its id.")
  private boolean detach;

  /**
   * Saves the wait for an earlier night that has jobs of the same names. It is off because that
   * night's jobs, and those that need them, are then cancelled. Turn it on if the earlier night's
   * results are no longer wanted. The gain was not measured. See journal/nights.md.
   */
  @Option(
      names = "--replace",
      description =
          "Replace other jobs of the same names, even if their night is still running, another person submitted them, or this retries an earlier run.")
  private boolean replace;

  @Mixin private QueueOptions queueing = new QueueOptions();

  private boolean isAttended;
  private boolean isNewWorkByDefault;

  /**
   * As Spark submits: without a run id, even the same command is new work.
   *
   * @param runId null for none
   * @param isAttended see {@link Night#attended}
   */
  static Submitting likeSpark(String runId, boolean isAttended) {
    var submitting = plain();
    submitting.runId = runId;
    submitting.detach = !isAttended;
    submitting.isAttended = isAttended;
    submitting.isNewWorkByDefault = true;
    submitting.requireValidRunId();
    return submitting;
  }

  /** As if no option had been given. */
  static Submitting plain() {
    var submitting = new Submitting();
    submitting.coding = Coding.parse("auto");
    return submitting;
  }

  /** An order that depends on what the pool knows. */
  interface PendingOrder {
    NightOrder in(Pool pool) throws IOException;
  }

  /** Null if none was given. */
  String runId() {
    return runId;
  }

  /** When the command was given. */
  ZonedDateTime began() {
    return began;
  }

  /** Returns the exit status. */
  int run(LocalPool local, NightOrder order) throws IOException, InterruptedException {
    return run(local, pool -> order, Optional.empty());
  }

  int run(LocalPool local, PendingOrder order, Optional<Keytab> keytab)
      throws IOException, InterruptedException {
    requireValidRunId();
    requireEnoughNodes(local);
    if (detach && keytab.isPresent()) {
      System.err.println(Logins.NOT_RENEWED);
    }
    try (Pool pool = PoolCommand.connect(local);
        var logins = new Logins(local.dir(), pool, keytab);
        var progress = new Progress()) {
      // After Ctrl-C, the edited job need not wait until ZooKeeper has given this client up.
      Runtime.getRuntime().addShutdownHook(new Thread(pool::close));
      UnfinishedLoad.allOf(pool).forEach(load -> System.err.println("warning: " + load.toText()));
      NightOrder ordered = logins.logIn(order.in(pool));
      queued(pool, ordered);
      int declared = Indexing.declareMissing(local, pool, ordered.indexes());
      if (declared != ExitCode.OK) {
        return declared;
      }
      Night night;
      try {
        night = submit(pool, ordered, progress);
      } catch (AlreadyComplete done) {
        progress.print(done.getMessage());
        return ExitCode.OK;
      }
      if (detach) {
        System.out.println(night.id());
        requireNoneRefused(pool, night);
        return ExitCode.OK;
      }
      pool.journal().clock().follow(night);
      new NightWatch(local, pool, night, progress).await();
      showNotes(pool, night);
      if (night.jobs().size() == 1) {
        Printed.show(pool, night.jobs().get(0));
      }
      return night.deadlineMillis() == 0 ? ExitCode.OK : byDeadline(pool, night);
    }
  }

  /** An unset shell variable would otherwise make every night a retry of the first. */
  private void requireValidRunId() {
    if (runId != null
        && (runId.isBlank()
            || runId.length() > MAX_RUN_ID_CHARS
            || runId.chars().anyMatch(Character::isISOControl))) {
      throw new UserError(
          "--run-id needs 1 to %d characters on one line, such as billing-2027-01-04."
              .formatted(MAX_RUN_ID_CHARS));
    }
  }

  static String submitter() {
    return Variable.CARPOOL_USER.value().orElse(System.getProperty("user.name"));
  }

  Coding coding() {
    return coding;
  }

  void requireEnoughNodes(LocalPool local) throws IOException {
    int nodes = local.spec().nodes().size();
    if (coding.r() >= nodes) {
      throw new UserError(
          "--coding %d needs at least %d nodes, and this pool has %d. Use a lower --coding."
              .formatted(coding.r(), coding.r() + 1, nodes));
    }
  }

  /**
   * A program's notes say what did not go as its code asked, such as a setting that it made. Of any
   * other job only the warnings are shown.
   */
  private static void showNotes(Pool pool, Night night) {
    for (Job job : night.jobs()) {
      boolean showsAll = job.isProgram() || Preparation.isOne(job) && !Preparation.isForALoad(job);
      pool.journal().job(job.name()).stream()
          .flatMap(record -> record.notes().stream())
          .filter(note -> showsAll || note.startsWith(StageReport.WARNING))
          .forEach(note -> System.err.println(job.name() + ": " + note));
    }
  }

  /** Nobody watches a detached night, so this is the only chance to tell its user. */
  static void requireNoneRefused(Pool pool, Night night) {
    String refusals =
        night.jobs().stream()
            .filter(Job::isProgram)
            .flatMap(job -> pool.journal().job(job.name()).stream())
            .filter(record -> record.night().equals(night.id()) && record.program().refused())
            .map(record -> record.job().name() + " failed: " + record.error())
            .collect(Collectors.joining("\n"));
    if (!refusals.isEmpty()) {
      throw new UserError(refusals);
    }
  }

  /**
   * The journal and this client must both find the night late. The client may have been paused, and
   * the journal's times are wrong if a driver took over just after ZooKeeper's clock had jumped.
   */
  private static int byDeadline(Pool pool, Night night) {
    var recorded = new PastNights.Entry(night, pool.journal().history().jobsOf(night));
    double seenLate = (pool.journal().clock().nowMillis(night) - night.deadlineMillis()) / 1000.0;
    double late = Math.min(recorded.secondsLate(), seenLate);
    if (late > 0) {
      System.err.println(
          "carpool: all jobs are complete, " + Units.seconds(late) + " after the deadline.");
    }
    return late > 0 ? Exit.LATE : ExitCode.OK;
  }

  /** The night's jobs that are under way already, in a night whose options are not these. */
  private static List<String> unfinishedWithOtherOptions(Pool pool, Night night) {
    return pool.journal().jobs().stream()
        .filter(record -> !record.state().finished() && night.jobs().contains(record.job()))
        .filter(record -> !record.hasCompleted() && record.mayServe(night))
        .filter(record -> record.job().isProgram() || !night.again())
        .filter(
            record ->
                pool.journal()
                    .night(record.night())
                    .filter(
                        earlier ->
                            earlier.coding() != night.coding()
                                || earlier.share() != night.share()
                                || night.again() && !earlier.again())
                    .isPresent())
        .map(record -> record.job().name())
        .toList();
  }

  /**
   * With the command line's queue and priority.
   *
   * @throws UserError if either is wrong
   */
  NightOrder queued(Pool pool, NightOrder given) {
    NightOrder order = queueing.applyTo(given);
    if (order.queue() != null) {
      pool.queues().read().requireOpen(order.queue());
    }
    return order;
  }

  /** Submits it in its turn. From then on it is claimed, until the pool is closed. */
  Night submit(Pool pool, NightOrder given, Progress progress)
      throws IOException, InterruptedException {
    NightOrder order = queued(pool, given);
    while (true) {
      Night night;
      String id = UUID.randomUUID().toString();
      try (var shipping = new Shipping(pool)) {
        night =
            new Night(
                id,
                shipping.ship(order),
                coding.r(),
                !noShare,
                again,
                System.currentTimeMillis(),
                order.name(),
                order.deadlineMillis(),
                order.priorities(),
                detach,
                runId == null && isNewWorkByDefault ? id : runId,
                submitter(),
                isAttended,
                order.queue());
        night = pool.journal().withOriginalFolders(night);
        if (runId == null && !began.toLocalDate().equals(LocalDate.now())) {
          // It has waited past midnight, so the time of its submission would mislead its retry.
          List<String> jobs = night.jobs().stream().map(Job::name).toList();
          pool.journal().runDates().settle(night.id(), jobs, began);
        }
        Subscription claim = pool.journal().claim(night.id());
        List<String> joined = unfinishedWithOtherOptions(pool, night);
        if (shipping.submit(night, replace, order.restarts())) {
          if (!joined.isEmpty()) {
            System.err.printf(
                "Joining %s, under way since an earlier run. That run's --coding, --no-share and --again stay in force; to change them, use `carpool cancel` first.%n",
                String.join(", ", joined));
          }
          return night;
        }
        claim.close();
      }
      // Its files are shipped again afterwards: a lease that lasted for hours would hold up drains.
      new Turn(pool.journal(), progress).await(night);
    }
  }
}
