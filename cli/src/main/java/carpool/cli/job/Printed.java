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
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** What a complete program printed. */
public final class Printed {
  private Printed() {}

  /** Copies it to the standard output, if there is any. */
  public static void show(Pool pool, Job job) throws IOException {
    read(pool, job, in -> in.transferTo(System.out));
    System.out.flush();
  }

  /** Takes all that a program has printed. */
  public interface Reader {
    void read(InputStream printed) throws IOException;
  }

  /** The reader is not called if a later run has replaced it. */
  public static void read(Pool pool, Job job, Reader reader) throws IOException {
    Optional<JobRecord> record = pool.journal().job(job.name());
    if (record.filter(it -> it.program().restoredFrom() != null).isPresent()) {
      System.err.printf(
          "%s had completed in an earlier attempt. A later run has replaced what it printed.%n",
          job.name());
      return;
    }
    Optional<StoredFile> printed =
        record.map(JobRecord::output).stream()
            .flatMap(output -> output.files().stream())
            .filter(file -> file.name().equals(ApplicationSpec.PRINTED))
            .findAny();
    if (printed.isEmpty()) {
      reader.read(InputStream.nullInputStream());
      return;
    }
    Path copy = Files.createTempFile("carpool-printed", "");
    try (var calls = pool.newCalls(null)) {
      new StoreClient(calls).download(printed.get(), copy);
      try (var in = Files.newInputStream(copy)) {
        reader.read(in);
      }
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
