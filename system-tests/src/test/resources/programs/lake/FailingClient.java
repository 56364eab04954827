import java.io.PrintWriter;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;

/** FILE caught|thrown: its task writes through a client that only a hook flushes, and then fails. */
public class FailingClient {
  public static void main(String[] arguments) {
    try {
      new JavaSparkContext()
          .parallelize(List.of("oslo"), 1)
          .foreach(
              row -> {
                var client = new PrintWriter(arguments[0]);
                Runtime.getRuntime().addShutdownHook(new Thread(client::close));
                client.print(row);
                throw new IllegalStateException("a bad trailer");
              });
    } catch (Exception failure) {
      if (arguments[1].equals("thrown")) throw failure;
    }
  }
}
