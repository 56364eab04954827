import java.io.Serializable;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import scala.Tuple2;

/** A job whose own classes must reach the executors: as a function, and as a shuffle's keys. */
public class Buckets {
  record Bucket(long number) implements Serializable {}

  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder().getOrCreate();
    var rows = spark.sparkContext().longAccumulator();
    UDF1<Long, Long> bucket =
        parcel -> {
          rows.add(1);
          return parcel % 100;
        };
    spark.udf().register("bucket", bucket, DataTypes.LongType);
    var counts =
        spark
            .sql("SELECT bucket(parcel) FROM parcels")
            .javaRDD()
            .mapToPair(row -> new Tuple2<>(new Bucket(row.getLong(0)), 1L))
            .reduceByKey(Long::sum);
    long total = counts.values().reduce(Long::sum);
    System.out.println(counts.count() + " buckets, " + total + " rows, " + rows.value() + " calls");
  }
}
