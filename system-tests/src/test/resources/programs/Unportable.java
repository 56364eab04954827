import java.io.Serializable;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/** Prints why two things are refused: a key that hashes anew in each process, and a thread in a cache. */
public class Unportable {
  record Key(int number) implements Serializable {
    @Override
    public int hashCode() {
      return Long.hashCode((number + 1) * ProcessHandle.current().pid() * 0x9E3779B97F4A7C15L);
    }
  }

  static class Worker implements Serializable {
    transient Thread thread = Thread.currentThread();
  }

  public static void main(String[] arguments) {
    var numbers = new JavaSparkContext().parallelize(IntStream.range(0, 600).boxed().toList(), 12);
    attempt(
        numbers
                .mapToPair(n -> new Tuple2<>(new Key(n % 50), 1))
                .reduceByKey(Integer::sum, 61)
            ::count);
    attempt(numbers.map(n -> new Worker()).cache()::count);
  }

  static void attempt(java.util.function.LongSupplier action) {
    try {
      System.out.println(action.getAsLong());
    } catch (Exception refusal) {
      System.out.println(refusal.getMessage());
    }
  }
}
