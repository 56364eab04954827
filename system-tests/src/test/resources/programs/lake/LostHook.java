import java.io.*;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;

/** FILE: a task writes through a client that a hook closes. The first try then kills its executor. */
public class LostHook {
  static long send(String file) throws IOException {
    var client = new PrintWriter(file);
    Runtime.getRuntime().addShutdownHook(new Thread(client::close));
    client.print("oslo");
    return ProcessHandle.current().pid();
  }

  public static void main(String[] arguments) throws Exception {
    long executor = new JavaSparkContext().parallelize(List.of(arguments[0]), 1).map(LostHook::send).first();
    if (new File(arguments[0] + ".killed").createNewFile()) {
      ProcessHandle.of(executor).orElseThrow().destroyForcibly();
    }
  }
}
