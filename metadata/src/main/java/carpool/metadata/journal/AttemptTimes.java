package carpool.metadata.journal;

import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a retry must know of an earlier night of its run, in order to compute the same day. The
 * {@link History} keeps this after it has forgotten the night itself.
 *
 * @param night that night's id
 * @param clocks by job. A job that the night did not plan has another night's clock, or none.
 * @param endedAtMillis for each job that another needs or that has written, by the pool's clock
 */
record AttemptTimes(
    String night,
    long submittedAtMillis,
    List<String> jobs,
    Map<String, Decisions.Clock> clocks,
    Map<String, Long> endedAtMillis) {

  /** The forgotten nights of one run id, newest first. */
  record Log(List<AttemptTimes> attempts) {}

  /**
   * @param storedAtMillis when ZooKeeper stored the night, from which its jobs' seconds count
   */
  static AttemptTimes of(Night night, long storedAtMillis, List<JobRecord> records) {
    Set<String> needed =
        night.jobs().stream()
            .flatMap(job -> job.needs().values().stream())
            .collect(Collectors.toSet());
    return new AttemptTimes(
        night.id(),
        night.submittedAtMillis(),
        night.jobs().stream().map(Job::name).toList(),
        records.stream()
            .filter(it -> it.decisions() != null && it.decisions().clock() != null)
            .collect(Collectors.toMap(it -> it.job().name(), it -> it.decisions().clock())),
        records.stream()
            .filter(it -> needed.contains(it.job().name()) || !it.program().writes().isEmpty())
            .collect(
                Collectors.toMap(
                    it -> it.job().name(),
                    it -> storedAtMillis + Math.round(it.seconds() * 1000))));
  }

  /**
   * A time after the ends of those jobs. It adds a millisecond for each, so that the jobs of a
   * chain that this night never came to keep their order.
   */
  Instant after(Set<String> needs) {
    long last =
        needs.stream()
            .map(endedAtMillis::get)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(submittedAtMillis);
    return Instant.ofEpochMilli(last + needs.size());
  }
}
