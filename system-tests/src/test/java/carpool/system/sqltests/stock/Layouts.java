package carpool.system.sqltests.stock;

import carpool.system.sqltests.JobFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;

/**
 * Runs a script on the folder's tables. SQL leaves some answers open, such as the rows of a LIMIT
 * with no ORDER BY. To tell those from wrong ones, it can also run the script with the same rows in
 * other orders and partitions.
 */
final class Layouts {
  private static final List<Integer> PARTITION_COUNTS = List.of(1, 2, 3, 5, 8);

  private final SparkSession spark;
  private final List<String> tables;

  Layouts(SparkSession spark, JobFolder folder) throws IOException {
    this.spark = spark;
    tables = folder.tableNames();
    for (String table : tables) {
      String path = folder.tables().resolve(table).toString();
      Dataset<?> files = spark.read().parquet(path);
      // An empty table has no files, so that, as in Spark's tests, no task runs on it.
      if (files.isEmpty()) {
        spark.sql("CREATE TABLE %s (%s) USING parquet".formatted(table, files.schema().toDDL()));
      } else {
        spark.sql("CREATE TABLE %s USING parquet LOCATION '%s'".formatted(table, path));
      }
    }
  }

  /** Carries out all but the script's last statement in a new session, and gives that query. */
  Dataset<?> asLoaded(String script) {
    return run(newSession(), script);
  }

  List<Answer> otherAnswers(String script) {
    var answers = new ArrayList<Answer>();
    for (int partitions : PARTITION_COUNTS) {
      SparkSession session = newSession();
      session.conf().set("spark.sql.adaptive.enabled", false);
      session.conf().set("spark.sql.shuffle.partitions", partitions);
      session.conf().set("spark.sql.leafNodeDefaultParallelism", partitions);
      session
          .conf()
          .set("spark.sql.autoBroadcastJoinThreshold", partitions % 2 == 0 ? "-1" : "10m");
      for (String table : tables) {
        if (script.matches("(?s).*\\b" + table + "\\b.*")) {
          String shuffled =
              "SELECT * FROM default.%s ORDER BY rand(%d)".formatted(table, partitions);
          // As files again, or a query that asks about its files would seem to have no one answer.
          String path = "shuffled/" + UUID.randomUUID();
          session.sql(shuffled).write().parquet(path);
          session.read().parquet(path).createOrReplaceTempView(table);
        }
      }
      answers.add(Answer.of(run(session, script)));
    }
    return answers;
  }

  private SparkSession newSession() {
    SparkSession session = spark.newSession();
    SparkSession.setActiveSession(session);
    return session;
  }

  private static Dataset<?> run(SparkSession session, String script) {
    Dataset<?> last = null;
    for (String statement : QueryFile.splitJob(script)) {
      last = session.sql(statement);
    }
    return last;
  }
}
