package carpool.planner;

import carpool.coding.Pairing;
import carpool.planner.Workload.Job;
import java.util.function.ToDoubleFunction;

/**
 * A pod's night if its largest node is lost at the start, and stays away. See
 * journal/planner-next-night.md.
 */
final class LostNode implements PodLoad {
  /** About so many idle nodes take reducers of one share, and each fetches all of it. */
  private static final int NODES_FETCHING_A_SHARE = 2;

  private final PodNight night;
  private final double lostShare;
  private final double shuffledBytes;
  private final double outputBytes;
  private final Cost remapping;

  LostNode(PodNight night) {
    this.night = night;
    this.lostShare =
        night.pod.members.stream().mapToDouble(it -> night.pod.keyShare(it.node())).max().orElse(0);
    this.shuffledBytes = night.stages().stream().mapToDouble(StageModel::bytes).sum();
    this.outputBytes = night.jobs.stream().mapToDouble(Job::outputBytes).sum();
    // Of the stages that have one receiver in each pair, the lost node has the runs of half.
    this.remapping =
        night.stages().stream()
            .filter(stage -> stage.receivers() == 1)
            .map(stage -> night.costs.mapKeptRunsAgain(stage).times(stage.isOneSided() ? 0.5 : 1))
            .reduce(Cost.NONE, Cost::plus);
  }

  @Override
  public PodNight night() {
    return night;
  }

  /** Its chunks get new copies, and its pair's shares and outputs go to other nodes. */
  @Override
  public Cost cost() {
    double movedBytes =
        night.storedBytes() + (night.pod.isMirrored ? fetchedBytes() + 2 * outputBytes : 0);
    return night.cost().plus(remapping).plus(Cost.ofUnicast(lostShare * movedBytes));
  }

  /**
   * The other nodes share its work. But its partner must receive for both of them at r=2, and in a
   * small pod map for both too. The partner then runs the reducers of both, or sends their shares
   * to nodes that are idle.
   */
  @Override
  public double onBusiestNode(ToDoubleFunction<Cost> measure) {
    double remapped = measure.applyAsDouble(remapping);
    double onOthers = (night.onBusiestNode(measure) + remapped) / Math.max(0.5, 1 - lostShare);
    if (!night.pod.isMirrored) {
      return onOthers;
    }
    boolean isSpared = night.pod.pairs.size() >= Pairing.MIN_PAIRS_TO_SPARE_A_PARTNER;
    double shuffling = 0;
    double onPartner = remapped;
    for (StageModel stage : night.stages()) {
      double amount = measure.applyAsDouble(night.costs.shuffle(stage));
      shuffling += amount;
      onPartner += amount;
      if (stage.isOneSided()) {
        onPartner += isSpared ? measure.applyAsDouble(night.costs.receive(stage)) : amount;
      }
    }
    double reducing = 2 * (measure.applyAsDouble(night.cost()) - shuffling);
    Cost sending = Cost.ofDisk(DiskTraffic.NONE.plusRead(DiskUse.SEND, fetchedBytes(), 0));
    return Math.max(onOthers, onPartner + Math.min(reducing, measure.applyAsDouble(sending)));
  }

  /** As if every node's pair had to give its shares away. */
  private double fetchedBytes() {
    return 2 * NODES_FETCHING_A_SHARE * shuffledBytes;
  }
}
