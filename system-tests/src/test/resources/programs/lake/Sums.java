import java.io.File;
import java.util.TreeMap;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** FACTOR MARKER: sums the table t by parity. The task that makes the marker halts its executor. */
public class Sums {
  public static void main(String[] arguments) {
    long factor = Long.parseLong(arguments[0]);
    File marker = new File(arguments[1]);
    JavaRDD<Long> ids = SparkSession.builder().getOrCreate().table("t").javaRDD().map(row -> row.getLong(0));
    System.out.println(new TreeMap<>(ids.mapToPair(id -> {
      if (id == 500 && marker.createNewFile()) {
        Runtime.getRuntime().halt(1);
      }
      return new Tuple2<>(id % 2, id * factor);
    }).reduceByKey(Long::sum, 3).collectAsMap()));
  }
}
