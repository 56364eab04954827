package carpool.system.sqltests;

import carpool.system.harness.TestPool;
import carpool.system.sqltests.stock.JobExtractor;
import java.io.IOException;
import java.net.JarURLConnection;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Spark's own SQL query tests, from the tests jar of spark-sql, as jobs on a pool. */
public final class SparkQueryTests {
  private static final String INPUTS = "sql-tests/inputs";

  /** With these, the rules for large tables also take the few rows of Spark's tests. */
  private static final String[] LOWEST_THRESHOLDS = {
    "--conf=spark.carpool.hotKeys.minRows=0",
    "--conf=spark.carpool.replies.minRows=0",
    "--conf=spark.carpool.stripes.minRows=0"
  };

  private SparkQueryTests() {}

  /**
   * What tools/spark-sql-tests runs. Its arguments are a folder for the results, and either file
   * names or a shard such as 3/16. The property {@code thresholds.lowest} lowers every threshold.
   */
  public static void main(String[] args) throws Exception {
    List<String> files = List.of(args).subList(1, args.length);
    if (files.get(0).matches("\\d+/\\d+")) {
      String[] shard = files.get(0).split("/");
      files = shard(Integer.parseInt(shard[0]), Integer.parseInt(shard[1]));
    }
    var folder = new JobFolder(Files.createDirectories(Path.of(args[0]).toAbsolutePath()));
    var verdicts = new ArrayList<>(writeJobs(folder, files));
    try (var pool = new TestPool("spark-sql-tests")) {
      String[] options =
          Boolean.getBoolean("thresholds.lowest") ? lowerThresholds(pool) : new String[0];
      pool.up("--nodes", "1,3,0");
      verdicts.addAll(Comparison.of(pool, folder, options));
    }
    Files.writeString(folder.root().resolve("summary.txt"), summary(verdicts));
    verdicts.stream().filter(Verdict::showsABug).forEach(System.out::println);
    System.exit(verdicts.stream().anyMatch(Verdict::showsABug) ? 1 : 0);
  }

  /**
   * Lowers the thresholds of a pool that is not up yet, and returns the options that lower those of
   * its jobs.
   */
  private static String[] lowerThresholds(TestPool pool) {
    String sizes =
        "-Dcarpool.kept.min.bytes=0 -Dcarpool.sorted.min.bytes=0 -Dcarpool.share.bytes=1";
    pool.export("CARPOOL_DRIVER_OPTS", sizes + " -Dcarpool.codebook.unbudgeted=true");
    pool.export("CARPOOL_EXECUTOR_OPTS", sizes);
    return LOWEST_THRESHOLDS;
  }

  /** Puts the files' jobs and tables in the folder, and gives the statements that it skipped. */
  public static List<Verdict> writeJobs(JobFolder folder, List<String> files) throws Exception {
    var arguments = new ArrayList<>(List.of(jar().toString()));
    arguments.addAll(files);
    StockProcess.run(JobExtractor.class, folder, arguments);
    return folder.readVerdicts(JobExtractor.SKIPPED);
  }

  /** One line for each kind and reason: the count, a tab, and those. */
  private static String summary(List<Verdict> verdicts) {
    var counts = new TreeMap<String, Integer>();
    verdicts.forEach(v -> counts.merge(v.kind() + ": " + v.reason(), 1, Integer::sum));
    return counts.entrySet().stream()
        .map(count -> count.getValue() + "\t" + count.getKey() + "\n")
        .collect(Collectors.joining());
  }

  /**
   * The files are dealt to the shards, from 1 to {@code shards}, in the order of their results'
   * size.
   */
  private static List<String> shard(int shard, int shards) throws Exception {
    try (FileSystem jar = FileSystems.newFileSystem(jar());
        Stream<Path> entries = Files.walk(jar.getPath(INPUTS))) {
      List<String> all =
          entries
              .map(entry -> jar.getPath(INPUTS).relativize(entry).toString())
              .filter(name -> name.endsWith(".sql"))
              .sorted()
              .sorted(Comparator.comparing(name -> -resultBytes(jar, name)))
              .toList();
      return IntStream.range(0, all.size())
          .filter(index -> index % shards == shard - 1)
          .mapToObj(all::get)
          .toList();
    }
  }

  private static long resultBytes(FileSystem jar, String file) {
    try {
      return Files.size(jar.getPath("sql-tests/results", file + ".out"));
    } catch (IOException hasNoResults) {
      return 0;
    }
  }

  private static Path jar() throws Exception {
    var file =
        (JarURLConnection) ClassLoader.getSystemResource(INPUTS + "/limit.sql").openConnection();
    return Path.of(file.getJarFileURL().toURI());
  }
}
