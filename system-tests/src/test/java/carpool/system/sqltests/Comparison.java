package carpool.system.sqltests;

import carpool.system.harness.Outcome;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import carpool.system.sqltests.stock.Judge;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Runs a folder's jobs on a pool, with every stage coded that can be, and has stock Spark judge
 * them.
 */
public final class Comparison {
  private static final int JOBS_PER_NIGHT = 200;
  private static final int COMMANDS_AT_ONCE =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  private Comparison() {}

  /**
   * The pool must be up, with at least three nodes.
   *
   * @param runOptions further options of {@code carpool run}
   */
  public static List<Verdict> of(TestPool pool, JobFolder folder, String... runOptions)
      throws Exception {
    Outcome load = pool.carpool("load", "--coding", 3, "--follow-links", "--all", folder.tables());
    System.err.print(load.status() == 0 ? "" : load.err()); // A refused table's jobs will fail.
    List<String> jobs = folder.jobNames();
    for (int first = 0; first < jobs.size(); first += JOBS_PER_NIGHT) {
      List<String> night = jobs.subList(first, Math.min(first + JOBS_PER_NIGHT, jobs.size()));
      runNight(pool, folder, night, runOptions);
    }
    StockProcess.run(Judge.class, folder, List.of());
    return folder.readVerdicts(Judge.VERDICTS);
  }

  /** Some jobs are meant to fail, so the report counts and the exit status does not. */
  private static void runNight(TestPool pool, JobFolder folder, List<String> jobs, String[] options)
      throws Exception {
    pool.carpool("run", "--coding", 2, options, jobs.stream().map(folder::script).toArray());
    Report night = pool.report();
    inParallel(
        jobs,
        job -> {
          if (night.job(job).text("state").equals("complete")) {
            pool.carpool("get", job, folder.output(job)).succeeds();
          } else {
            Path file = folder.error(job);
            Unchecked.call(() -> Files.createDirectories(file.getParent()));
            Unchecked.call(() -> Files.writeString(file, night.job(job).text("error")));
          }
        });
  }

  private static void inParallel(List<String> names, Consumer<String> command) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(COMMANDS_AT_ONCE);
    try {
      var tasks = names.stream().map(name -> Executors.callable(() -> command.accept(name)));
      for (Future<?> done : threads.invokeAll(tasks.toList())) {
        done.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
