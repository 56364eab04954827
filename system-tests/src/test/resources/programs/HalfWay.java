import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.TaskCompletionListener;
import scala.Tuple2;

/** Cancels a shuffle whose function stops early when its task is killed, and runs it again. */
public class HalfWay {
  public static void main(String[] arguments) throws Exception {
    String folder = arguments[0];
    var sc = new JavaSparkContext(SparkSession.builder().getOrCreate().sparkContext());
    var shuffled =
        sc.parallelize(List.of(5), 1)
            .mapPartitionsToPair(counts -> rows(counts.next(), folder))
            .partitionBy(new HashPartitioner(1));
    Thread first =
        new Thread(
            () -> {
              sc.setJobGroup("first", "it is cancelled");
              try {
                shuffled.count();
              } catch (Exception cancelled) {
                // The second action is the one that counts.
              }
            });
    first.start();
    await(Path.of(folder, "begun"));

    sc.cancelJobGroup("first");
    first.join();
    await(Path.of(folder, "ended"));

    System.out.println(shuffled.count());
  }

  private static Iterator<Tuple2<String, Integer>> rows(int count, String folder) throws Exception {
    TaskContext task = TaskContext.get();
    if (Files.notExists(Path.of(folder, "ended"))) {
      task.addTaskCompletionListener((TaskCompletionListener) done -> touch(folder, "ended"));
      touch(folder, "begun");
      while (!task.isInterrupted()) {
        Thread.sleep(20);
      }
    }
    return Collections.nCopies(task.isInterrupted() ? 2 : count, new Tuple2<>("rows", 1)).iterator();
  }

  private static void touch(String folder, String name) {
    Path.of(folder, name).toFile().mkdir();
  }

  private static void await(Path file) throws Exception {
    for (int tries = 0; Files.notExists(file); tries++) {
      if (tries == 1800) {
        throw new IllegalStateException("waited in vain");
      }
      Thread.sleep(100);
    }
  }
}
