package carpool.cli;

import carpool.pool.Job;
import carpool.pool.JobRecord;
import carpool.pool.Journal;
import carpool.pool.Json;
import carpool.pool.Night;
import carpool.pool.UserError;
import carpool.pool.jobs.Resubmission;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ExitCode;

/** Looks at the files that complete programs have read, if a night may be a retry of theirs. */
final class RetriedInputs {
  private static final String MAIN = "carpool.spark.hadoop.InputListingMain";

  private RetriedInputs() {}

  /** The digests of those paths that this machine can list. */
  static Map<String, String> listingsFor(Night night, Journal journal)
      throws IOException, InterruptedException {
    List<String> paths =
        night.jobs().stream()
            .filter(Job::isProgram)
            .flatMap(job -> journal.job(job.name()).stream())
            .flatMap(
                earlier ->
                    Resubmission.inputsToCompare(earlier, night)
                        .filter(inputs -> awaitsARetry(earlier, journal))
                        .stream())
            .flatMap(inputs -> inputs.listings().keySet().stream())
            .distinct()
            .toList();
    if (paths.isEmpty()) {
      return Map.of();
    }
    Path file = Files.createTempFile("carpool-inputs", ".json");
    try {
      Files.write(file, Json.toBytes(paths));
      if (Child.runWithHadoop(MAIN, List.of(file.toString())) != ExitCode.OK) {
        throw new UserError(
            "nothing was submitted, because the files that its programs have read could not be"
                + " compared. Try again.");
      }
      return Json.MAPPER.readValue(file.toFile(), new TypeReference<>() {});
    } finally {
      Files.delete(file);
    }
  }

  /** A detached night that has succeeded does not, though no client has recorded that. */
  private static boolean awaitsARetry(JobRecord program, Journal journal) {
    return program.program().origin().awaited()
        || !program.program().origin().earlierNights().isEmpty()
        || journal.night(program.night()).stream()
            .flatMap(night -> night.jobs().stream())
            .flatMap(job -> journal.job(job.name()).stream())
            .anyMatch(record -> record.state() != JobRecord.State.COMPLETE);
  }
}
