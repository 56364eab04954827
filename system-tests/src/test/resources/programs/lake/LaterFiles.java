import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.apache.spark.SparkFiles;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;

/** FOLDER: prints what its tasks remember of earlier tasks, after it has added a file and a jar. */
public class LaterFiles {
  private static volatile String depot;

  public static void main(String[] arguments) throws Exception {
    var spark = SparkSession.builder().getOrCreate();
    JavaRDD<Long> ids = spark.range(0, 4, 1, 4).javaRDD();
    ids.foreach(id -> System.setProperty("depot", depot = "oslo"));

    spark.sparkContext().addFile(Files.writeString(Path.of(arguments[0], "rate.txt"), "7").toString());
    print(ids.map(id -> remembered() + Files.readString(Path.of(SparkFiles.get("rate.txt")))));

    Path jar = Path.of(arguments[0], "zones.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry("zone.txt"));
      out.write('3');
    }
    spark.sparkContext().addJar(jar.toString());
    print(ids.map(id -> remembered() + (char) Thread.currentThread().getContextClassLoader().getResourceAsStream("zone.txt").read()));
  }

  static String remembered() {
    return depot + " " + System.getProperty("depot") + " ";
  }

  static void print(JavaRDD<String> lines) {
    System.out.println(new TreeSet<>(lines.collect()));
  }
}
