package carpool.shuffle.sim;

import carpool.shuffle.health.Setback;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.TaskScheduler;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A reduce stage on the real task scheduler. Both partners of a pair have the pair's rows. */
class ReduceStage implements Work<Integer>, TaskScheduler.Listener<Integer> {
  static final long INPUT_MILLIS = 5_000;

  final PairedPod pod;
  final TaskScheduler<Integer> scheduler;
  final List<Integer> starts = new ArrayList<>();
  final Map<Integer, Integer> ranOn = new HashMap<>();
  final List<Setback> setbacks = new ArrayList<>();
  int pairs;
  int launches;
  long fetchedBytes;
  long startMillis;

  private final int inputs;
  private final long bytes;

  ReduceStage(PairedPod pod, int inputs, long bytes) {
    this.pod = pod;
    this.inputs = inputs;
    this.bytes = bytes;
    this.pairs = pod.nodes / 2;
    this.scheduler = new TaskScheduler<>(pod.tracker, this, this);
  }

  void start() {
    startMillis = pod.events.nowMillis();
    Map<Integer, List<Integer>> owners = new TreeMap<>();
    for (int input = 0; input < inputs; input++) {
      owners.put(
          input, candidates(input).stream().filter(pod.tracker::isAvailable).limit(1).toList());
    }
    scheduler.start(owners);
  }

  boolean hasEnded() {
    return ranOn.size() == inputs;
  }

  /** Returns how long the stage took. */
  long awaitEnd() {
    while (!hasEnded()) {
      pod.runFor(100);
    }
    return pod.events.nowMillis() - startMillis;
  }

  List<Integer> nodesThatRanInputsOfTheVictimsPair() {
    return ranOn.keySet().stream()
        .filter(input -> holders(input).contains(pod.victim))
        .map(ranOn::get)
        .distinct()
        .toList();
  }

  int slownessOf(Task<Integer> task) {
    return task.node() == pod.victim ? pod.victimsSlowness : 1;
  }

  private List<Integer> holders(int input) {
    int owner = input % (2 * pairs);
    return List.of(owner, owner ^ 1);
  }

  @Override
  public int inputs() {
    return inputs;
  }

  @Override
  public long bytes(int input) {
    return bytes;
  }

  @Override
  public List<Integer> candidates(int input) {
    return Stream.concat(holders(input).stream(), IntStream.range(0, pod.nodes).boxed())
        .distinct()
        .toList();
  }

  @Override
  public long bytesToFetch(int input, int node) {
    return holders(input).contains(node) ? 0 : bytes;
  }

  @Override
  public String describe(int input) {
    return "partition " + input;
  }

  @Override
  public void record(Setback setback) {
    setbacks.add(setback);
  }

  @Override
  public void run(List<Task<Integer>> tasks) {
    launches++;
    for (Task<Integer> task : tasks) {
      fetchedBytes += bytesToDeliver(task.inputs(), task.node());
      long millis = task.inputs().size() * INPUT_MILLIS * slownessOf(task);
      pod.executors.submit(
          new Executors.Run(task, millis, false, () -> starts.addAll(task.inputs())));
    }
  }

  @Override
  public void onResult(int input, int node, Integer result) {
    ranOn.put(input, node);
  }

  @Override
  public void onSettled(int input) {}

  @Override
  public void onFailure(StageFailure failure) {
    throw new AssertionError(failure);
  }
}
