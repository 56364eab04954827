package carpool.dashboard;

import carpool.metadata.Pool;
import carpool.metadata.journal.NightClock;
import carpool.metadata.membership.DriverAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * What ZooKeeper holds of the pool and of one night.
 *
 * @param night null if none was ever submitted
 * @param drivers by pod
 * @param clock the present in milliseconds, on the clock that the night's times were taken by
 */
record Records(
    NightRecords night,
    Set<Integer> members,
    Map<Integer, DriverAddress> drivers,
    LongSupplier clock) {
  static final Records NONE = new Records(null, Set.of(), Map.of(), System::currentTimeMillis);

  static Records of(Pool pool, NightRecords night) {
    Map<Integer, DriverAddress> drivers = new TreeMap<>();
    for (int pod : pool.spec().pods()) {
      pool.membership().driver(pod).ifPresent(driver -> drivers.put(pod, driver));
    }
    return new Records(night, pool.membership().live(), drivers, clockOf(pool, night));
  }

  /** Asks ZooKeeper now, so that reading the clock later never blocks. */
  private static LongSupplier clockOf(Pool pool, NightRecords night) {
    if (night == null || night.isFinished()) {
      return System::currentTimeMillis;
    }
    NightClock clock = pool.journal().clock();
    clock.follow(night.night());
    return () -> clock.nowMillis(night.night());
  }

  List<Snapshot.Job> jobs(DriverView drivers, long nowMillis) {
    return night == null ? List.of() : night.views(drivers, nowMillis);
  }

  /** Null if there is no night. */
  DeadlineForecast outlook(DriverView drivers, long nowMillis) {
    return night == null ? null : night.outlook(drivers, nowMillis);
  }
}
