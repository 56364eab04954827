package carpool.dashboard;

import carpool.pool.DriverAddress;
import carpool.pool.Figures;
import carpool.pool.JobRecord;
import carpool.pool.Night;
import carpool.pool.Pool;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * What ZooKeeper holds of the pool and of one night.
 *
 * @param night null if none was ever submitted
 * @param drivers by pod
 */
record Records(
    Night night, List<JobRecord> jobs, Set<Integer> members, Map<Integer, DriverAddress> drivers) {
  static final Records NONE = new Records(null, List.of(), Set.of(), Map.of());

  static Records ofLastNight(Pool pool) {
    Night night = pool.journal().lastNight().orElse(null);
    return of(pool, night, night == null ? List.of() : jobsOf(pool, night));
  }

  static Records of(Pool pool, Night night, List<JobRecord> jobs) {
    Map<Integer, DriverAddress> drivers = new TreeMap<>();
    for (int pod : pool.spec().pods()) {
      pool.membership().driver(pod).ifPresent(driver -> drivers.put(pod, driver));
    }
    return new Records(night, jobs, pool.membership().live(), drivers);
  }

  private static List<JobRecord> jobsOf(Pool pool, Night night) {
    return pool.journal().jobs().stream().filter(job -> job.night().equals(night.id())).toList();
  }

  List<Snapshot.Job> jobs(DriverView drivers) {
    return jobs.stream().map(job -> view(job, drivers)).toList();
  }

  /** Null if there is no night. */
  Outlook outlook(List<Snapshot.Job> views, long nowMillis) {
    return night == null ? null : Outlook.of(night, views, nowMillis);
  }

  private Snapshot.Job view(JobRecord job, DriverView drivers) {
    String name = job.job().name();
    boolean finished = job.state().finished();
    Figures figures = job.figures();
    return new Snapshot.Job(
        name,
        job.state().word(),
        job.posting().hasPod() ? job.posting().pod() : null,
        job.startedAtMillis() == 0 ? null : job.startedAtMillis(),
        finished ? night.submittedAtMillis() + Math.round(job.seconds() * 1000) : null,
        drivers.efforts().getOrDefault(name, 0.0),
        finished ? 1 : drivers.progress().getOrDefault(name, 0.0),
        Objects.requireNonNullElse(job.error(), job.progress()),
        figures.shuffleBytes(),
        figures.computedShuffleBytes(),
        figures.uncodedShuffleBytes(),
        figures.outputCopyBytes());
  }
}
