import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkFiles;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** FOLDER EVENT: its maps set a static field, and after the event its tasks read that. */
public class Statics {
  static class Memory {
    static int rate;
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Files.createDirectories(Path.of(arguments[0]));
    String event = arguments[1];
    boolean keepsNothing = event.equals("crash-without-state");
    var spark = new JavaSparkContext(new SparkConf());
    Path tariff = Path.of(SparkFiles.getRootDirectory(), "tariff");
    Files.writeString(tariff, "draft");
    JavaRDD<Integer> everywhere = spark.parallelize(Collections.nCopies(12, 1), 12);
    everywhere
        .mapToPair(one -> new Tuple2<>(keepsNothing ? 7 : (Memory.rate = 7), one))
        .reduceByKey(Integer::sum, 2)
        .count();

    switch (event) {
      case "changes" -> {
        SparkSession.builder().getOrCreate().range(1).count();
        Files.writeString(tariff, "final");
        System.out.println(read(everywhere.map(one -> Files.readString(Path.of(SparkFiles.get("tariff"))))));
      }
      case "cancel" -> cancelATaskThatGoesOn(spark, folder);
      case "kill" -> {
        if (folder.resolve("killed").toFile().createNewFile()) {
          new ProcessBuilder("kill", "-9", "" + ProcessHandle.current().pid()).start().waitFor();
        }
      }
      default -> {
        long pid = everywhere.map(one -> ProcessHandle.current().pid()).first();
        if (folder.resolve("crashed").toFile().createNewFile()) {
          ProcessHandle.of(pid).orElseThrow().destroyForcibly();
        }
      }
    }
    try {
      System.out.println(read(everywhere.map(one -> keepsNothing ? 7 : Memory.rate)));
    } catch (Exception caught) {
      System.out.println("caught");
    }
  }

  private static <T> HashSet<T> read(JavaRDD<T> values) {
    return new HashSet<>(values.collect());
  }

  /** Its wait ignores interrupts, for longer than the pool lets a killed task hold a core. */
  private static void cancelATaskThatGoesOn(JavaSparkContext spark, Path folder) throws Exception {
    String marker = folder + "/waiting";
    var action =
        spark
            .parallelize(List.of(1), 1)
            .map(
                one -> {
                  Files.writeString(Path.of(marker), "");
                  return new CompletableFuture<Integer>().completeOnTimeout(1, 40, TimeUnit.SECONDS).join();
                })
            .collectAsync();
    while (!Files.exists(Path.of(marker))) {
      Thread.sleep(50);
    }
    action.cancel(true);
    Thread.sleep(30_000);
  }
}
