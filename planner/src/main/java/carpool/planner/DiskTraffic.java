package carpool.planner;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** What some work reads from and writes to the files of all nodes together. Immutable. */
final class DiskTraffic {
  static final DiskTraffic NONE = new DiskTraffic(Map.of());

  /**
   * @param cachedBytes the part of the reads that the page cache serves
   * @param seeks those of the other reads
   */
  private record Amount(double readBytes, double cachedBytes, double writtenBytes, double seeks) {
    Amount plus(Amount other) {
      return new Amount(
          readBytes + other.readBytes,
          cachedBytes + other.cachedBytes,
          writtenBytes + other.writtenBytes,
          seeks + other.seeks);
    }

    Amount times(double factor) {
      return new Amount(
          readBytes * factor, cachedBytes * factor, writtenBytes * factor, seeks * factor);
    }

    Amount withCachedShare(double share) {
      double cached = cachedBytes + (readBytes - cachedBytes) * share;
      return new Amount(readBytes, cached, writtenBytes, seeks * (1 - share));
    }
  }

  private final Map<DiskUse, Amount> amounts;

  private DiskTraffic(Map<DiskUse, Amount> amounts) {
    this.amounts = amounts;
  }

  DiskTraffic plusRead(DiskUse use, double bytes, double seeks) {
    return plus(new DiskTraffic(Map.of(use, new Amount(bytes, 0, 0, seeks))));
  }

  /** For what is read again as soon as it has been written. */
  DiskTraffic plusCachedRead(DiskUse use, double bytes) {
    return plus(new DiskTraffic(Map.of(use, new Amount(bytes, bytes, 0, 0))));
  }

  /** Writes count no seeks, because the kernel collects them into long runs. */
  DiskTraffic plusWritten(DiskUse use, double bytes) {
    return plus(new DiskTraffic(Map.of(use, new Amount(0, 0, bytes, 0))));
  }

  DiskTraffic plus(DiskTraffic other) {
    Map<DiskUse, Amount> sum = new EnumMap<>(DiskUse.class);
    sum.putAll(amounts);
    other.amounts.forEach((use, amount) -> sum.merge(use, amount, Amount::plus));
    return new DiskTraffic(sum);
  }

  /** The same, if the page cache serves this share of the reads that so far reach the disks. */
  DiskTraffic withCachedShare(double share) {
    return map(amount -> amount.withCachedShare(share));
  }

  DiskTraffic times(double factor) {
    return map(amount -> amount.times(factor));
  }

  private DiskTraffic map(UnaryOperator<Amount> change) {
    Map<DiskUse, Amount> changed = new EnumMap<>(DiskUse.class);
    amounts.forEach((use, amount) -> changed.put(use, change.apply(amount)));
    return new DiskTraffic(changed);
  }

  /** What reaches the disks. */
  double diskBytes() {
    return amounts.values().stream()
        .mapToDouble(it -> it.readBytes - it.cachedBytes + it.writtenBytes)
        .sum();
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
                    Math.round(amount.cachedBytes),
                    Math.round(amount.writtenBytes),
                    Math.round(amount.seeks))));
    return work;
  }
}
