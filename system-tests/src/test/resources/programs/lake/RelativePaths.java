import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.RandomAccessFile;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.spark.api.java.JavaSparkContext;
import scala.sys.process.Process$;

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
        () -> Process$.MODULE$.apply("cat " + NAME).$hash$bar(Process$.MODULE$.apply("wc -c")).$bang$bang().trim(),
        () -> FileSystem.getLocal(new Configuration()).getFileStatus(new org.apache.hadoop.fs.Path(NAME)).getLen(),
        () -> List.of(new File(".").list()).contains(NAME),
        () -> !new File("").exists() && !new File(NAME).isAbsolute(),
        () -> File.createTempFile("rows", "", new File(".")).exists() && Files.createTempFile(Path.of("."), "rows", "").toFile().exists(),
        () -> new File("lock").createNewFile(),
        () -> {
          new FileOutputStream("draft").close();
          return new File("kept").mkdir() && new File("draft").renameTo(new File("kept/all")) && Files.exists(Path.of("kept/all"));
        },
        () -> {
          try (var watcher = FileSystems.getDefault().newWatchService()) {
            return Path.of("kept").register(watcher, StandardWatchEventKinds.ENTRY_CREATE).isValid();
          }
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
