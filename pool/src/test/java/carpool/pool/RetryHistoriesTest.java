package carpool.pool;

import static carpool.pool.Samples.completed;
import static carpool.pool.Samples.files;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.pool.JobRecord.State;
import carpool.pool.jobs.RestartOptions;
import carpool.pool.jobs.WriteLog.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Plays random histories of submissions, completions, failures and lost clients. The jobs are the
 * program `p`, the program `q`, which needs it, and the query `o`. A command is <i>open</i> from
 * its submission until its client, or that of a command with the same parameters and at least its
 * jobs, has reported success. Every submission is checked against these rules:
 *
 * <ol>
 *   <li>Giving an open command again does not start a program that has written for it, unless that
 *       program is restartable.
 *   <li>Being restartable does not start `p` again for an open command, unless `q` starts too or
 *       has not completed since `p` did.
 *   <li>No command with both programs starts `p` alone while the rows of `q` stand.
 *   <li>If no command is open, every program starts.
 * </ol>
 */
class RetryHistoriesTest extends OneKeeper {
  private static final int HISTORIES = Integer.getInteger("histories", 12);
  private static final int STEPS = 14;

  /** Its jobs are the first one, two or three of `p`, `q` and `o`. */
  private record Command(int jobs, String date, int versionOfQ) {
    boolean covers(Command other) {
      return date.equals(other.date) && jobs >= other.jobs;
    }
  }

  private record Client(Command command, Night night) {}

  @Test
  void noRetryRepeatsOrWipesAWriteAndEveryNewRunStarts() {
    Attempt driver = pool.journal().takeOver(0);
    for (int seed = 0; seed < HISTORIES; seed++) {
      new Play(seed, driver).run();
    }
  }

  private final class Play {
    private final Random random;
    private final Attempt driver;
    private final String p;
    private final String q;
    private final String o;
    private final boolean restartable;
    private final boolean qTakesTheDate;
    private final List<String> story = new ArrayList<>();
    private final List<Client> waiting = new ArrayList<>();
    private final List<Client> unwatched = new ArrayList<>();
    private final List<Command> given = new ArrayList<>();

    /** For each open command, the runs that it has had, by their first nights. */
    private final Map<Command, Set<String>> open = new HashMap<>();

    /** The runs that have written, with the name and the arguments of each. */
    private final Map<String, String> written = new HashMap<>();

    private boolean rowsOfQStand;

    Play(int seed, Attempt driver) {
      this.driver = driver;
      random = new Random(seed * 7919L);
      p = "p" + seed;
      q = "q" + seed;
      o = "o" + seed;
      restartable = seed % 2 == 1;
      qTakesTheDate = seed % 4 >= 2;
      story.add("restartable=%s qTakesTheDate=%s".formatted(restartable, qTakesTheDate));
    }

    void run() {
      for (int step = 0; step < STEPS; step++) {
        if (given.isEmpty() || random.nextInt(5) < 2 || !advance()) {
          submit(choose());
        }
        endClients();
      }
    }

    private Command choose() {
      if (!given.isEmpty() && random.nextBoolean()) {
        return given.get(random.nextInt(given.size()));
      }
      String date = random.nextInt(3) == 0 ? "tuesday" : "monday";
      return new Command(1 + random.nextInt(3), date, random.nextInt(6) == 0 ? 1 : 0);
    }

    private void submit(Command command) {
      List<Job> jobs =
          List.of(
                  program(p, "", 0),
                  program(q, qTakesTheDate ? command.date() : "", command.versionOfQ())
                      .withNeeds(Map.of("p", p)),
                  Samples.job(o, 10))
              .subList(0, command.jobs());
      boolean detached = random.nextInt(5) == 0;
      String id = UUID.randomUUID().toString();
      var night = new Night(id, jobs, 0, true, false, 0, "", 0, Map.of(), detached);
      var options = new RestartOptions(restartable ? Set.of(p) : Set.of(), false, command.date());
      try {
        if (!pool.journal().submit(night, null, false, options)) {
          return;
        }
      } catch (UserError nothingWasSubmitted) {
        assertThat(open)
            .as("%s%n%s: %s", String.join("\n", story), command, nothingWasSubmitted)
            .isNotEmpty();
        return;
      }
      given.add(command);
      List<JobRecord> records = jobs.stream().map(job -> record(job.name())).toList();
      List<String> started =
          records.stream()
              .filter(it -> it.state() == State.QUEUED && it.firstNight().equals(id))
              .map(it -> it.job().name())
              .toList();
      story.add("%s detached=%s starts %s".formatted(command, detached, started));
      check(command, records, started);
      Set<String> runs = open.computeIfAbsent(command, it -> new HashSet<>());
      records.forEach(it -> runs.add(runOf(it)));
      if (!detached) {
        waiting.add(new Client(command, night));
      } else if (random.nextBoolean()) {
        pool.journal().noteSuccess(night);
        unwatched.add(new Client(command, night));
      }
    }

    private void check(Command command, List<JobRecord> records, List<String> started) {
      String told = String.join("\n", story);
      if (started.contains(p) && command.jobs() > 1 && rowsOfQStand) {
        assertThat(started).as("%s%nwipes q", told).contains(q);
      }
      for (JobRecord record : records.stream().filter(it -> it.job().isProgram()).toList()) {
        String name = record.job().name();
        boolean hasWritten =
            open.getOrDefault(command, Set.of()).stream()
                .map(written::get)
                .anyMatch(workOf(record)::equals);
        if (hasWritten && started.contains(name)) {
          assertThat(restartable && name.equals(p)).as("%s%nrepeats %s", told, name).isTrue();
          assertThat(rowsOfQStand && !started.contains(q)).as("%s%nwipes q", told).isFalse();
        }
        if (open.isEmpty()) {
          assertThat(started).as(told).contains(name);
        }
      }
      // A deliberate new run takes the place of the earlier one with those arguments.
      records.stream()
          .filter(it -> started.contains(it.job().name()))
          .forEach(it -> written.values().removeIf(workOf(it)::equals));
      rowsOfQStand &= !started.contains(p) && !started.contains(q);
    }

    /** Ends a job that can run. Returns false if there is none. */
    private boolean advance() {
      List<JobRecord> ready =
          Stream.of(p, q, o)
              .flatMap(name -> pool.journal().job(name).stream())
              .filter(it -> !it.state().finished())
              .filter(it -> !it.job().name().equals(q) || record(p).state().finished())
              .toList();
      if (ready.isEmpty()) {
        return false;
      }
      JobRecord job = ready.get(random.nextInt(ready.size()));
      String name = job.job().name();
      boolean runs = !name.equals(q) || record(p).state() == State.COMPLETE;
      boolean completes = runs && random.nextInt(name.equals(o) ? 2 : 5) > 0;
      boolean writes = job.job().isProgram() && (completes || runs && random.nextInt(3) == 0);
      pool.journal().post(Map.of(job, new Posting(0, story.size(), 0, List.of())));
      driver.update(
          job,
          now -> {
            var write = new Write("delete", "file:/out");
            JobRecord ran =
                writes ? now.withProgram(now.program().withWrites(log -> log.begin(write))) : now;
            return completes
                ? completed(ran, new Output("f", files("out", 1)))
                : ran.withState(State.FAILED);
          });
      if (writes) {
        written.put(runOf(job), workOf(job));
      }
      rowsOfQStand |= completes && name.equals(q);
      story.add(name + (completes ? " completes" : writes ? " writes and fails" : " fails"));
      return true;
    }

    private void endClients() {
      // A detached night whose client has exited with 0 is over once its jobs are complete.
      for (Client client : List.copyOf(unwatched)) {
        if (client.night().jobs().stream()
            .allMatch(it -> record(it.name()).state() == State.COMPLETE)) {
          unwatched.remove(client);
          open.forEach(
              (command, runs) -> {
                if (client.command().covers(command)) {
                  runs.clear();
                }
              });
        }
      }
      for (Client client : List.copyOf(waiting)) {
        List<JobRecord> records =
            client.night().jobs().stream().map(job -> record(job.name())).toList();
        boolean fails =
            records.stream()
                .anyMatch(
                    it -> it.state().endedShort() || !client.night().jobs().contains(it.job()));
        if (fails || random.nextInt(8) == 0) {
          waiting.remove(client);
        } else if (records.stream().allMatch(it -> it.state() == State.COMPLETE)) {
          waiting.remove(client);
          pool.journal().noteSuccess(client.night());
          open.keySet().removeIf(client.command()::covers);
          story.add(client.command() + " succeeds");
        }
      }
    }

    private JobRecord record(String name) {
      return pool.journal().job(name).orElseThrow();
    }
  }

  private static String runOf(JobRecord record) {
    return record.job().name() + " " + record.firstNight();
  }

  private static String workOf(JobRecord record) {
    Job job = record.job();
    return job.name() + (job.isProgram() ? ApplicationSpec.of(job).arguments() : "");
  }

  private static Job program(String name, String argument, int version) {
    return new ApplicationSpec(
            ApplicationSpec.Form.PYTHON, "p.py", List.of(argument), "python", "/")
        .toJob(name, Map.of("spark.version", "" + version));
  }
}
