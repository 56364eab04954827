import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;

/** Cancels a task that ignores both its kill and its interrupt, beside one that writes to a sink. */
public class Runaway {
  /** Longer than a killed task is waited for. */
  private static final long WRITE_MILLIS = 23_000;

  public static void main(String[] arguments) throws Exception {
    String folder = arguments[0];
    var sc = new JavaSparkContext(SparkSession.builder().getOrCreate().sparkContext());
    Thread runaway =
        new Thread(
            () -> {
              sc.setJobGroup("runaway", "it never ends");
              sc.parallelize(List.of(1), 1).foreach(row -> neverEnd(folder));
            });
    runaway.setDaemon(true);
    runaway.start();
    Path pid = Path.of(folder, "pid");
    await(() -> Files.exists(pid) && Files.size(pid) > 0);
    ProcessHandle executor = ProcessHandle.of(Long.parseLong(Files.readString(pid))).orElseThrow();

    sc.cancelJobGroup("runaway");
    sc.parallelize(List.of(1), 1).foreach(row -> write(Path.of(folder, "sink")));

    await(() -> !executor.isAlive());
  }

  private static void neverEnd(String folder) throws Exception {
    Files.writeString(Path.of(folder, "pid"), "" + ProcessHandle.current().pid());
    while (true) {
      Thread.interrupted();
      LockSupport.park();
    }
  }

  private static void write(Path sink) throws Exception {
    Files.writeString(sink, "begun\n", CREATE, APPEND);
    Thread.sleep(WRITE_MILLIS);
    Files.writeString(sink, "ended\n", APPEND);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      if (tries == 900) {
        throw new IllegalStateException("waited in vain");
      }
      Thread.sleep(100);
    }
  }
}
