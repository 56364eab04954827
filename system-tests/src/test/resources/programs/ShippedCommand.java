import java.io.File;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkFiles;
import org.apache.spark.sql.SparkSession;

/** Runs label.sh, which was shipped with it, in each way that a Spark cluster allows. */
public class ShippedCommand {
  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder().getOrCreate();
    for (String command : List.of("sh label.sh", "./label.sh", "label.sh")) {
      String query = "SELECT TRANSFORM(id) USING '" + command + "' AS line FROM range(0, 1, 1, 1)";
      System.out.println(spark.sql(query).first());
    }
    var ids = spark.range(0, 1, 1, 1).javaRDD();
    System.out.println(ids.pipe("./label.sh").collect());
    System.out.println(ids.pipe(List.of("sh", "label.sh"), Map.of(), true, 8192).collect());
    System.out.println(
        ids.map(id -> new File(SparkFiles.getRootDirectory(), "label.sh").exists()).first());
  }
}
