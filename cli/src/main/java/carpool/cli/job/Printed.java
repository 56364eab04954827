package carpool.cli.job;

import carpool.link.RefusedException;
import carpool.node.StoreClient;
import carpool.pool.ApplicationSpec;
import carpool.pool.Job;
import carpool.pool.JobRecord;
import carpool.pool.Pool;
import carpool.pool.StoredFile;
import carpool.pool.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What a complete program printed. */
public final class Printed {
  private Printed() {}

  /** Copies it to the standard output, if there is any. */
  public static void show(Pool pool, Job job) throws IOException {
    Optional<StoredFile> printed =
        pool.journal().job(job.name()).map(JobRecord::output).stream()
            .flatMap(output -> output.files().stream())
            .filter(file -> file.name().equals(ApplicationSpec.PRINTED))
            .findAny();
    if (printed.isEmpty()) {
      return;
    }
    Path copy = Files.createTempFile("carpool-printed", "");
    try (var calls = pool.newCalls(null)) {
      new StoreClient(calls).download(printed.get(), copy);
      Files.copy(copy, System.out);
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
