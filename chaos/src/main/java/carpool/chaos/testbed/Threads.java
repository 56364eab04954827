package carpool.chaos.testbed;

import carpool.metadata.common.UserError;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The threads of a run, whose failures end it. */
public final class Threads {
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService threads = Executors.newCachedThreadPool();

  public Future<?> begin(Task task) {
    return threads.submit(
        () -> {
          task.run();
          return null;
        });
  }

  public void interrupt() {
    threads.shutdownNow();
  }

  public static void await(List<Future<?>> tasks) throws InterruptedException {
    for (Future<?> task : tasks) {
      try {
        task.get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException unchecked) {
          throw unchecked;
        }
        throw e.getCause() instanceof InterruptedException
            ? new UserError("interrupted. `--check` judges the history so far.")
            : new UserError(e.getCause().toString(), e);
      }
    }
  }
}
