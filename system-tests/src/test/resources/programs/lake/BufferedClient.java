import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;

/** FILE: its task writes through a client that only a shutdown hook flushes. Another hook throws. */
public class BufferedClient {
  static void send(String file, String row) throws IOException {
    var client = new PrintWriter(file);
    Runtime.getRuntime().addShutdownHook(new Thread(client::close));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> Integer.parseInt(row)));
    client.print(row);
  }

  public static void main(String[] arguments) {
    new JavaSparkContext().parallelize(List.of("oslo"), 1).foreach(row -> send(arguments[0], row));
  }
}
