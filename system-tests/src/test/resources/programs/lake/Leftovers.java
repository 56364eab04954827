import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.api.java.JavaSparkContext;

/**
 * FOLDER end|wait: a task leaves a thread, timers and commands. FOLDER/pids names its JVM and those
 * commands, and one of them writes FOLDER/piped.txt once its input ends.
 */
public class Leftovers {
  static void start(String folder) throws Exception {
    new Timer().schedule(new TimerTask() { public void run() {} }, 0, 100);
    Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(() -> {}, 0, 100, TimeUnit.MILLISECONDS);
    new Thread(() -> { while (true) LockSupport.parkNanos(100_000_000); }).start();
    Process command = new ProcessBuilder("sleep", "600").start();
    Process sort = new ProcessBuilder("sort", "-o", folder + "/piped.txt").start();
    sort.getOutputStream().write("oslo\n".getBytes());
    sort.getOutputStream().flush();
    Process shell = new ProcessBuilder("sh", "-c", "env -i setsid sleep 600 >/dev/null 2>&1 & echo $!").start();
    String detached = new BufferedReader(new InputStreamReader(shell.getInputStream())).readLine();
    String pids = ProcessHandle.current().pid() + " " + command.pid() + " " + detached;
    Files.move(Files.writeString(Path.of(folder, "draft"), pids), Path.of(folder, "pids"));
  }

  public static void main(String[] arguments) throws Exception {
    // The task of a foreach never runs twice.
    new JavaSparkContext().parallelize(List.of(arguments[0]), 1).foreach(Leftovers::start);
    if (arguments[1].equals("wait")) {
      Thread.sleep(600_000);
    }
  }
}
