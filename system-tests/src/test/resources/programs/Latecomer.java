import org.apache.spark.sql.SparkSession;

/** OUT: main returns at once. A thread waits for that, and starts another, which writes. */
public class Latecomer {
  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder().getOrCreate();
    Thread main = Thread.currentThread();
    Runnable write =
        () -> {
          spark.range(1000).write().saveAsTable("late_rows");
          spark.range(1000).write().json(arguments[0]);
          System.out.println(spark.read().json(arguments[0]).count() + " rows");
        };
    new Thread(
            () -> {
              try {
                main.join();
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
              new Thread(write).start();
            })
        .start();
  }
}
