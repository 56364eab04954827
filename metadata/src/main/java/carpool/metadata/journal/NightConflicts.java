package carpool.metadata.journal;

import carpool.metadata.client.Documents;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the jobs and nights that a submission would disturb. */
final class NightConflicts {
  private final Journal journal;
  private final Documents documents;
  private final Claims claims;

  NightConflicts(Journal journal, Documents documents, Claims claims) {
    this.journal = journal;
    this.documents = documents;
    this.claims = claims;
  }

  /**
   * A night that has another job under one of this one's names, and is still wanted: it is {@link
   * #claim claimed}, or it was detached and is unfinished. Otherwise a night with an unfinished job
   * that still needs the earlier run of one of this one's jobs, or that this one may not join.
   */
  Optional<Night> inTheWayOf(Night night) {
    List<JobRecord> records = journal.jobs();
    List<JobRecord> open = records.stream().filter(job -> !job.state().finished()).toList();
    Set<String> stranded = strandedBy(night, records);
    stranded.removeAll(upsetBy(night, records));
    Stream<String> needing =
        open.stream()
            .filter(it -> stranded.contains(it.job().name()) || isOtherWorkUnderWay(it, night))
            .map(JobRecord::night);
    return wanted(open)
        .filter(other -> !night.clashesWith(other).isEmpty())
        .findFirst()
        .or(() -> nights(needing).findFirst());
  }

  /**
   * A different night may join a program that is running, since that keeps its tables. One that has
   * yet to start would lose them. And if the night has to wait, it would run the program twice.
   *
   * @throws carpool.metadata.common.UserError if only a run id can tell what the user wants
   */
  void requireNoProgramInDoubt(Night night) {
    if (night.runId() != null || night.jobs().stream().noneMatch(Job::isProgram)) {
      return;
    }
    List<JobRecord> open = journal.jobs().stream().filter(it -> !it.state().finished()).toList();
    for (Night other : wanted(open).filter(it -> it.runId() == null).toList()) {
      List<String> names = other.jobs().stream().map(Job::name).toList();
      List<Job> shared = night.jobs().stream().filter(it -> names.contains(it.name())).toList();
      if (night.repeats(other) || !other.jobs().containsAll(shared)) {
        continue;
      }
      boolean mustWait = !night.clashesWith(other).isEmpty();
      for (JobRecord record : open) {
        boolean isShared = record.job().isProgram() && shared.contains(record.job());
        if (isShared && (mustWait || !record.isRunningProgram())) {
          throw RetryMessages.inAnotherNight(record.job().name(), other);
        }
      }
    }
  }

  private Stream<Night> wanted(List<JobRecord> unfinished) {
    return Stream.concat(
        nights(claims.nights().stream()),
        nights(unfinished.stream().map(JobRecord::night)).filter(Night::detached));
  }

  Stream<Night> nights(Stream<String> ids) {
    return ids.distinct()
        .flatMap(
            id ->
                documents
                    .read(ZnodePaths.of(ZnodePaths.NIGHTS, id), Night.class)
                    .optional()
                    .stream());
  }

  /** The jobs that the night replaces with others, and all that need them, however indirectly. */
  static Set<String> upsetBy(Night night, List<JobRecord> records) {
    Map<String, Job> next = night.jobs().stream().collect(Collectors.toMap(Job::name, job -> job));
    Set<String> upset = new HashSet<>();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (JobRecord record : records) {
        Job job = record.job();
        if (!next.getOrDefault(job.name(), job).equals(job)
            || isOtherWorkUnderWay(record, night)
            || job.needs().values().stream().anyMatch(upset::contains)) {
          grew |= upset.add(job.name());
        }
      }
    }
    return upset;
  }

  /**
   * The jobs outside the night that need one which it gives other tables, however indirectly. It
   * does that to all its jobs but the programs that are running and just join it.
   */
  static Set<String> strandedBy(Night night, List<JobRecord> records) {
    Set<String> own = night.jobs().stream().map(Job::name).collect(Collectors.toSet());
    Set<String> moved = new HashSet<>();
    for (boolean grew = true; grew; ) {
      grew = false;
      for (JobRecord record : records) {
        if (own.contains(record.job().name()) && !record.isRunningProgram()
            || record.job().needs().values().stream().anyMatch(moved::contains)) {
          grew |= moved.add(record.job().name());
        }
      }
    }
    moved.removeAll(own);
    return moved;
  }

  /**
   * Whether the record is an unfinished run under one of the night's names that it may not join.
   */
  private static boolean isOtherWorkUnderWay(JobRecord record, Night night) {
    return !record.state().finished()
        && !record.mayServe(night)
        && night.jobs().stream().anyMatch(job -> job.name().equals(record.job().name()));
  }
}
