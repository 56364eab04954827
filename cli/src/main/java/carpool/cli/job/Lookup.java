package carpool.cli.job;

import carpool.pool.JobRecord;
import carpool.pool.Journal;
import carpool.pool.Night;
import carpool.pool.UserError;

/** Finds the job or the night that the user means, or throws a {@link UserError}. */
public record Lookup(Journal journal) {
  public JobRecord job(String name) {
    return journal
        .job(name)
        .orElseThrow(
            () ->
                new UserError(
                    "no job is named " + name + ". `carpool report` lists the last run's."));
  }

  /**
   * @param wanted the start of its id, or its name, or null. The latest such night is taken.
   */
  public Night night(String wanted) {
    if (wanted == null) {
      return journal
          .lastNight()
          .orElseThrow(
              () -> new UserError("nothing has run on this pool yet. Start with `carpool run`."));
    }
    return journal.history().nights(Integer.MAX_VALUE).stream()
        .filter(night -> !wanted.isEmpty())
        .filter(night -> night.name().equals(wanted) || night.id().startsWith(wanted))
        .findFirst()
        .orElseThrow(
            () -> new UserError("there is no night '" + wanted + "'. See `carpool history`."));
  }
}
