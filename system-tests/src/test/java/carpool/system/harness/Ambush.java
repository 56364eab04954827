package carpool.system.harness;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Injects a fault while a command is under way and has a new file in a certain place.
 *
 * @param processGroups those of all the pool's nodes
 */
public record Ambush(List<Long> processGroups) {
  private static final int MAX_TRIES = 6;

  /** The first is the name itself. */
  public static List<String> namesOfTries(String name) {
    return IntStream.rangeClosed(1, MAX_TRIES).mapToObj(n -> n == 1 ? name : name + n).toList();
  }

  /**
   * Starts the work, and returns once the fault has struck it. The pool chooses where files go, so
   * work that succeeds before it could be struck is followed by more, under another name. Work that
   * fails is never repeated: its failure is thrown at once.
   *
   * @param work takes the name for its job or table
   * @param files lists the place
   * @return the end of the work that was struck, with its name
   */
  public CompletableFuture<String> strike(
      String name, Consumer<String> work, Supplier<List<Path>> files, Runnable fault) {
    for (String nameOfTry : namesOfTries(name)) {
      List<Path> earlier = files.get();
      BooleanSupplier hasNewFile = () -> !earlier.containsAll(files.get());
      var end =
          CompletableFuture.runAsync(() -> work.accept(nameOfTry), it -> new Thread(it).start());
      while (!end.isDone()) {
        Meanwhile.await("a file of " + nameOfTry, () -> end.isDone() || hasNewFile.getAsBoolean());
        if (strikeIf(() -> hasNewFile.getAsBoolean() && !end.isDone(), fault)) {
          return end.thenApply(done -> nameOfTry);
        }
      }
      end.join();
      System.out.println(nameOfTry + " ended before it could be struck.");
    }
    throw new AssertionError("no try of " + name + " had a file where the fault was to strike");
  }

  /** The nodes stand still, so that the work cannot finish between the check and the fault. */
  private boolean strikeIf(BooleanSupplier isDue, Runnable fault) {
    try {
      signal("STOP");
      boolean strikes = isDue.getAsBoolean();
      if (strikes) {
        fault.run();
      }
      return strikes;
    } finally {
      signal("CONT");
    }
  }

  private void signal(String signal) {
    String groups = processGroups.stream().map(it -> " -" + it).collect(Collectors.joining());
    Outcome.of(List.of("bash", "-c", "kill -" + signal + " --" + groups), Map.of()).succeeds();
  }
}
