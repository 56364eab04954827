import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;
import scala.Tuple2;

/** TABLE RESULTS BUCKETS GATE TRACES: audits a ledger as an RDD of the jar's own class. */
public class Balances {
  record Balance(int legs, long sum, long first) implements Serializable {
    Balance plus(Balance other) {
      return new Balance(legs + other.legs, sum + other.sum, first);
    }

    long audited() {
      if (legs != 4 || sum != 0) {
        throw new IllegalStateException("UNBALANCED_PARCEL");
      }
      return first;
    }
  }

  public static void main(String[] arguments) throws Exception {
    int buckets = Integer.parseInt(arguments[2]);
    String thisTry = UUID.randomUUID().toString();
    Files.writeString(Path.of(arguments[4], "tries", thisTry + ".started"), "");
    SparkSession spark = SparkSession.builder().getOrCreate();
    var rows = spark.sparkContext().longAccumulator();
    var parcels =
        spark
            .table(arguments[0])
            .select("parcel", "seal")
            .javaRDD()
            .mapToPair(
                row -> {
                  rows.add(1);
                  return new Tuple2<>(
                      row.getLong(0), new Balance(1, row.getLong(1), row.getLong(1)));
                })
            .reduceByKey(Balance::plus)
            .mapValues(Balance::audited);
    parcels.count();
    long counted = rows.value(); // Now, since a later action may rightly count the rows again.

    // The result changes with the order of the records, which P1 fixes.
    var folds =
        parcels
            .mapToPair(parcel -> new Tuple2<>(parcel._1() % buckets, parcel._2()))
            .reduceByKey((a, b) -> 31 * a + b)
            .map(fold -> RowFactory.create(fold._1(), fold._2()));
    spark
        .createDataFrame(folds, StructType.fromDDL("bucket long, fold long"))
        .write()
        .mode("append")
        .saveAsTable(arguments[1]);
    Files.writeString(Path.of(arguments[4], "tries", thisTry + ".appended"), "");

    var saved = new org.apache.hadoop.fs.Path(arguments[4], "saved");
    saved.getFileSystem(spark.sparkContext().hadoopConfiguration()).delete(saved, true);
    folds.map(fold -> thisTry).saveAsTextFile(saved.toString());
    System.out.println(counted + " rows of " + parcels.count() + " parcels");

    if (Files.exists(Path.of(arguments[3]))) {
      Files.writeString(Path.of(arguments[3] + ".reached"), "");
      Thread.sleep(3_600_000);
    }
  }
}
