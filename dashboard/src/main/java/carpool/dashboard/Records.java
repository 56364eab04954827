package carpool.dashboard;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import carpool.metadata.Pool;
import carpool.metadata.index.IndexKey;
import carpool.metadata.index.TableIndex;
import carpool.metadata.jobs.IndexUse;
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
    List<TableIndex> indexes,
    LongSupplier clock) {
  static final Records NONE =
      new Records(null, Set.of(), Map.of(), List.of(), System::currentTimeMillis);

  static Records of(Pool pool, NightRecords night) {
    Map<Integer, DriverAddress> drivers = new TreeMap<>();
    for (int pod : pool.spec().pods()) {
      pool.membership().driver(pod).ifPresent(driver -> drivers.put(pod, driver));
    }
    return new Records(
        night, pool.membership().live(), drivers, pool.indexes().list(), clockOf(pool, night));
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

  List<Snapshot.Index> indexViews() {
    List<IndexUse> uses = night == null ? List.of() : IndexUse.of(night.jobs());
    return indexes.stream()
        .collect(
            groupingBy(
                it -> IndexKey.of(it).toString(), TreeMap::new, summingLong(TableIndex::bytes)))
        .entrySet()
        .stream()
        .map(
            sized -> {
              String name = sized.getKey();
              IndexUse use =
                  uses.stream()
                      .filter(it -> it.index().equals(name))
                      .findAny()
                      .orElse(new IndexUse(name, List.of(), 0, 0));
              return new Snapshot.Index(name, sized.getValue(), use.readers(), use.savedBytes());
            })
        .toList();
  }

  /** Null if there is no night. */
  DeadlineForecast outlook(DriverView drivers, long nowMillis) {
    return night == null ? null : night.outlook(drivers, nowMillis);
  }
}
