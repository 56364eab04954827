package carpool.shuffle.health;

import carpool.link.Digest;
import carpool.link.Meter;
import carpool.shuffle.protocol.KeptStages;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.SweepStages;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a pod's nodes which stages are in use. Sweeps are numbered, so a node ignores a late one.
 */
public final class StageSweeper {
  private final NodeTracker pod;
  private final Meter control;
  private long sweeps;

  StageSweeper(NodeTracker pod, Meter control) {
    this.pod = pod;
    this.control = control;
  }

  /**
   * Tells the nodes that answer which stages are in use. They may evict any other.
   *
   * @param keepMillis for how long after its last use a stage is kept, or 0 for no limit
   */
  public void sweep(List<Digest> inUse, long keepMillis) {
    sendSweep(inUse, keepMillis, false);
  }

  /**
   * Like {@link #sweep}, and completes with the stages that are left, unless too few nodes answer.
   */
  public CompletableFuture<Optional<Set<Digest>>> sweepAndList(
      List<Digest> inUse, long keepMillis) {
    Set<Digest> kept = new HashSet<>();
    boolean isMostlyUp = 2 * pod.network().reachableMembers().size() > pod.members().size();
    return CompletableFuture.allOf(
            sendSweep(inUse, keepMillis, true).stream()
                .map(call -> call.thenApply(answer -> Messages.parse(KeptStages.parser(), answer)))
                .map(call -> call.thenApply(KeptStages::getStagesList))
                .map(
                    call ->
                        call.thenAccept(ids -> ids.forEach(id -> kept.add(Messages.digest(id)))))
                .toArray(CompletableFuture<?>[]::new))
        .handle((done, failure) -> Optional.of(kept).filter(it -> isMostlyUp && failure == null));
  }

  private List<CompletableFuture<byte[]>> sendSweep(
      List<Digest> inUse, long keepMillis, boolean listsKept) {
    SweepStages.Builder sweep =
        SweepStages.newBuilder()
            .setEpoch(pod.epoch())
            .setSequence(++sweeps)
            .addAllInUse(inUse.stream().map(Messages::bytes).toList())
            .setKeepMillis(keepMillis)
            .setListsKept(listsKept);
    return pod.network().reachableMembers().stream()
        .map(node -> pod.call(node, Messages.request().setSweepStages(sweep), control))
        .toList();
  }
}
