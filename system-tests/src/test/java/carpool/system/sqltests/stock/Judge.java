package carpool.system.sqltests.stock;

import carpool.system.sqltests.JobFolder;
import carpool.system.sqltests.Verdict;
import carpool.system.sqltests.Verdict.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;

/**
 * {@code FOLDER}: runs each job's script on stock Spark, and compares that with what the pool gave.
 */
public final class Judge {
  /** The name of the list that it writes. */
  public static final String VERDICTS = "verdicts";

  private static final int ROWS_SHOWN = 12;

  private final SparkSession spark;
  private final JobFolder folder;
  private final Layouts layouts;

  private Judge(SparkSession spark, JobFolder folder) throws IOException {
    this.spark = spark;
    this.folder = folder;
    layouts = new Layouts(spark, folder);
  }

  public static void main(String[] args) throws Exception {
    var folder = new JobFolder(Path.of(args[0]));
    ExecutorService threads = Executors.newFixedThreadPool(StockSession.CORES);
    try (SparkSession spark = StockSession.start()) {
      var judge = new Judge(spark, folder);
      var tasks = folder.jobNames().stream().<Callable<Verdict>>map(job -> () -> judge.judge(job));
      var verdicts = new ArrayList<Verdict>();
      for (Future<Verdict> verdict : threads.invokeAll(tasks.toList())) {
        verdicts.add(verdict.get());
      }
      folder.writeVerdicts(VERDICTS, verdicts);
    } finally {
      threads.shutdownNow();
    }
  }

  private Verdict judge(String job) throws IOException {
    String script = Files.readString(folder.script(job));
    String error = Files.exists(folder.error(job)) ? Files.readString(folder.error(job)) : null;
    Dataset<?> query;
    Answer expected;
    try {
      query = layouts.asLoaded(script);
      expected = Answer.of(query);
    } catch (Exception | StackOverflowError | AssertionError failure) {
      return Errors.whenSparkFails(job, failure, error);
    }
    if (error != null) {
      return Errors.whenOnlyCarpoolFails(job, error);
    }
    try {
      return compare(job, script, expected, Ties.of(query, expected.rows().size()));
    } catch (Exception failure) {
      return new Verdict(job, Kind.FAILED, "the answers could not be compared", failure.toString());
    }
  }

  private Verdict compare(String job, String script, Answer expected, List<Integer> ties)
      throws IOException {
    Answer actual = readOutput(job);
    String detail = "Spark: " + shown(expected) + "\nCarpool: " + shown(actual);
    if (!actual.names().equals(distinct(expected.names()))
        || !actual.types().equals(expected.types())) {
      return new Verdict(job, Kind.DIFFERENT, "other columns", detail);
    }
    if (actual.hasRowsOf(expected, ties)) {
      return new Verdict(job, Kind.SAME, "the same columns and rows", "");
    }
    List<Answer> others = layouts.otherAnswers(script);
    if (others.stream().anyMatch(other -> matches(actual, other, expected, ties))) {
      return new Verdict(
          job, Kind.SAME, "the same as when Spark reads the rows in another order", detail);
    }
    return others.stream().allMatch(other -> other.hasRowsOf(expected, ties))
        ? new Verdict(job, Kind.DIFFERENT, "other rows", detail)
        : new Verdict(
            job, Kind.UNDETERMINED, "Spark's rows vary with their order or the clock", detail);
  }

  private static boolean matches(Answer actual, Answer other, Answer expected, List<Integer> ties) {
    return other.rows().size() == expected.rows().size() && actual.hasRowsOf(other, ties);
  }

  /** File by file, since Spark would read a folder's files in the order of their size. */
  private Answer readOutput(String job) throws IOException {
    SparkSession reader = spark.newSession();
    SparkSession.setActiveSession(reader);
    reader.conf().set("spark.sql.caseSensitive", true);
    reader.conf().set("spark.sql.timeType.enabled", true);
    reader.conf().set("spark.sql.preserveCharVarcharTypeInfo", true);
    reader.conf().set("spark.sql.readSideCharPadding", false);
    try (Stream<Path> files = Files.list(folder.output(job))) {
      List<String> parts =
          files.map(Path::toString).filter(name -> name.endsWith(".parquet")).sorted().toList();
      Dataset<?> first = reader.read().parquet(parts.get(0));
      Answer answer = Answer.of(first);
      var rows = new ArrayList<>(answer.rows());
      for (String part : parts.subList(1, parts.size())) {
        rows.addAll(Answer.of(reader.read().schema(first.schema()).parquet(part)).rows());
      }
      return new Answer(answer.names(), answer.types(), rows);
    }
  }

  /** A Parquet file cannot have a name twice, so Carpool calls the second x, x_2. */
  private static List<String> distinct(List<String> names) {
    var taken = new HashSet<String>();
    var distinct = new ArrayList<String>();
    for (String name : names) {
      String free = name;
      for (int number = 2; !taken.add(free.toLowerCase(Locale.ROOT)); number++) {
        free = name + "_" + number;
      }
      distinct.add(free);
    }
    return distinct;
  }

  private static String shown(Answer answer) {
    List<String> first = answer.rows().stream().limit(ROWS_SHOWN).toList();
    return "%s %s, %d rows: %s"
        .formatted(answer.names(), answer.types(), answer.rows().size(), first);
  }
}
