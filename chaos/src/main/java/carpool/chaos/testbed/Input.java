package carpool.chaos.testbed;

import carpool.metadata.Pool;
import carpool.metadata.catalog.Table;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.spec.StoredFile;
import java.util.List;

/** What a command reads that may have all its copies in one pod, and be away with it. */
public interface Input {
  /** For a command that must succeed whichever pod is away. */
  Input NONE = pool -> List.of();

  List<StoredFile> files(Pool pool);

  static Input outputOf(String job) {
    return pool ->
        pool.journal()
            .job(job)
            .filter(record -> record.state() == JobRecord.State.COMPLETE)
            .map(record -> record.output().files())
            .orElse(List.of());
  }

  /** Rows that were loaded while a pod was away reach it only later. */
  static Input table(String name) {
    return pool -> pool.catalog().table(name).map(Table::chunks).orElse(List.of());
  }
}
