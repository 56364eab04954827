package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.common.ZnodePaths;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Remembers each run's {@code ${today}}, so that a retry after midnight computes the same day. */
public final class RunDates {
  /** Schedulers give one id to several nights, so a retry must also have a job in common. */
  record Run(List<String> jobs, String today) {}

  record Log(List<Run> runs) {}

  private final History history;
  private final Documents documents;

  RunDates(History history, Documents documents) {
    this.history = history;
    this.documents = documents;
  }

  /**
   * The date of the run's first attempt, which may be this one.
   *
   * @param jobs the names of its jobs
   */
  public LocalDate settle(String runId, List<String> jobs, ZonedDateTime now) {
    return documents.transact(
        null,
        transaction -> {
          Document<Log> log = documents.read(ZnodePaths.of(ZnodePaths.RUN_DATES, runId), Log.class);
          List<Run> runs = new ArrayList<>(log.optional().map(Log::runs).orElse(List.of()));
          for (Run run : runs) {
            if (!Collections.disjoint(run.jobs(), jobs)) {
              return LocalDate.parse(run.today());
            }
          }
          Instant first = firstSubmission(runId, jobs).orElse(now.toInstant());
          LocalDate today = LocalDate.ofInstant(first, now.getZone());
          runs.add(new Run(jobs, today.toString()));
          transaction.put(log, new Log(runs));
          return today;
        });
  }

  /** A first attempt left no date here if it had no run id, or if an earlier release made it. */
  private Optional<Instant> firstSubmission(String runId, List<String> jobs) {
    return history.attemptsAt(runId, jobs).stream()
        .map(night -> Instant.ofEpochMilli(night.submittedAtMillis()))
        .reduce((later, earlier) -> earlier);
  }
}
