package carpool.system.sqltests.stock;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.classic.SparkSession;

/** The tables that Spark's test files take for granted. */
final class SharedTables {
  static final Set<String> NAMES =
      Set.of("testdata", "arraydata", "mapdata", "aggtest", "onek", "tenk1");

  private static final String BENCHMARK_COLUMNS =
      "unique1 INT, unique2 INT, two INT, four INT, ten INT, twenty INT, hundred INT, thousand INT,"
          + " twothousand INT, fivethous INT, tenthous INT, odd INT, even INT, stringu1 STRING,"
          + " stringu2 STRING, string4 STRING";

  private SharedTables() {}

  static void create(SparkSession spark, FileSystem jar) throws IOException {
    for (String table :
        List.of(
            "testdata AS SELECT int(id) AS key, string(id) AS value FROM range(1, 101, 1, 1)",
            "arraydata AS SELECT a AS arraycol, array(a) AS nestedarraycol"
                + " FROM (SELECT sequence(int(id), int(id) + 2) AS a FROM range(1, 3, 1, 1))",
            "mapdata AS SELECT map_from_entries(transform(sequence(1, 6 - int(id)),"
                + " k -> (k, chr(96 + k) || id))) AS mapcol FROM range(1, 6, 1, 1)")) {
      spark.sql("CREATE TABLE " + table);
    }
    fromText(spark, jar, "aggtest", "agg.data", "a INT, b FLOAT");
    fromText(spark, jar, "onek", "onek.data", BENCHMARK_COLUMNS);
    fromText(spark, jar, "tenk1", "tenk.data", BENCHMARK_COLUMNS);
  }

  private static void fromText(
      SparkSession spark, FileSystem jar, String table, String file, String columns)
      throws IOException {
    Path copy = Files.copy(jar.getPath("test-data/postgresql", file), Path.of(file));
    spark
        .read()
        .option("sep", "\t")
        .schema(columns)
        .csv(copy.toString())
        .write()
        .saveAsTable(table);
  }
}
