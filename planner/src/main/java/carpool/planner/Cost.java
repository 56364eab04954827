package carpool.planner;

/**
 * What some work takes of the network, the cores and the disks.
 *
 * @param linkBytes all that crosses the link
 * @param multicastBytes the part of that which is multicast, so that other nodes' cards hear it too
 * @param repeatedBytes the part of that which repeats a frame, because there is no multicast
 */
record Cost(
    double linkBytes,
    double multicastBytes,
    double repeatedBytes,
    double cpuSeconds,
    DiskTraffic disk) {
  static final Cost NONE = new Cost(0, 0, 0, 0, DiskTraffic.NONE);

  static Cost ofUnicast(double linkBytes) {
    return new Cost(linkBytes, 0, 0, 0, DiskTraffic.NONE);
  }

  static Cost ofCpu(double cpuSeconds) {
    return new Cost(0, 0, 0, cpuSeconds, DiskTraffic.NONE);
  }

  static Cost ofDisk(DiskTraffic disk) {
    return new Cost(0, 0, 0, 0, disk);
  }

  Cost times(double factor) {
    return new Cost(
        linkBytes * factor,
        multicastBytes * factor,
        repeatedBytes * factor,
        cpuSeconds * factor,
        disk.times(factor));
  }

  Cost plus(Cost other) {
    return new Cost(
        linkBytes + other.linkBytes,
        multicastBytes + other.multicastBytes,
        repeatedBytes + other.repeatedBytes,
        cpuSeconds + other.cpuSeconds,
        disk.plus(other.disk));
  }
}
