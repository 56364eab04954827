import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;

/** A foreach under a call site of its own sends a mail, and then loses its executor once. */
public class Mailer {
  public static void main(String[] arguments) {
    String outbox = arguments[0];
    var sc = new JavaSparkContext(SparkSession.builder().getOrCreate().sparkContext());
    sc.setCallSite("mailing");
    sc.parallelize(List.of(1), 1).foreach(row -> send(Path.of(outbox)));
  }

  private static void send(Path outbox) throws Exception {
    Files.writeString(outbox, "mail\n", CREATE, APPEND);
    if (Files.readAllLines(outbox).size() == 1) {
      new ProcessBuilder("sh", "-c", "kill -9 $PPID").start();
      Thread.sleep(60_000);
    }
  }
}
