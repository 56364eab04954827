package carpool.metadata.catalog;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One reading of the catalog and of its {@link TableSnapshots}, which can serve many jobs. */
public final class CatalogView {
  private final List<Table> latest;
  private final List<TableSnapshot> snapshots;
  private final JobStore jobs;

  CatalogView(List<Table> latest, List<TableSnapshot> snapshots, JobStore jobs) {
    this.latest = latest;
    this.snapshots = snapshots;
    this.jobs = jobs;
  }

  public List<Table> latest() {
    return latest;
  }

  /**
   * The loaded tables that the job reads, by name: as they were when its night was submitted, with
   * what the job itself has written since, and the jobs that it needs, however indirectly.
   *
   * <p>A program also sees the tables that others have created since, or it could create one over
   * theirs. Once all jobs of the night have ended, the snapshots go, and this gives the latest
   * tables.
   */
  public List<Table> tablesFor(JobRecord record) {
    List<TableSnapshot> ofNight =
        snapshots.stream().filter(it -> it.night().equals(record.snapshotNight())).toList();
    if (ofNight.isEmpty() || ApplicationSpec.isServer(record.job())) {
      return latest;
    }
    boolean hasWrites = ofNight.stream().anyMatch(snapshot -> !snapshot.writes().isEmpty());
    Writers writers = hasWrites ? Writers.of(record, jobs) : Writers.NONE;
    Map<String, Table> tables = new TreeMap<>();
    latest.forEach(table -> tables.put(table.name(), table));
    for (TableSnapshot snapshot : ofNight) {
      if (!record.job().isProgram()) {
        tables.remove(snapshot.name());
      }
      snapshot.withWritesOf(writers).ifPresent(table -> tables.put(snapshot.name(), table));
    }
    return List.copyOf(tables.values());
  }
}
