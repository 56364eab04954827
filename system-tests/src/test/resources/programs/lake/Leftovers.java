import java.util.List;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.logging.Handler;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.CollectionAccumulator;

/** start|look FILE: one run's task leaves timers and commands, and the next run's looks at them. */
public class Leftovers {
  /** Carpool does not keep the JDK's loggers apart, so this one holds objects for a later job. */
  static final Logger SHARED = Logger.getLogger("");

  static class Keeper extends StreamHandler implements Supplier<List<?>> {
    private final List<?> objects;

    Keeper(List<?> objects) {
      this.objects = objects;
    }

    @Override
    public List<?> get() {
      return objects;
    }
  }

  static String start(String file) throws Exception {
    var timer =
        new TimerTask() {
          @Override
          public void run() {}
        };
    new Timer(true).schedule(timer, 0, 100);
    var threads = Executors.newSingleThreadScheduledExecutor();
    Future<?> scheduled = threads.scheduleAtFixedRate(() -> {}, 0, 100, TimeUnit.MILLISECONDS);
    Future<?> others = threads.scheduleAtFixedRate(new Thread(), 1, 1, TimeUnit.DAYS);
    Process command = new ProcessBuilder("sleep", "600").start();
    Process sort = new ProcessBuilder("sort", "-o", file).start();
    sort.getOutputStream().write("oslo\n".getBytes());
    Thread late = new Thread(() -> Integer.parseInt("its command has gone"));
    var keeper = new Keeper(List.of(timer, scheduled, command, others, late));
    SHARED.addHandler(keeper);
    return "" + ProcessHandle.current().descendants().count();
  }

  static String look() throws InterruptedException {
    Handler[] handlers = SHARED.getHandlers();
    Handler keeper = handlers[handlers.length - 1];
    SHARED.removeHandler(keeper);
    var left = (List<?>) ((Supplier<?>) keeper).get();
    // A thread of the first run starts after that run's end, and fails. The executor must live on.
    Thread late = (Thread) left.get(4);
    late.start();
    late.join();
    return "timer %s, scheduled %s, command %s, others %s"
        .formatted(
            ((TimerTask) left.get(0)).cancel(),
            ((Future<?>) left.get(1)).cancel(false),
            ((Process) left.get(2)).isAlive(),
            ((Future<?>) left.get(3)).cancel(false));
  }

  public static void main(String[] arguments) {
    var sc = new JavaSparkContext();
    CollectionAccumulator<String> seen = sc.sc().collectionAccumulator();
    // The task of a foreach never runs twice.
    sc.parallelize(List.of(arguments[0]), 1)
        .foreach(step -> seen.add(step.equals("start") ? start(arguments[1]) : look()));
    System.out.println(seen.value());
  }
}
