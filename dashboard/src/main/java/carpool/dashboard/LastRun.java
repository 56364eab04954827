package carpool.dashboard;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.History;
import carpool.metadata.journal.PastRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * How a job went the last time that it ran in full, under the same name and in the same way.
 *
 * @param runMillis from its start to its end
 * @param poolMillis its part of that night: each moment is divided among the jobs that then ran
 * @param stages how many it had
 */
record LastRun(long runMillis, double poolMillis, int stages) {
  private record Span(long fromMillis, long toMillis) {
    static Span of(Night night, JobRecord job) {
      long endMillis = NightRecords.endedMillis(night, job);
      return new Span(Math.min(job.startedAtMillis(), endMillis), endMillis);
    }

    boolean covers(long millis) {
      return fromMillis <= millis && millis < toMillis;
    }
  }

  /** By name, for those of the night's jobs that have one. It may read the whole history. */
  static Map<String, LastRun> forJobsOf(Night night, History history) {
    Map<String, LastRun> precedents = new HashMap<>();
    history
        .lastRuns(night.jobs().stream().map(Job::name).toList(), run -> isGuide(run, night))
        .forEach((name, run) -> precedents.put(name, of(run)));
    return precedents;
  }

  /** A run that resumed another did only some of the work. */
  static boolean isGuide(PastRun run, Night tonight) {
    Night then = run.night();
    return then.submittedAtMillis() < tonight.submittedAtMillis()
        && then.share() == tonight.share()
        && then.coding() == tonight.coding()
        && run.ran()
        && run.record().state() == JobRecord.State.COMPLETE
        && run.record().figures().mapsReused() == 0;
  }

  static LastRun of(PastRun run) {
    Span own = Span.of(run.night(), run.record());
    List<Span> all =
        run.all().stream()
            .filter(job -> job.startedAtMillis() > 0 && job.state().finished())
            .map(job -> Span.of(run.night(), job))
            .toList();
    long[] changes =
        all.stream()
            .flatMapToLong(span -> LongStream.of(span.fromMillis, span.toMillis))
            .filter(millis -> own.fromMillis <= millis && millis <= own.toMillis)
            .distinct()
            .sorted()
            .toArray();
    double poolMillis = 0;
    for (int i = 1; i < changes.length; i++) {
      long fromMillis = changes[i - 1];
      poolMillis +=
          (double) (changes[i] - fromMillis)
              / all.stream().filter(span -> span.covers(fromMillis)).count();
    }
    return new LastRun(own.toMillis - own.fromMillis, poolMillis, run.record().stages().size());
  }
}
