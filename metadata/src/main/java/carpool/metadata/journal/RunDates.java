package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.ProgramState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Remembers each run's {@code ${today}}, so that a retry after midnight computes the same day. */
public final class RunDates {
  private static final int MAX_RUNS = 1000;

  /** Schedulers give one id to several nights, so the night's file is part of the key. */
  record Run(String file, String runId, String today) {}

  record Log(List<Run> runs) {}

  private final Journal journal;
  private final Documents documents;

  RunDates(Journal journal, Documents documents) {
    this.journal = journal;
    this.documents = documents;
  }

  /**
   * The date of the run's first attempt, which may be this one.
   *
   * @param file the name of the night file, without its folder
   * @param jobs the names of its jobs
   */
  public LocalDate settle(String file, String runId, List<String> jobs, ZonedDateTime now) {
    return documents.transact(
        null,
        transaction -> {
          Document<Log> log = documents.read(ZnodePaths.RUN_DATES, Log.class);
          List<Run> runs = new ArrayList<>(log.optional().map(Log::runs).orElse(List.of()));
          for (Run run : runs) {
            if (run.file().equals(file) && run.runId().equals(runId)) {
              return LocalDate.parse(run.today());
            }
          }
          Instant first = firstSubmission(runId, jobs).orElse(now.toInstant());
          LocalDate today = LocalDate.ofInstant(first, now.getZone());
          runs.add(new Run(file, runId, today.toString()));
          transaction.put(log, new Log(ProgramState.last(MAX_RUNS, runs)));
          return today;
        });
  }

  /** A first attempt left no date here if it had no run id, or if an earlier release made it. */
  private Optional<Instant> firstSubmission(String runId, List<String> jobs) {
    return journal.jobs().stream()
        .filter(record -> jobs.contains(record.job().name()))
        .map(JobRecord::identity)
        .filter(run -> run.runIds().get(0).equals(runId))
        .flatMap(run -> journal.night(run.nights().get(0)).stream())
        .map(night -> Instant.ofEpochMilli(night.submittedAtMillis()))
        .min(Instant::compareTo);
  }
}
