import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;

/** Keeps a command's Spark from ending, with its ports open, until the test deletes a file. */
public class Hold extends SparkListener {
  private static Path holds;

  /** Being an agent puts this class on the command's class path. */
  public static void premain(String folder) {
    holds = Path.of(folder);
  }

  @Override
  public void onApplicationEnd(SparkListenerApplicationEnd end) {
    try {
      for (Path hold = Files.createTempFile(holds, "", ""); Files.exists(hold); ) {
        LockSupport.parkNanos(50_000_000);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
