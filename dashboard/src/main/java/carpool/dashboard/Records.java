package carpool.dashboard;

import carpool.pool.DriverAddress;
import carpool.pool.Pool;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What ZooKeeper holds of the pool and of one night.
 *
 * @param night null if none was ever submitted
 * @param drivers by pod
 */
record Records(NightRecords night, Set<Integer> members, Map<Integer, DriverAddress> drivers) {
  static final Records NONE = new Records(null, Set.of(), Map.of());

  static Records of(Pool pool, NightRecords night) {
    Map<Integer, DriverAddress> drivers = new TreeMap<>();
    for (int pod : pool.spec().pods()) {
      pool.membership().driver(pod).ifPresent(driver -> drivers.put(pod, driver));
    }
    return new Records(night, pool.membership().live(), drivers);
  }

  List<Snapshot.Job> jobs(DriverView drivers, long nowMillis) {
    return night == null ? List.of() : night.views(drivers, nowMillis);
  }

  /** Null if there is no night. */
  Outlook outlook(DriverView drivers, long nowMillis) {
    return night == null ? null : night.outlook(drivers, nowMillis);
  }
}
