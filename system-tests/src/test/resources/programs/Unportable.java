import java.io.Serializable;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.TaskCompletionListener;
import scala.Tuple2;

/** Prints why two things are refused: a key that hashes anew in each process, and a thread in a cache. Then it merges a cache whose singleton differs in each process. */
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

  static class Rates implements Serializable {
    static final Rates CURRENT = new Rates();
    long loadedAt = System.nanoTime();
    int percent = 1;
  }

  record Bill(int amount, Rates rates) implements Serializable {}

  public static void main(String[] arguments) {
    var numbers = new JavaSparkContext().parallelize(IntStream.range(0, 600).boxed().toList(), 12);
    attempt(
        numbers
                .mapToPair(n -> new Tuple2<>(new Key(n % 50), 1))
                .reduceByKey(Integer::sum, 61)
            ::count);
    attempt(numbers.map(n -> new Worker()).cache()::count);

    var bills = numbers.map(Unportable::bill).cache();
    bills.count();
    var amounts = bills.coalesce(1).map(bill -> bill.amount * bill.rates.percent);
    System.out.println("billed " + amounts.reduce(Integer::sum));
  }

  /** The rate doubles once the task has cached its bills. */
  static Bill bill(int amount) {
    TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> Rates.CURRENT.percent = 2);
    return new Bill(amount, Rates.CURRENT);
  }

  static void attempt(java.util.function.LongSupplier action) {
    try {
      System.out.println(action.getAsLong());
    } catch (Exception refusal) {
      System.out.println(refusal.getMessage());
    }
  }
}
