package carpool.cli.report;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The results of one test on several nodes or paths, in their order.
 *
 * @param failures why the others gave none
 */
public record Answers<K, V>(Map<K, V> results, Map<K, String> failures) {
  /** Hundreds of handshakes at once could keep this process so busy that nodes seemed silent. */
  private static final int MAX_AT_ONCE = 48;

  /** Runs them side by side. */
  public static <K, V> Answers<K, V> together(
      Collection<K> subjects, Function<K, CompletableFuture<V>> test) {
    Map<K, CompletableFuture<V>> pending = new LinkedHashMap<>();
    Semaphore room = new Semaphore(MAX_AT_ONCE);
    for (K subject : subjects) {
      room.acquireUninterruptibly();
      pending.put(subject, test.apply(subject).whenComplete((result, failure) -> room.release()));
    }
    return inTurn(subjects, pending::get);
  }

  /** Starts each when the last has ended. */
  public static <K, V> Answers<K, V> inTurn(
      Collection<K> subjects, Function<K, CompletableFuture<V>> test) {
    var answers = new Answers<K, V>(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (K subject : subjects) {
      try {
        answers.results.put(subject, test.apply(subject).join());
      } catch (CompletionException e) {
        answers.failures.put(
            subject, Objects.requireNonNullElse(e.getCause().getMessage(), "no answer in time"));
      }
    }
    return answers;
  }

  public List<K> where(Predicate<V> condition) {
    return results.keySet().stream().filter(key -> condition.test(results.get(key))).toList();
  }

  /** The least and the greatest, or just one if they read the same. Needs a result. */
  public String range(ToLongFunction<V> figure, LongFunction<String> format) {
    LongSummaryStatistics figures = results.values().stream().mapToLong(figure).summaryStatistics();
    String least = format.apply(figures.getMin());
    String greatest = format.apply(figures.getMax());
    return least.equals(greatest) ? least : least + " to " + greatest;
  }

  public String firstFailure() {
    return failures.values().iterator().next();
  }
}
