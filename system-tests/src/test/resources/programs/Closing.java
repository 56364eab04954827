import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;

/** mark|close PATH. A file that was given to deleteOnExit shows whether its file system is closed. */
public class Closing {
  public static void main(String[] arguments) {
    String path = arguments[1];
    JavaRDD<Integer> rows = new JavaSparkContext().parallelize(List.of(1, 2, 3, 4, 5, 6, 7, 8), 8);
    if (arguments[0].equals("mark")) {
      rows.foreach(row -> FileSystem.getLocal(new Configuration()).deleteOnExit(new Path(path)));
    } else {
      long left = rows.filter(row -> leavesOpen(path, row % 2 == 0)).count();
      System.out.println("own left open: " + left);
    }
  }

  private static synchronized boolean leavesOpen(String folder, boolean byUser) throws IOException {
    var settings = new Configuration();
    Path own = new Path("file:" + folder, UUID.randomUUID().toString());
    Path shared = new Path(own, "shared");
    Path unique = new Path(own, "unique");
    mark(FileSystem.getLocal(settings), shared);
    mark(FileSystem.newInstanceLocal(settings), unique);
    if (byUser) {
      FileSystem.closeAllForUGI(UserGroupInformation.getCurrentUser());
    } else {
      FileSystem.closeAll();
    }
    return FileSystem.getLocal(settings).listStatus(own).length > 0;
  }

  private static void mark(FileSystem files, Path path) throws IOException {
    files.mkdirs(path);
    files.deleteOnExit(path);
  }
}
