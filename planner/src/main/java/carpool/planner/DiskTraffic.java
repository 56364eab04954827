package carpool.planner;

import java.util.EnumMap;
import java.util.Map;

/** What some work reads from and writes to the disks of all nodes together. Immutable. */
final class DiskTraffic {
  static final DiskTraffic NONE = new DiskTraffic(Map.of());

  private record Amount(double readBytes, double writtenBytes, double seeks) {
    Amount plus(Amount other) {
      return new Amount(
          readBytes + other.readBytes, writtenBytes + other.writtenBytes, seeks + other.seeks);
    }
  }

  private final Map<DiskUse, Amount> amounts;

  private DiskTraffic(Map<DiskUse, Amount> amounts) {
    this.amounts = amounts;
  }

  DiskTraffic plusRead(DiskUse use, double bytes, double seeks) {
    return plus(new DiskTraffic(Map.of(use, new Amount(bytes, 0, seeks))));
  }

  /** Writes count no seeks, because the kernel collects them into long runs. */
  DiskTraffic plusWritten(DiskUse use, double bytes) {
    return plus(new DiskTraffic(Map.of(use, new Amount(0, bytes, 0))));
  }

  DiskTraffic plus(DiskTraffic other) {
    Map<DiskUse, Amount> sum = new EnumMap<>(DiskUse.class);
    sum.putAll(amounts);
    other.amounts.forEach((use, amount) -> sum.merge(use, amount, Amount::plus));
    return new DiskTraffic(sum);
  }

  /** What is left for the disks if the page cache serves this share of the reads. */
  DiskTraffic withCachedShare(double cachedShare) {
    double missed = 1 - cachedShare;
    Map<DiskUse, Amount> left = new EnumMap<>(DiskUse.class);
    amounts.forEach(
        (use, amount) ->
            left.put(
                use,
                new Amount(amount.readBytes * missed, amount.writtenBytes, amount.seeks * missed)));
    return new DiskTraffic(left);
  }

  double bytes() {
    return amounts.values().stream().mapToDouble(a -> a.readBytes + a.writtenBytes).sum();
  }

  double seeks() {
    return amounts.values().stream().mapToDouble(Amount::seeks).sum();
  }

  Map<DiskUse, Plan.DiskWork> byUse() {
    Map<DiskUse, Plan.DiskWork> work = new EnumMap<>(DiskUse.class);
    amounts.forEach(
        (use, amount) ->
            work.put(
                use,
                new Plan.DiskWork(
                    Math.round(amount.readBytes),
                    Math.round(amount.writtenBytes),
                    Math.round(amount.seeks))));
    return work;
  }
}
