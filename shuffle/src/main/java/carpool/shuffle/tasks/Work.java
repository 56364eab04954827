package carpool.shuffle.tasks;

import carpool.shuffle.health.Setback;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** A stage's inputs, and the engine that runs tasks on them. {@code R} is what one input gives. */
public interface Work<R> {
  int inputs();

  /** About how many stored bytes the input has. */
  long bytes(int input);

  /** The processor time that the input took in the last task that gave its result, if known. */
  default long cpuNanos(int input) {
    return 0;
  }

  /**
   * Whether a task may find its work done already. Those that do not are then no stragglers beside
   * it.
   */
  default boolean mayBeDoneAlready() {
    return false;
  }

  /** The nodes that can run it, best first, whether or not they are up. */
  List<Integer> candidates(int input);

  /** It may be much quicker than listing all of a wide pod's nodes. */
  default int firstCandidate(int input) {
    return candidates(input).get(0);
  }

  /** About how many bytes of shuffled rows the node would have to fetch to run it. */
  default long bytesToFetch(int input, int node) {
    return 0;
  }

  /**
   * What a task with these inputs would put on the link if it ran on the node. That includes rows
   * that travel with theirs, and not what the node has been sent for other tasks.
   */
  default long bytesToDeliver(List<Integer> inputs, int node) {
    return inputs.stream().mapToLong(input -> bytesToFetch(input, node)).sum();
  }

  /** Would the shuffles that these inputs read keep P6 if the node fetched their rows too? */
  default boolean canAffordToDeliver(List<Integer> inputs, int node) {
    return true;
  }

  /** Counts the rows as fetched, for a task that is about to be launched together with others. */
  default void reserveDelivery(int input, int node) {}

  /** For messages, such as "chunk 7 of table scans". */
  String describe(int input);

  /** A sentence on the key that has most of the input's rows, if it has keys. It may run a task. */
  default CompletableFuture<Optional<String>> describeLargestKey(int input) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  default Reruns reruns() {
    return Reruns.FREELY;
  }

  /**
   * Whether an input may be run a second time although nothing has failed: as a speculative copy,
   * after its task was preempted, or because another input of that task has thrown.
   */
  default boolean mayBeDuplicated() {
    return reruns() == Reruns.FREELY;
  }

  /** How often an input's task may start and then throw or be lost, if the job has said so. */
  default OptionalInt maxTries() {
    return OptionalInt.empty();
  }

  /** Whether its queue's cap keeps tasks from starting, so that idle nodes are not to blame. */
  default boolean isHeldBack() {
    return false;
  }

  /** For the report. The setback is brought up to date until its inputs have results again. */
  default void record(Setback setback) {}

  /** Starts the tasks and returns. Each must in the end finish or fail, unless its node hangs. */
  void run(List<Task<R>> tasks);
}
