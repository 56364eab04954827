import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.SparkFiles;
import org.apache.spark.api.java.JavaSparkContext;

/** FILE: adds the file, and prints what a task reads from it. */
public class AddedFile {
  public static void main(String[] arguments) {
    var context = new JavaSparkContext();
    context.addFile(arguments[0]);
    var names = context.parallelize(List.of(Path.of(arguments[0]).getFileName().toString()), 1);
    System.out.println(names.map(name -> Files.readString(Path.of(SparkFiles.get(name)))).first());
  }
}
