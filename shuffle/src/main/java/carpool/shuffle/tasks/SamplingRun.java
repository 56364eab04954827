package carpool.shuffle.tasks;

import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Runs a few of a stage's inputs, once each, to learn what the stage will cost. */
public final class SamplingRun<R> implements TaskScheduler.Listener<R> {
  private final Map<Integer, R> results = new TreeMap<>();
  private final CompletableFuture<Map<Integer, R>> done = new CompletableFuture<>();
  private final int count;

  private SamplingRun(int count) {
    this.count = count;
  }

  /**
   * Completes with a result for each of the inputs, of which there is at least one. To stop the
   * run, complete the future exceptionally, on the loop.
   */
  public static <R> CompletableFuture<Map<Integer, R>> run(
      NodeTracker pod, Work<R> work, List<Integer> inputs) {
    Map<Integer, List<Integer>> anywhere = new TreeMap<>();
    inputs.forEach(input -> anywhere.put(input, new ArrayList<>()));
    SamplingRun<R> sampling = new SamplingRun<>(anywhere.size());
    TaskScheduler<R> scheduler = new TaskScheduler<>(pod, work, sampling);
    sampling.done.whenComplete((results, failure) -> scheduler.stop());
    scheduler.start(anywhere);
    return sampling.done;
  }

  @Override
  public void onResult(int input, int node, R result) {
    results.put(input, result);
    if (results.size() == count) {
      done.complete(new TreeMap<>(results));
    }
  }

  @Override
  public void onSettled(int input) {}

  @Override
  public void onFailure(StageFailure failure) {
    done.completeExceptionally(failure);
  }
}
