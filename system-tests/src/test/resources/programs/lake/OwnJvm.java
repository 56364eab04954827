import com.google.common.base.Functions;
import java.io.File;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.math3.genetics.GeneticAlgorithm;
import org.apache.commons.math3.random.MersenneTwister;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.CollectionAccumulator;

/** FOLDER: a task does what only a JVM of its own can undo. It needs --files rates.txt. */
public class OwnJvm {
  static String work(String folder) throws Exception {
    String generator = GeneticAlgorithm.getRandomGenerator().getClass().getSimpleName();
    GeneticAlgorithm.setRandomGenerator(new MersenneTwister(7));

    // No class of this program is on that thread's stack.
    boolean isFound =
        CompletableFuture.completedFuture(new File("rates.txt"))
            .thenApplyAsync(Functions.forPredicate(com.google.common.io.Files.isFile()), it -> new Thread(it).start())
            .get();

    // A copy of one of the JDK's libraries stands for one that is installed on the nodes.
    Path library = Path.of(folder, "libgeo.so");
    if (Files.notExists(library)) {
      Files.copy(Path.of(System.getProperty("java.home"), "lib", "libsyslookup.so"), library);
    }
    System.load(library.toString());

    var files = org.apache.hadoop.fs.FileSystem.get(new Configuration());
    files.mkdirs(new org.apache.hadoop.fs.Path(folder, "marked-in-hadoop"));
    files.deleteOnExit(new org.apache.hadoop.fs.Path(folder, "marked-in-hadoop"));
    Files.createFile(Path.of(folder, "marked-in-java")).toFile().deleteOnExit();
    return generator + " " + isFound;
  }

  public static void main(String[] arguments) {
    var sc = new JavaSparkContext();
    CollectionAccumulator<String> seen = sc.sc().collectionAccumulator();
    // The task of a foreach never runs twice.
    sc.parallelize(List.of(arguments[0]), 1).foreach(folder -> seen.add(work(folder)));
    System.out.println(seen.value());
  }
}
