package carpool.metadata.catalog;

import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The programs whose writes to tables a job sees: itself, and those that it needs, however
 * indirectly.
 *
 * @param runs for those of which only one run counts, that run's {@link JobRecord#snapshotNight}
 */
public record Writers(Set<String> jobs, Map<String, String> runs) {
  static final Writers NONE = new Writers(Set.of(), Map.of());

  static Writers of(JobRecord record, JobStore store) {
    Map<String, String> runs = new HashMap<>();
    record.neededRuns().forEach((job, run) -> runs.put(job, run.snapshotNight()));
    return new Writers(withNeeds(record.job().name(), store), runs);
  }

  /** The same jobs, but of those that {@code job} needs only the runs of that night. */
  Writers asNeededBy(String job, String night, JobStore store) {
    Map<String, String> narrowed = new HashMap<>(runs);
    withNeeds(job, store).forEach(name -> narrowed.put(name, night));
    return new Writers(jobs, narrowed);
  }

  /** An earlier release did not record the run. */
  boolean made(TableSnapshot.Write write) {
    return jobs.contains(write.job())
        && (write.run() == null || runs.getOrDefault(write.job(), write.run()).equals(write.run()));
  }

  /** The names of the job and of all that it needs, however indirectly. */
  public static Set<String> withNeeds(String job, JobStore store) {
    Set<String> names = new HashSet<>();
    addWithNeeds(job, store, names);
    return names;
  }

  private static void addWithNeeds(String job, JobStore store, Set<String> names) {
    if (names.add(job)) {
      store.read(job).text().optional().stream()
          .flatMap(text -> text.needs().values().stream())
          .forEach(needed -> addWithNeeds(needed, store, names));
    }
  }
}
