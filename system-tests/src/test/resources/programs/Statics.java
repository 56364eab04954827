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
    List<Long> setters =
        everywhere
            .mapToPair(one -> new Tuple2<>(pid(), keepsNothing ? 7 : (Memory.rate = 7)))
            .reduceByKey(Math::max, 2)
            .keys()
            .collect();
    JavaRDD<Integer> rates = everywhere.map(one -> keepsNothing ? 7 : Memory.rate);

    if (!folder.resolve("tried").toFile().createNewFile()) {
      System.out.println("second try");
    } else if (event.equals("changes")) {
      SparkSession.builder().getOrCreate().range(1).count();
      Files.writeString(tariff, "final");
      var texts = everywhere.map(one -> Files.readString(Path.of(SparkFiles.get("tariff"))));
      System.out.println(new HashSet<>(texts.collect()));
    } else if (event.equals("cancel")) {
      long executor = cancelATaskThatGoesOn(spark, folder);
      System.out.println(!setters.contains(executor) || ProcessHandle.of(executor).isPresent());
    } else if (event.equals("kill")) {
      new ProcessBuilder("kill", "-9", "" + pid()).start().waitFor();
    } else {
      ProcessHandle.of(setters.get(0)).orElseThrow().destroyForcibly();
      // The pool may need a moment to notice, and must end the program whatever that catches.
      for (int round = 0; round < (keepsNothing ? 3 : 60); round++) {
        try {
          rates.count();
        } catch (Exception caught) {
          System.out.println("caught");
        }
        Thread.sleep(1000);
      }
    }
    // An executor that started late has set nothing, as on Spark.
    var seen = rates.map(rate -> new Tuple2<>(pid(), rate)).collect();
    boolean hasLost = seen.stream().anyMatch(it -> setters.contains(it._1) && it._2 != 7);
    System.out.println(hasLost ? seen : Collections.max(seen.stream().map(it -> it._2).toList()));
  }

  private static long pid() {
    return ProcessHandle.current().pid();
  }

  /** Its wait ignores interrupts, for longer than the pool lets a killed task hold a core. Gives its process. */
  private static long cancelATaskThatGoesOn(JavaSparkContext spark, Path folder) throws Exception {
    String marker = folder + "/waiting";
    var action =
        spark
            .parallelize(List.of(1), 1)
            .map(
                one -> {
                  Files.writeString(Path.of(marker), "" + pid());
                  return new CompletableFuture<Integer>().completeOnTimeout(1, 40, TimeUnit.SECONDS).join();
                })
            .collectAsync();
    while (Path.of(marker).toFile().length() == 0) {
      Thread.sleep(50);
    }
    action.cancel(true);
    Thread.sleep(30_000);
    return Long.parseLong(Files.readString(Path.of(marker)));
  }
}
