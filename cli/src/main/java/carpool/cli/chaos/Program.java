package carpool.cli.chaos;

import java.io.IOException;
import java.util.List;
import java.util.Random;

/**
 * A PySpark program that audits {@link Ledger} rows in Python, and appends its findings to a table.
 * It starts afresh when its driver fails, and must still append once.
 */
final class Program implements Routine {
  private static final String JOB = "tally";
  private static final String TALLIES = "tallies";
  private static final int BUCKETS = 500;

  private static final String SCRIPT =
      """
      from pyspark.sql import SparkSession, functions as F

      def audited(seals):
          if len(seals) != %d or sum(seals) != 0:
              raise ValueError("%s")
          return max(seals)

      spark = SparkSession.builder.getOrCreate()
      parcels = spark.table("%s").groupBy("parcel").agg(F.collect_list("seal").alias("seals"))
      top = F.max(F.udf(audited, "long")("seals")).alias("top")
      tally = parcels.groupBy((F.col("parcel") %% %d).alias("bucket")).agg(top, F.count("*").alias("n"))
      tally.write.mode("append").saveAsTable("%s")
      # More work, so that some faults fall between the append and the job's end.
      print(spark.table("%3$s").select("parcel").distinct().count())
      """;

  private final Query query;
  private final String python;

  Program(String table, String python) {
    String text = SCRIPT.formatted(Ledger.ROWS_A_PARCEL, Query.ALARM, table, BUCKETS, TALLIES);
    this.query = new Query(JOB, text, BUCKETS);
    this.python = python;
  }

  @Override
  public boolean prepare(Client client) throws IOException, InterruptedException {
    boolean ran = run(client);
    if (ran) {
      client.reference(JOB, query);
    }
    return ran;
  }

  /**
   * A run that was not confirmed may yet append, so the table is judged only after one that was.
   */
  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    if (run(client)) {
      client.get(JOB, query);
      client.rowsOf(TALLIES);
    }
  }

  private boolean run(Client client) throws IOException, InterruptedException {
    String file = client.write(JOB + ".py", query.text());
    return client.append(TALLIES, BUCKETS, List.of("run", "--python", python, file));
  }
}
