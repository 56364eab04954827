import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;

/** Calls System.exit in a task, and then runs a sound action. */
public class Quitter {
  public static void main(String[] arguments) {
    var sc = new JavaSparkContext(SparkSession.builder().getOrCreate().sparkContext());
    try {
      sc.parallelize(List.of(1), 1).foreach(row -> System.exit(3));
    } catch (Exception failure) {
      System.out.println(failure.getMessage());
    }
    System.out.println(sc.parallelize(List.of(1, 2), 2).count());
  }
}
