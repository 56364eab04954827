package carpool.metadata.journal;

import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a retry must know of an earlier night of its run, in order to compute the same day. The
 * {@link History} keeps this after it has forgotten the night itself.
 *
 * @param night that night's id
 * @param clocks by job. A job that the night did not plan has another night's clock, or none.
 */
record AttemptTimes(
    String night, long submittedAtMillis, List<String> jobs, Map<String, Decisions.Clock> clocks) {

  /** The forgotten nights of one run id, newest first. */
  record Log(List<AttemptTimes> attempts) {}

  static AttemptTimes of(Night night, List<JobRecord> records) {
    return new AttemptTimes(
        night.id(),
        night.submittedAtMillis(),
        night.jobs().stream().map(Job::name).toList(),
        records.stream()
            .filter(it -> it.decisions() != null && it.decisions().clock() != null)
            .collect(Collectors.toMap(it -> it.job().name(), it -> it.decisions().clock())));
  }
}
