package carpool.cli.job;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Journal;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the job or the night that the user means, or throws a {@link UserError}. */
public record Lookup(Journal journal) {
  /** As many as `carpool history` shows. */
  private static final int MIN_ID_CHARS = 8;

  public JobRecord job(String name) {
    return journal
        .job(name)
        .orElseThrow(
            () ->
                new UserError(
                    "no job is named " + name + ". `carpool report` lists the last run's."));
  }

  /**
   * @param wanted its name, its run id, at least the first eight characters of its id, or null. The
   *     latest such night is taken.
   */
  public Night night(String wanted) {
    if (wanted == null) {
      return journal
          .lastNight()
          .orElseThrow(
              () -> new UserError("nothing has run on this pool yet. Start with `carpool run`."));
    }
    return nights(wanted).get(0);
  }

  /** As {@link #night}, but all the nights of a run id, with the latest first. */
  public List<Night> nights(String wanted) {
    return allAmong(journal.history().nights(Integer.MAX_VALUE), wanted);
  }

  /** The latest of those {@link #nights} that has the job, or else the latest of all. */
  public Night nightWith(String job, String wanted) {
    List<Night> meant = nights(wanted);
    return meant.stream()
        .filter(night -> night.jobs().stream().anyMatch(each -> each.name().equals(job)))
        .findFirst()
        .orElse(meant.get(0));
  }

  /** Schedulers give one run id to several nights. A name says nothing about an earlier night. */
  static List<Night> allAmong(List<Night> latestFirst, String wanted) {
    List<Night> ofRun = latestFirst.stream().filter(night -> wanted.equals(night.runId())).toList();
    return ofRun.isEmpty() ? List.of(among(latestFirst, wanted)) : ofRun;
  }

  /**
   * A run id names one run, so it prevails over the name of a later night. A name such as 7 also
   * begins one id in 16, so ids come after names, and short ones do not count.
   */
  static Night among(List<Night> latestFirst, String wanted) {
    return Stream.<Predicate<Night>>of(
            night -> wanted.equals(night.runId()),
            night -> !wanted.isEmpty() && night.name().equals(wanted),
            night -> wanted.length() >= MIN_ID_CHARS && night.id().startsWith(wanted),
            night -> night.shownName().equals(wanted))
        .flatMap(isMeant -> latestFirst.stream().filter(isMeant))
        .findFirst()
        .orElseThrow(
            () -> new UserError("there is no night '" + wanted + "'. See `carpool history`."));
  }
}
