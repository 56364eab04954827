package carpool.metadata;

import static carpool.metadata.journal.SimulatedNights.edited;
import static carpool.metadata.journal.SimulatedNights.needing;
import static carpool.metadata.journal.SimulatedNights.programIn;
import static carpool.metadata.journal.SimulatedNights.sqlTask;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.journal.AlreadyComplete;
import carpool.metadata.journal.SimulatedNights;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Plays random histories of submissions, writes, completions, failures and cancels. The jobs are a
 * query, the program `p`, which needs it, and the program `q`, which needs `p`. Submissions edit
 * jobs, leave some out, change parameters, detach, and come from several folders. Between nights, a
 * person may add rows to the programs' table, and a restartable `p` may lose its output. These
 * rules must hold, also after a new release, and after an accepted backup that lacks a write:
 *
 * <ol>
 *   <li>No program writes twice under one run id, unless it is restartable.
 *   <li>A new run id is never refused, and starts every job.
 *   <li>`p`, which overwrites, does not write again under an id under which `q` has completed, nor
 *       after a person has changed the table that its complete run wrote.
 *   <li>Without ids, no program writes twice between two nights that succeed, unless it is
 *       restartable. After a success every program starts.
 *   <li>Making a lost output again writes nothing, and leaves the run that a retry may keep.
 *   <li>Only a new run, or {@code --replace}, takes the place of another run's output.
 *   <li>A release that gives the query's rows in other bytes repeats no write.
 * </ol>
 */
class RetryHistoriesTest extends OneKeeper {
  private static final int HISTORIES = Integer.getInteger("histories", 12);
  private static final int FIRST_SEED = Integer.getInteger("seed", 0);
  private static final int STEPS = 40;

  private int remakes;

  @Test
  void noRetryRepeatsOrWipesAWriteAndEveryNewRunStarts() {
    var nights = new SimulatedNights(pool);
    int writes = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + HISTORIES; seed++) {
      writes += new Play(seed, nights, 8).run();
    }
    assertThat(writes).isGreaterThan(HISTORIES);
    assertThat(remakes).isPositive();
  }

  /** Few of those histories come to an edited retry of a complete, restartable program. */
  @Test
  void norDoesARestartableProgramThatIsOftenEdited() {
    var nights = new SimulatedNights(pool);
    for (int seed : List.of(1001, 1003, 1007, 1009, 1013, 1015)) {
      assertThat(new Play(seed, nights, 2).run()).isPositive();
    }
  }

  /**
   * Commands of spark-sql and spark-submit share run ids and take turns at a few names. A task
   * writes once, unless it is restartable and has not completed.
   */
  @Test
  void norDoNamedTasksThatShareARunId() throws InterruptedException {
    var nights = new SimulatedNights(pool);
    var random = new Random(FIRST_SEED);
    Set<String> submitted = new HashSet<>();
    Set<String> written = new HashSet<>();
    Set<String> finished = new HashSet<>();
    int keptLate = 0;
    for (int step = 0; step < 15 * HISTORIES; step++) {
      String runId = "run " + Math.max(0, step / 8 - random.nextInt(5));
      String name = List.of("check", "load", "merge", "program").get(random.nextInt(4));
      String task = runId + " " + name;
      boolean isRestartable = name.equals("merge");
      Job command = name.equals("program") ? programIn("/", "sql") : sqlTask(name);
      List<JobRecord> before = pool.journal().jobs();
      boolean isNew = submitted.add(task);
      Job job;
      try {
        job = nights.sparkSubmit(command, runId, isRestartable, step);
      } catch (AlreadyComplete | UserError end) {
        assertThat(pool.journal().jobs()).as(task).isEqualTo(before);
        assertThat(end instanceof UserError ? written : finished).as("%s", end).contains(task);
        keptLate += end instanceof AlreadyComplete ? 1 : 0;
        continue;
      }
      State state = nights.record(job).state();
      assertThat(state == State.QUEUED || !isNew).as(task).isTrue();
      if (state != State.QUEUED) {
        assertThat(state == State.COMPLETE ? finished : written).contains(task);
        continue;
      }
      int luck = random.nextInt(6);
      if (luck > 0 && !name.equals("check")) {
        assertThat(written.add(task) || isRestartable && !finished.contains(task))
            .as(task)
            .isTrue();
        nights.write(job);
      }
      if (luck > 1) {
        nights.complete(job);
        finished.add(task);
      } else {
        nights.fail(job);
      }
    }
    assertThat(keptLate).isPositive();
  }

  private final class Play {
    private final int submissionsPerEdit;
    private final int seed;
    private final Random random;
    private final Random person;
    private final Random disks;
    private final Random operator;
    private final SimulatedNights nights;
    private final boolean hasIds;
    private final boolean pIsRestartable;
    private final List<String> story = new ArrayList<>();

    /** Each holds a job's name and a run's number. */
    private final Set<List<Object>> written = new HashSet<>();

    private final Set<List<Object>> completed = new HashSet<>();
    private final Set<List<Object>> hadJob = new HashSet<>();

    /** The runs whose complete `p` has had its table changed by a person, or is not on record. */
    private final Set<Integer> corrected = new HashSet<>();

    /** The runs whose complete `p` was made by an earlier release. */
    private final Set<Integer> upgraded = new HashSet<>();

    private List<Job> jobs = List.of();
    private int runs;
    private int currentRun;

    Play(int seed, SimulatedNights nights, int submissionsPerEdit) {
      this.submissionsPerEdit = submissionsPerEdit;
      this.seed = seed;
      this.nights = nights;
      random = new Random(seed * 7919L);
      person = new Random(seed);
      disks = new Random(~seed);
      operator = new Random(seed * 104_729L);
      hasIds = seed % 3 > 0;
      pIsRestartable = seed % 2 == 1;
    }

    int run() {
      for (int step = 0; step < STEPS; step++) {
        if (random.nextInt(6) == 0 || !advance()) {
          submit();
        }
        if (person.nextInt(6) == 0) {
          correct();
        }
        if (disks.nextInt(3) == 0) {
          loseOutput();
        }
        if (hasIds && !jobs.isEmpty() && operator.nextInt(12) == 0) {
          upgradeOrRestore();
        }
      }
      return written.size();
    }

    /** While a night runs, its snapshot guards the table instead. */
    private void correct() {
      if (isBetweenNights() && nights.record(jobs.get(1)).hasCompleted()) {
        story.add("a person adds rows");
        var segment = Samples.segment("by hand %d %d".formatted(seed, story.size()), 1);
        pool.catalog().append("ledger", Samples.SCHEMA, segment);
        corrected.add(currentRun);
      }
    }

    private void upgradeOrRestore() {
      Job p = jobs.get(1);
      JobRecord record = nights.record(p);
      if (!record.identity().runIds().contains("run " + currentRun)) {
        return;
      }
      if (record.hasCompleted()) {
        story.add("a new release");
        nights.ageByARelease(p);
        upgraded.add(currentRun);
      } else {
        story.add("p writes, and a backup from before that is accepted");
        written.add(List.of(p.name(), currentRun));
        corrected.add(currentRun);
        nights.acceptCatalog();
      }
    }

    private void loseOutput() {
      if (pIsRestartable && isBetweenNights() && nights.record(jobs.get(1)).hasSucceeded()) {
        Job p = jobs.get(1);
        JobRecord before = nights.record(p);
        story.add(p.name() + " loses its output");
        check(!nights.remake(p));
        JobRecord after = nights.record(p);
        check(after.runState() == State.COMPLETE);
        check(after.output().fingerprint().equals(before.output().fingerprint()));
        remakes++;
      }
    }

    private boolean isBetweenNights() {
      return !jobs.isEmpty()
          && jobs.stream().allMatch(job -> nights.record(job).state().finished());
    }

    private void submit() {
      String folder = "/try" + random.nextInt(2);
      Job query = Samples.job("o" + seed, 10);
      Job p = needing(programIn(folder, "p" + seed), query);
      Job q = needing(programIn(folder, "q" + seed), p);
      boolean isNew =
          hasIds
              ? runs == 0 || random.nextInt(4) == 0
              : jobs.stream().allMatch(job -> nights.record(job).state() == State.COMPLETE);
      int run = isNew ? runs : hasIds && random.nextInt(3) == 0 ? random.nextInt(runs) : currentRun;
      int count = hasIds && random.nextInt(5) == 0 ? 2 : 3;
      List<Job> next =
          List.of(query, p, q).subList(0, count).stream()
              .map(job -> random.nextInt(submissionsPerEdit) == 0 ? edited(job) : job)
              .toList();
      story.add("seed %d: submit run %d with %d jobs".formatted(seed, run, count));
      var command =
          nights
              .run(hasIds ? "run " + run : null)
              .detached(random.nextInt(5) == 0)
              .parameters(random.nextInt(3) == 0 ? "tuesday" : "monday");
      boolean replaces = hasIds && !isNew && operator.nextBoolean();
      if (replaces) {
        story.add("with --replace");
        command.replace();
      }
      List<JobRecord> others =
          pool.journal().jobs().stream()
              .filter(it -> it.state() == State.COMPLETE && !it.output().files().isEmpty())
              .filter(it -> hasIds && !it.identity().runIds().contains("run " + run))
              .filter(it -> hadJob.contains(List.<Object>of(it.job().name(), run)))
              .toList();
      try {
        if ((pIsRestartable ? command.restartable(p.name()) : command)
            .submit(next.toArray(Job[]::new))
            .isEmpty()) {
          story.add("it waits");
          return;
        }
      } catch (UserError | AlreadyComplete refusal) {
        story.add(refusal.getMessage());
        check(!isNew);
        return;
      }
      check(replaces || pool.journal().jobs().containsAll(others));
      next.forEach(job -> hadJob.add(List.of(job.name(), run)));
      jobs = next;
      currentRun = run;
      if (isNew) {
        runs++;
        jobs.stream()
            .map(nights::record)
            .forEach(it -> check(it.state() == State.QUEUED && !it.hasCompleted()));
      }
    }

    /** Takes one step of the first unfinished job, if there is one. */
    private boolean advance() {
      boolean needsAreComplete = true;
      for (Job job : jobs) {
        JobRecord record = nights.record(job);
        if (record.state().finished()) {
          needsAreComplete &= record.state() == State.COMPLETE;
          continue;
        }
        if (!needsAreComplete || random.nextInt(16) == 0) {
          pool.journal().cancel(List.of(job.name()));
        } else if (record.hasCompleted()) {
          nights.resolve(job);
        } else if (random.nextInt(12) == 0) {
          nights.failThroughAFault(job);
        } else if (job.isProgram() && record.state() == State.QUEUED) {
          write(job);
        } else {
          nights.complete(job, random.nextInt(4) == 0 ? "other rows" : "rows");
          completed.add(List.of(job.name(), currentRun));
        }
        story.add(job.name() + " is " + nights.record(job).state());
        return true;
      }
      return false;
    }

    private void write(Job program) {
      story.add(program.name() + " writes");
      boolean isP = program.name().equals("p" + seed);
      check(written.add(List.of(program.name(), currentRun)) || isP && pIsRestartable);
      if (isP) {
        check(!completed.contains(List.<Object>of("q" + seed, currentRun)));
        check(!corrected.contains(currentRun) && !upgraded.contains(currentRun));
      }
      nights.write(program);
    }

    private void check(boolean rule) {
      assertThat(rule).as(String.join("\n", story)).isTrue();
    }
  }
}
