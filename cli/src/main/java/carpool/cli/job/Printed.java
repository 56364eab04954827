package carpool.cli.job;

import carpool.link.RefusedException;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What a complete program printed. */
public final class Printed {
  private Printed() {}

  /** Copies it to the standard output, if there is any. */
  public static void show(Pool pool, Job job) throws IOException {
    showFrom(0, pool, job);
  }

  /** The same, without the first bytes, which have been shown already. */
  public static void showFrom(long shownBytes, Pool pool, Job job) throws IOException {
    Optional<JobRecord> record = pool.journal().job(job.name());
    if (record.filter(it -> it.program().restoredFrom() != null).isPresent()) {
      System.err.printf(
          "%s had completed in an earlier attempt. A later run has replaced what it printed.%n",
          job.name());
    }
    Optional<StoredFile> printed =
        record.map(JobRecord::output).stream()
            .flatMap(output -> output.files().stream())
            .filter(file -> file.name().equals(ApplicationSpec.PRINTED))
            .findAny();
    if (printed.isEmpty() || printed.get().bytes() <= shownBytes) {
      return;
    }
    Path copy = Files.createTempFile("carpool-printed", "");
    try (var calls = pool.newCalls(null)) {
      new StoreClient(calls).download(printed.get(), copy);
      try (var in = Files.newInputStream(copy)) {
        in.skipNBytes(shownBytes);
        in.transferTo(System.out);
      }
      System.out.flush();
    } catch (RefusedException e) {
      throw new UnavailableException(
          "%s is complete, but what it printed could not be fetched: %s. `carpool get` tries again"
              .formatted(job.name(), e.getMessage()),
          e);
    } finally {
      Files.delete(copy);
    }
  }
}
