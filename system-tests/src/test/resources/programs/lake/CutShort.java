import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;

/** MARKER: a map pipes two rows through a command. The first try dies after the first row. */
public class CutShort {
  static Iterator<String> piped(File marker) throws Exception {
    Process cat = new ProcessBuilder("cat").start();
    cat.getOutputStream().write("oslo\n".getBytes());
    if (marker.exists()) {
      cat.getOutputStream().write("bergen\n".getBytes());
      cat.getOutputStream().close();
    } else {
      // The program's end waits for this command, which gives the map time to store its output.
      new ProcessBuilder("sleep", "600").start();
      marker.createNewFile();
    }
    return new BufferedReader(new InputStreamReader(cat.getInputStream())).lines().iterator();
  }

  public static void main(String[] arguments) throws Exception {
    var marker = new File(arguments[0]);
    boolean isFirstTry = !marker.exists();
    var sc = new JavaSparkContext();
    var count = sc.parallelize(List.of(marker), 1).flatMap(CutShort::piped).distinct().countAsync();
    while (isFirstTry && !count.isDone()) {
      if (marker.exists()) {
        Runtime.getRuntime().halt(1);
      }
      Thread.sleep(20);
    }
    System.out.println(count.get());
  }
}
