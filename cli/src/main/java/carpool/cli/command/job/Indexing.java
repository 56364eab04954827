package carpool.cli.command.job;

import carpool.cli.command.Child;
import carpool.cli.host.LocalPool;
import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.cli.night.Programs;
import carpool.cli.text.Units;
import carpool.metadata.Pool;
import carpool.metadata.common.Names;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.index.IndexKey;
import carpool.metadata.index.TableIndex;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Preparation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.ExitCode;

/** Declares the indexes that users ask for, and has the pool build them. */
public final class Indexing {
  private Indexing() {}

  /** Returns the exit status. Only a Spark process can tell which keys will do. */
  public static int declare(LocalPool local, List<IndexKey> keys)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of(local.dir().toString()));
    keys.forEach(key -> arguments.add(key.toString()));
    return Child.runSpark("carpool.spark.load.IndexMain", arguments);
  }

  /** The same for a night file's, most of which are there from its earlier nights. */
  static int declareMissing(LocalPool local, Pool pool, List<IndexKey> keys)
      throws IOException, InterruptedException {
    List<IndexKey> missing = new ArrayList<>();
    for (IndexKey key : keys) {
      if (pool.catalog().table(key.table()).isEmpty()) {
        System.err.printf("warning: the pool has no table for the index %s.%n", key);
      } else if (pool.indexes().of(key.table()).stream()
          .noneMatch(index -> index.declared() && key.names(index))) {
        missing.add(key);
      }
    }
    return missing.isEmpty() ? ExitCode.OK : declare(local, missing);
  }

  /** The jobs of {@code load --for}. */
  public static NightOrder readJobs(LocalPool local, List<Path> paths) throws IOException {
    NightOrder night =
        new NightChoice().read(paths, Programs.PLAIN, new SettingsOption().metastore(local));
    return PrepareCommand.preparationOf(night, Preparation::forALoad);
  }

  /**
   * Builds the declared indexes of the tables that have a chosen one, and waits for that.
   *
   * @throws UserError if one could not be built
   */
  public static void build(LocalPool local, Pool pool, Predicate<TableIndex> isChosen)
      throws IOException, InterruptedException {
    List<JobOrder> jobs =
        pool.indexes().list().stream()
            .filter(index -> index.declared() && isChosen.test(index))
            .map(TableIndex::table)
            .distinct()
            .map(table -> new JobOrder(Preparation.ofIndexes(table), List.of()))
            .toList();
    if (!jobs.isEmpty()) {
      Submitting.plain().run(local, NightOrder.of(jobs));
    }
  }

  /**
   * Prepares the jobs of {@link #readJobs}, but for those that read tables which are yet to come.
   */
  public static int prepare(LocalPool local, Pool pool, NightOrder jobs)
      throws IOException, InterruptedException {
    try {
      return Submitting.plain().run(local, jobs);
    } catch (UserError failure) {
      if (failure instanceof UnavailableException
          || !jobs.jobs().stream().allMatch(order -> isDoneOrTooEarly(pool, order))) {
        throw failure;
      }
      System.err.println(
          "Some jobs read tables that the pool lacks. Give --for again when you load the last.");
      return ExitCode.OK;
    }
  }

  private static boolean isDoneOrTooEarly(Pool pool, JobOrder order) {
    return pool.journal()
        .job(order.job().name())
        .filter(
            record ->
                record.state() == JobRecord.State.COMPLETE
                    || String.valueOf(record.error()).startsWith(Names.NO_SUCH_TABLE))
        .isPresent();
  }

  /** Prints a line for each. */
  public static void show(Pool pool, Predicate<TableIndex> isChosen) {
    pool.indexes().list().stream()
        .filter(index -> index.bytes() > 0 && isChosen.test(index))
        .forEach(
            index ->
                System.out.printf(
                    "index %s: %s%n", IndexKey.of(index), Units.bytes(index.bytes())));
  }
}
