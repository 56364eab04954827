package carpool.planner;

import carpool.planner.Workload.Job;
import java.util.List;
import java.util.Set;

/** What a pod's shuffles and reducers take of the network, the cores and the disks. */
final class PodCosts {
  /** Of blocks of a few hundred rows, as journal/shares.md measured it. */
  private static final double DECODED_BYTES_PER_CPU_SECOND = 300e6;

  /** A job decodes only its own columns of a shared scan. Three of twelve took this much. */
  private static final double DECODED_SHARE_OF_A_SHARED_SCAN = 0.25;

  /** To decode a row and encode it again takes 520 ns there, and it has about 27 bytes. */
  private static final double DIVIDED_BYTES_PER_CPU_SECOND = 52e6;

  private final PodModel pod;
  private final Calibration calibration;
  private final Network network;
  private final Set<String> sharedStages;

  PodCosts(PodModel pod) {
    this.pod = pod;
    this.calibration = pod.shared.calibration();
    this.network = pod.shared.hardware().network();
    this.sharedStages = pod.shared.workload().sharedStages();
  }

  /** From the stage's input until its owners have verified their inboxes and divided them. */
  Cost shuffle(StageModel stage) {
    return tasks(stage.stage().cpuSeconds() * stage.r())
        .plus(frames(stage))
        .plus(divide(stage))
        .plus(Cost.ofUnicast(stage.reportBytes()))
        .plus(Cost.ofDisk(stage.diskTraffic(scannedBytes(stage.stage().tables()))));
  }

  /** What the job shares with no other: reading its shuffles, its last stage, and its output. */
  Cost reduceAndWrite(Job job) {
    boolean twice = isWrittenTwice(job);
    int writers = twice ? 2 : 1;
    Cost cost = tasks(job.cpuSeconds() * writers).plus(twice ? resend(job) : copy(job));
    for (Workload.Stage stage : job.stages()) {
      Cost reading = read(pod.stage(job, stage), pod.partitions(job));
      cost = cost.plus(twice && stage.feedsOutput() ? reading.plus(reading) : reading);
    }
    double spilledBytes = Spills.bytes(pod, job) * writers;
    DiskTraffic disk =
        DiskTraffic.NONE
            .plusRead(DiskUse.SCAN, scannedBytes(job.tables()) * writers, 0)
            .plusWritten(DiskUse.SPILL, spilledBytes)
            .plusRead(DiskUse.SPILL, spilledBytes, 0)
            .plusWritten(DiskUse.OUTPUT, 2 * job.outputBytes())
            .plusRead(DiskUse.OUTPUT, 4 * job.outputBytes(), 0);
    return cost.plus(Cost.ofCpu(Spills.cpuSeconds(spilledBytes))).plus(Cost.ofDisk(disk));
  }

  /** Partners take a share's partitions in turn, so each of them divides all of it. */
  private Cost divide(StageModel stage) {
    double copies = stage.dividedShare() * stage.receivers();
    DiskTraffic disk =
        DiskTraffic.NONE
            .plusRead(DiskUse.DIVIDE, stage.bytes() * copies, stage.pieces() * copies)
            .plusWritten(DiskUse.DIVIDE, stage.dividedBytes());
    return Cost.ofDisk(disk)
        .plus(Cost.ofCpu(stage.bytes() * copies / DIVIDED_BYTES_PER_CPU_SECOND));
  }

  /**
   * A reducer reads its own file of a divided share. Of another share it reads all pieces, in the
   * order of their inputs and with a seek for each. The reducers of one share run at about the same
   * time but not in step, so the page cache serves the later ones as far as it holds a partition
   * for each core.
   */
  private Cost read(StageModel stage, long partitions) {
    double undivided = 1 - stage.dividedShare();
    double others = undivided * (stage.shares().readers() - 1);
    double droppedBytes = stage.bytes() * others;
    double ownBytes = stage.bytes() * undivided + stage.dividedBytes() / stage.receivers();
    double runningBytes = stage.bytes() * pod.cores / partitions;
    DiskTraffic disk =
        DiskTraffic.NONE
            .plusRead(DiskUse.REST_OF_SHARE, droppedBytes, stage.pieces() * others)
            .withCachedShare(Math.min(1, pod.pageCacheBytes / runningBytes))
            .plusRead(DiskUse.REDUCE, ownBytes, stage.pieces() * undivided);
    double decodedBytes = droppedBytes * decodedShare(stage.stage());
    return Cost.ofDisk(disk).plus(Cost.ofCpu(decodedBytes / DECODED_BYTES_PER_CPU_SECOND));
  }

  private double decodedShare(Workload.Stage stage) {
    return sharedStages.contains(stage.id()) ? DECODED_SHARE_OF_A_SHARED_SCAN : 1;
  }

  /** Whether a second node reduces the rows too, instead of being sent a copy of the files. */
  boolean isWrittenTwice(Job job) {
    double resentBytes =
        resent(job).stream().mapToDouble(stage -> stage.sentBytes(network.multicast())).sum();
    return job.stages().stream().anyMatch(Workload.Stage::feedsOutput)
        && pod.prices.twinsPay(job.outputBytes() - resentBytes, pod.onOwnCores(job.cpuSeconds()));
  }

  /**
   * The shuffles that a second writer lacks. A partner that has listened lacks nothing, and in a
   * mirrored pod no other node can decode.
   */
  List<StageModel> resent(Job job) {
    return job.stages().stream()
        .filter(Workload.Stage::feedsOutput)
        .map(stage -> pod.stage(job, stage))
        .filter(stage -> stage.receivers() == 1)
        .map(stage -> pod.isMirrored ? stage.uncoded() : stage)
        .toList();
  }

  private Cost resend(Job job) {
    return resent(job).stream()
        .map(stage -> frames(stage).plus(divide(stage)).plus(Cost.ofDisk(stage.deliveryTraffic())))
        .reduce(Cost.NONE, Cost::plus);
  }

  private Cost copy(Job job) {
    return Cost.ofUnicast(job.outputBytes() * network.wireFactor(calibration));
  }

  private Cost frames(StageModel stage) {
    double onceBytes = (stage.frameBytes() + stage.headerBytes()) * network.wireFactor(calibration);
    double copies =
        stage.frameBytes() == 0 ? 1 : stage.sentBytes(network.multicast()) / stage.frameBytes();
    return new Cost(
        onceBytes * copies,
        network.multicast() && stage.needsMulticast() ? onceBytes : 0,
        onceBytes * (copies - 1),
        0,
        DiskTraffic.NONE);
  }

  private Cost tasks(double taskSeconds) {
    int nodes = pod.members.size();
    return Cost.ofUnicast(nodes * calibration.stageBytesPerNode())
        .plus(
            Cost.ofCpu(
                taskSeconds * calibration.cpuFactor()
                    + nodes * calibration.stageCpuSecondsPerNode()));
  }

  private double scannedBytes(List<String> tables) {
    return tables.stream().mapToDouble(table -> pod.stored(table).bytes).sum();
  }
}
