package carpool.planner;

import carpool.coding.Member;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** For how long a night would keep each resource busy: of the nodes' own, that of the busiest. */
final class BusyTimes {
  private final Hardware hardware;
  private final Map<Resource, Double> seconds = new EnumMap<>(Resource.class);

  private DiskTraffic disk = DiskTraffic.NONE;

  BusyTimes(Hardware hardware, List<PodNight> pods, int jobsAtOnce) {
    this.hardware = hardware;
    Cost total = pods.stream().map(PodNight::cost).reduce(Cost.NONE, Cost::plus);
    seconds.put(Resource.LINK, total.linkBytes() / hardware.network().linkBytesPerSecond());
    seconds.put(Resource.CORES, total.cpuSeconds() / hardware.coreSpeed() / hardware.realCores());
    for (PodNight night : pods) {
      addCores(night);
      addDisks(night, new Footprint(night, jobsAtOnce).cachedShare());
      addCards(night, total.multicastBytes());
    }
  }

  Map<Resource, Double> seconds() {
    return seconds;
  }

  /** Of all pods together. */
  DiskTraffic disk() {
    return disk;
  }

  private void addCores(PodNight night) {
    double cpuSeconds = night.onBusierSide(Cost::cpuSeconds) / hardware.coreSpeed();
    for (Member member : night.pod.members) {
      double share = night.pod.keyShare(member.node());
      atLeast(Resource.CORES, share * cpuSeconds / night.pod.machine(member.node()).cores());
    }
  }

  private void addDisks(PodNight night, double cachedShare) {
    disk = disk.plus(night.cost().disk().withCachedShare(cachedShare));
    double bytes = night.onBusierSide(it -> it.disk().withCachedShare(cachedShare).diskBytes());
    double seeks = night.onBusierSide(it -> it.disk().withCachedShare(cachedShare).seeks());
    for (Member member : night.pod.members) {
      Speeds speeds = night.pod.machine(member.node()).speeds();
      // The scrubber reads all night, at its own pace, and takes its turns among the other reads.
      double scrubbing =
          (1 - cachedShare)
              * Limits.SCRUB_BYTES_PER_SECOND_DURING_JOBS
              / speeds.diskBytesPerSecond();
      double ownSeconds = night.pod.keyShare(member.node()) * speeds.diskSeconds(bytes, seeks);
      atLeast(Resource.DISKS, ownSeconds * (1 + scrubbing));
    }
  }

  /** A card hears every frame that is sent to an address that it has joined, whoever it is for. */
  private void addCards(PodNight night, double multicastBytesOfAllPods) {
    Cost cost = night.cost();
    for (Member member : night.pod.members) {
      double share = night.pod.keyShare(member.node());
      double multicastHeard =
          hardware.network().snooping()
              ? cost.multicastBytes() * night.pod.heardShare()
              : multicastBytesOfAllPods;
      double heardBytes = multicastHeard + share * (cost.linkBytes() - cost.multicastBytes());
      double sentBytes = share * cost.linkBytes();
      Speeds speeds = night.pod.machine(member.node()).speeds();
      atLeast(Resource.CARDS, Math.max(sentBytes, heardBytes) / speeds.cardBytesPerSecond());
    }
  }

  private void atLeast(Resource resource, double busySeconds) {
    seconds.merge(resource, busySeconds, Math::max);
  }
}
