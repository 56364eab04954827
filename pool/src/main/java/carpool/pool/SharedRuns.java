package carpool.pool;

import carpool.pool.jobs.ProgramState;
import carpool.pool.jobs.ProgramState.Origin;
import carpool.pool.jobs.ProgramState.SharingNight;
import carpool.pool.jobs.Resubmission;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps track of the nights that share one run of a program, because they have joined it or kept
 * it. Each of them may be retried, and the success of one says nothing about the others.
 */
final class SharedRuns {
  private final Documents documents;

  SharedRuns(Documents documents) {
    this.documents = documents;
  }

  /**
   * The record by which to judge a submission. Its origin has only the earlier nights that bear on
   * it. If the submission is a retry of one of those, the origin has that night's parameters.
   *
   * @param latest the latest record of each job, by name
   */
  JobRecord asSeenBy(
      JobRecord record, Night night, String parameters, Map<String, JobRecord> latest) {
    Origin origin = record == null ? null : record.program().origin();
    if (origin == null || origin.earlierNights().isEmpty()) {
      return record;
    }
    Set<String> submitted = namesIn(night);
    SharingNight last = origin.lastNight(record.night());
    Set<String> added = new HashSet<>(submitted);
    added.removeAll(namesIn(last));
    List<SharingNight> open =
        origin.earlierNights().stream()
            .filter(it -> mayBeRetried(it.outrun() ? aged(it, night) : it, latest))
            .toList();
    List<SharingNight> retried =
        open.stream()
            .filter(it -> it.mayHave(parameters))
            .filter(
                it ->
                    submitted.containsAll(namesIn(it))
                        || namesIn(it).stream().anyMatch(added::contains))
            .toList();
    Origin seen;
    boolean isOutrun = false;
    if (Resubmission.getsOtherArguments(record.job(), night)) {
      // The run is about to be replaced, and must be remembered for the retry of any night.
      seen = origin.withLastNight(last.parameters(), last.awaited() || anyAwaited(open));
      seen = seen.withEarlierNights(open);
    } else if (retried.isEmpty()) {
      List<SharingNight> sharing = open.stream().filter(it -> !it.outrun()).toList();
      seen = origin.withEarlierNights(mayBeRetried(last, latest) ? sharing : List.of());
    } else {
      seen = origin.withLastNight(parameters, last.awaited() || anyAwaited(retried));
      seen = seen.withEarlierNights(open);
      isOutrun = retried.stream().anyMatch(SharingNight::outrun);
    }
    boolean isOver = seen.earlierNights().isEmpty() && hasSucceeded(record);
    JobRecord judged = record.withProgram(record.program().withOrigin(isOver ? null : seen));
    return isOutrun ? Resubmission.asOutrun(judged) : judged;
  }

  /**
   * For a submission that starts a program anew. The nights that had a complete run with these
   * arguments are remembered, so that their retries do not repeat it unasked. A further new run
   * forgets those that are no longer recent, since a night may never be retried.
   */
  JobRecord outrunning(
      JobRecord earlier,
      JobRecord next,
      Night night,
      String parameters,
      Map<String, JobRecord> latest) {
    Origin origin = next.program().origin();
    if (origin == null || earlier.program().origin() == null) {
      return next;
    }
    boolean hadCompleted =
        Resubmission.rowsMayStand(earlier)
            && !hasSucceeded(earlier)
            && !Resubmission.isEditOfAReader(earlier, next.job());
    List<SharingNight> outrun =
        nightsOf(earlier)
            .filter(it -> it.outrun() ? isRecent(it, night) : hadCompleted)
            .filter(it -> mayBeRetried(aged(it, night), latest) && !covers(night, parameters, it))
            .filter(
                it ->
                    read(it).stream()
                        .noneMatch(had -> Resubmission.getsOtherArguments(next.job(), had)))
            .map(SharingNight::asOutrun)
            .toList();
    return next.withProgram(next.program().withOrigin(origin.withEarlierNights(outrun)));
  }

  /** Whether every night that had this very run has succeeded, and its client has said so. */
  private boolean hasSucceeded(JobRecord record) {
    Origin origin = record.program().origin();
    return !origin.awaited()
        && origin.earlierNights().stream().allMatch(SharingNight::outrun)
        && read(origin.lastNight(record.night())).filter(it -> !it.detached()).isPresent();
  }

  /** One that is not recent may be retried only while it has a job that is not complete. */
  private SharingNight aged(SharingNight earlier, Night night) {
    return isRecent(earlier, night) ? earlier : earlier.unawaited();
  }

  private boolean isRecent(SharingNight earlier, Night night) {
    return read(earlier)
        .filter(it -> Resubmission.isRecent(it.submittedAtMillis(), night))
        .isPresent();
  }

  /**
   * For a submission that has joined, kept or refused the earlier record's run. It takes the place
   * of each night whose parameters and jobs it has, and the others are remembered.
   *
   * @param watched the ids of nights whose place it may not take, because it is detached and their
   *     clients still wait. They must be the same for all its programs, or these would disagree on
   *     whether the next submission is a retry.
   */
  JobRecord passedOn(
      JobRecord earlier,
      JobRecord next,
      Night night,
      String parameters,
      Map<String, JobRecord> latest,
      Set<String> watched) {
    Origin origin = next.program().origin();
    if (origin == null || earlier.program().origin() == null) {
      return next;
    }
    List<SharingNight> others =
        nightsOf(earlier)
            .filter(it -> mayBeRetried(it, latest))
            .filter(it -> !covers(night, parameters, it) || watched.contains(it.id()))
            .toList();
    Origin passed = origin.withLastNight(parameters, true).withEarlierNights(others);
    return next.withProgram(next.program().withOrigin(passed));
  }

  /** The ids of the nights whose place this one has not taken only because they were watched. */
  Stream<String> sparedBy(Night night, JobRecord record) {
    Origin origin = record.program().origin();
    if (origin == null || !record.night().equals(night.id())) {
      return Stream.empty();
    }
    return origin.earlierNights().stream()
        .filter(it -> covers(night, origin.parameters(), it))
        .map(SharingNight::id);
  }

  /** The record once a later night has taken the place of these. */
  static JobRecord without(Set<String> nights, JobRecord record) {
    Origin origin = record.program().origin();
    if (origin == null) {
      return record;
    }
    List<SharingNight> others =
        origin.earlierNights().stream().filter(it -> !nights.contains(it.id())).toList();
    return record.withProgram(record.program().withOrigin(origin.withEarlierNights(others)));
  }

  private boolean covers(Night night, String parameters, SharingNight other) {
    return other.mayHave(parameters) && namesIn(night).containsAll(namesIn(other));
  }

  /**
   * The program's state once the night's client has reported success. That of a detached night has
   * only reported the submission, so it is still retried if a job does not complete.
   *
   * @param isLate whether the note is from a client that has exited since. It then says nothing
   *     about nights that may have come after it.
   */
  ProgramState afterSuccess(JobRecord record, Night night, boolean isLate) {
    Origin origin = record.program().origin();
    if (origin == null || !night.detached() && record.state() != JobRecord.State.COMPLETE) {
      return record.program();
    }
    Optional<SharingNight> own =
        nightsOf(record).filter(it -> it.id().equals(night.id())).findAny();
    Set<String> reported =
        nightsOf(record)
            .filter(
                it ->
                    it.id().equals(night.id())
                        || !isLate
                            && !night.detached()
                            && namesIn(night).containsAll(namesIn(it))
                            && own.map(SharingNight::parameters).map(it::mayHave).orElse(true))
            .map(SharingNight::id)
            .collect(Collectors.toSet());
    List<SharingNight> others =
        origin.earlierNights().stream()
            .filter(it -> night.detached() || !reported.contains(it.id()))
            .map(it -> reported.contains(it.id()) ? it.unawaited() : it)
            .toList();
    boolean isLast = reported.contains(record.night());
    if (isLast && others.isEmpty() && !night.detached()) {
      return record.program().withOrigin(null);
    }
    Origin after = origin.withLastNight(origin.parameters(), origin.awaited() && !isLast);
    return record.program().withOrigin(after.withEarlierNights(others));
  }

  private static boolean anyAwaited(List<SharingNight> nights) {
    return nights.stream().anyMatch(SharingNight::awaited);
  }

  private static Stream<SharingNight> nightsOf(JobRecord record) {
    Origin origin = record.program().origin();
    return Stream.concat(
        origin.earlierNights().stream(), Stream.of(origin.lastNight(record.night())));
  }

  private boolean mayBeRetried(SharingNight night, Map<String, JobRecord> latest) {
    return namesIn(night).stream()
        .map(latest::get)
        .anyMatch(job -> night.awaited() || job != null && job.state() != JobRecord.State.COMPLETE);
  }

  /** Empty once the history has forgotten the night. */
  private Set<String> namesIn(SharingNight night) {
    return read(night).map(SharedRuns::namesIn).orElse(Set.of());
  }

  private static Set<String> namesIn(Night night) {
    return night.jobs().stream().map(Job::name).collect(Collectors.toSet());
  }

  private Optional<Night> read(SharingNight night) {
    return documents.read(Paths.of(Paths.NIGHTS, night.id()), Night.class).optional();
  }
}
