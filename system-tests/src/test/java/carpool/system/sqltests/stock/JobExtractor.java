package carpool.system.sqltests.stock;

import carpool.system.sqltests.JobFolder;
import carpool.system.sqltests.Verdict;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;

/** {@code FOLDER JAR FILE...}: turns these test files of the jar into jobs and their tables. */
public final class JobExtractor {
  /** The name of the list of statements that did not become jobs. */
  public static final String SKIPPED = "skipped";

  private JobExtractor() {}

  public static void main(String[] args) throws IOException {
    var folder = new JobFolder(Path.of(args[0]));
    var skipped = new ArrayList<Verdict>();
    Files.createDirectories(folder.jobs());
    Files.createDirectories(folder.tables());
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(args[1]));
        SparkSession spark = StockSession.start()) {
      SharedTables.create(spark, jar);
      for (String name : List.of(args).subList(2, args.length)) {
        var file = new QueryFile(jar.getPath("sql-tests/inputs"), name);
        SparkSession session = spark.newSession();
        SparkSession.setActiveSession(session);
        skipped.addAll(new Replay(session, file, folder).writeJobs(JobFolder.jobPrefix(name)));
        SparkSession.setActiveSession(spark);
        dropLeftovers(spark);
      }
    }
    folder.writeVerdicts(SKIPPED, skipped);
  }

  /** All sessions have one catalog, so a file's tables would still be there for the next. */
  private static void dropLeftovers(SparkSession spark) {
    spark.catalog().clearCache();
    spark.sharedState().globalTempViewManager().clear();
    for (Row database : spark.sql("SHOW DATABASES").collectAsList()) {
      if (!database.getString(0).equals("default")) {
        spark.sql("DROP DATABASE `" + database.getString(0) + "` CASCADE");
      }
    }
    var catalog = spark.sharedState().externalCatalog();
    for (Row table : spark.sql("SHOW TABLES").collectAsList()) {
      if (!SharedTables.NAMES.contains(table.getString(1))) {
        catalog.dropTable("default", table.getString(1), true, true);
      }
    }
  }
}
