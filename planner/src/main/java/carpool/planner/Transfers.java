package carpool.planner;

import carpool.coding.Member;
import carpool.planner.Plan.Transfer;
import carpool.planner.Workload.Job;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** What it costs to load the tables before a night, and to fetch its outputs afterwards. */
record Transfers(Hardware hardware, Calibration calibration, List<PodNight> pods) {
  /** One client, as journal/load.md measured it. */
  private static final double LOADER_BYTES_PER_SECOND = 65e6;

  private static final double LOADER_START_SECONDS = 5;

  /** One multicast reaches a batch's holders in every pod. Without it, each is sent its copy. */
  Transfer load(Workload workload) {
    double tableBytes = workload.tableBytes().values().stream().mapToDouble(bytes -> bytes).sum();
    double allCopies = pods.stream().mapToDouble(PodNight::storedBytes).sum();
    Transfer intoPool =
        transfer(hardware.network().multicast() ? tableBytes : allCopies, PodNight::storedBytes);
    double loaderSeconds = tableBytes / LOADER_BYTES_PER_SECOND / hardware.loaders();
    return new Transfer(
        intoPool.linkBytes(),
        Math.max(intoPool.seconds(), loaderSeconds)
            + LOADER_START_SECONDS * workload.tableBytes().size());
  }

  /** By clients that are many enough not to be the limit. */
  Transfer fetch() {
    ToDoubleFunction<PodNight> outputBytes =
        night -> night.jobs.stream().mapToDouble(Job::outputBytes).sum();
    return transfer(pods.stream().mapToDouble(outputBytes).sum(), outputBytes);
  }

  /**
   * @param podBytes what passes through the cards and the disks of a pod's nodes
   */
  private Transfer transfer(double payloadBytes, ToDoubleFunction<PodNight> podBytes) {
    double linkBytes = payloadBytes * hardware.network().wireFactor(calibration);
    double seconds = linkBytes / hardware.network().linkBytesPerSecond();
    for (PodNight night : pods) {
      double bytes = podBytes.applyAsDouble(night);
      for (Member member : night.pod.members) {
        Speeds speeds = night.pod.machine(member.node()).speeds();
        double slower = Math.min(speeds.diskBytesPerSecond(), speeds.cardBytesPerSecond());
        seconds = Math.max(seconds, bytes * night.pod.keyShare(member.node()) / slower);
      }
    }
    return new Transfer(Math.round(linkBytes), seconds);
  }
}
