package carpool.shuffle.coordinator;

import carpool.coding.Member;
import carpool.coding.OutputHolders;
import carpool.coding.Ownership;
import carpool.shuffle.health.Pod;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.tasks.TaskScheduler;
import carpool.shuffle.tasks.Work;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Decides whether a publication uses twins, and runs them. They are only an offer: a part whose
 * twin fails, lags or writes other bytes is copied as usual.
 */
final class ReplicaWriters implements TaskScheduler.Listener<Part> {
  private static final int SAMPLE_ONE_IN = 8;

  private final Pod pod;
  private final Work<Part> work;
  private final ReplicaWriterInput twinning;
  private final boolean isNeeded;
  private final ShuffleMetrics tally;
  private final TaskScheduler.Listener<Part> publication;
  private final IntConsumer secure;
  private final TaskScheduler<Part> dispatch;
  private final BitSet written = new BitSet();
  private final BitSet twinIsOver = new BitSet();
  private long sampledInputBytes;
  private long sampledOutputBytes;
  private boolean decided;

  /** {@code secure} is given an input once it is written and its twin, if any, is over. */
  ReplicaWriters(
      Pod pod,
      Work<Part> work,
      ReplicaWriterInput twinning,
      boolean isNeeded,
      ShuffleMetrics tally,
      TaskScheduler.Listener<Part> publication,
      IntConsumer secure) {
    this.pod = pod;
    this.work = work;
    this.twinning = twinning;
    this.isNeeded = isNeeded;
    this.tally = tally;
    this.publication = publication;
    this.secure = secure;
    this.dispatch = new TaskScheduler<>(pod, work, this);
  }

  /** The input has been written by its owner, whose tasks have taken this long so far. */
  void onWritten(int input, long partBytes, long taskMillis) {
    written.set(input);
    sampledInputBytes += work.bytes(input) + 1;
    sampledOutputBytes += partBytes;
    if (twinIsOver.get(input)) {
      secure.accept(input);
    } else if (!decided && written.cardinality() * SAMPLE_ONE_IN >= work.inputs()) {
      decided = true;
      decide(taskMillis);
    }
  }

  private void decide(long taskMillis) {
    double scale =
        IntStream.range(0, work.inputs()).mapToDouble(input -> work.bytes(input) + 1).sum()
            / sampledInputBytes;
    boolean pays = twinning.pays((long) (sampledOutputBytes * scale), (long) (taskMillis * scale));
    List<Integer> twins = pays && !pod.availableMembers().isEmpty() ? choose() : List.of();
    if (twins.isEmpty() || twins.contains(Ownership.NONE)) {
      giveUp();
      return;
    }
    twins = twinning.regroup(twins);
    Map<Integer, List<Integer>> nodesByInput = new TreeMap<>();
    for (int input = 0; input < twins.size(); input++) {
      nodesByInput.put(input, List.of(twins.get(input)));
    }
    pod.onLoop(twinning.supply(twins))
        .whenComplete(
            (wireBytes, failure) -> {
              if (failure == null) {
                tally.copyBytes += wireBytes;
                dispatch.offer(nodesByInput);
              } else {
                giveUp();
              }
            });
  }

  private List<Integer> choose() {
    int[] owners = IntStream.range(0, work.inputs()).map(i -> work.candidates(i).get(0)).toArray();
    List<Member> live = pod.availableMembers();
    int[] twins =
        isNeeded
            ? OutputHolders.twins(owners, live, pod::areApart)
            : Ownership.twins(owners, live, pod::areApart);
    return Arrays.stream(twins).boxed().toList();
  }

  private void giveUp() {
    IntStream.range(0, work.inputs()).forEach(this::onSettled);
  }

  void stop() {
    dispatch.stop();
  }

  @Override
  public void onResult(int input, int node, Part part) {
    publication.onResult(input, node, part);
  }

  @Override
  public void onSettled(int input) {
    if (!twinIsOver.get(input)) {
      twinIsOver.set(input);
      if (written.get(input)) {
        secure.accept(input);
      }
    }
  }

  @Override
  public void onFailure(StageFailure failure) {
    giveUp();
  }
}
