import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.spark.api.java.JavaSparkContext;

/** Prints what a task finds by relative paths. It needs --files rates.txt, of one byte. */
public class RelativePaths {
  private static final String NAME = "rates.txt";

  static List<Callable<Object>> looks() {
    return List.of(
        () -> new File(NAME).length(),
        () -> new File(NAME).getCanonicalFile().length(),
        () -> new File(new File("").getAbsolutePath(), NAME).length(),
        () -> new File(System.getProperty("user.dir"), NAME).length(),
        () -> new FileInputStream(NAME).available(),
        () -> new RandomAccessFile(NAME, "r").length(),
        () -> Files.readString(Path.of(NAME)).length(),
        () -> Files.size(Path.of(NAME).toAbsolutePath()),
        () -> CompletableFuture.supplyAsync(() -> new File(NAME).length()).get(),
        () -> new ProcessBuilder("cat", NAME).start().getInputStream().readAllBytes().length,
        () -> FileSystem.getLocal(new Configuration()).getFileStatus(new org.apache.hadoop.fs.Path(NAME)).getLen(),
        () -> List.of(new File(".").list()).contains(NAME),
        () -> !new File("").exists() && !new File(NAME).isAbsolute(),
        () -> File.createTempFile("rows", "", new File(".")).exists() && Files.createTempFile(Path.of("."), "rows", "").toFile().exists(),
        () -> new File("lock").createNewFile(),
        () -> {
          new FileOutputStream("draft").close();
          return new File("kept").mkdir() && new File("draft").renameTo(new File("kept/all")) && Files.exists(Path.of("kept/all"));
        });
  }

  public static void main(String[] arguments) {
    var one = new JavaSparkContext().parallelize(List.of(0), 1);
    System.out.println(one.map(id -> {
      var seen = new ArrayList<String>();
      for (var look : looks()) {
        try {
          seen.add("" + look.call());
        } catch (Exception e) {
          seen.add(e.getClass().getSimpleName());
        }
      }
      return String.join(" ", seen);
    }).first());
  }
}
