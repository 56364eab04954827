package carpool.pool;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the pool must keep, and who may add to it. The leases and jobs are read first: whatever was
 * committed by one that is not listed is among the tables and outputs.
 *
 * @param outputs those that queued and failed jobs kept from earlier runs included. The files
 *     shipped with a job are kept in the same way, and count as one more.
 */
public record Inventory(
    Set<String> leases, Set<String> unfinishedJobs, List<Table> tables, List<Output> outputs) {

  /** A blob appears once for each reference, each with holders of its own. */
  public List<StoredFile> files() {
    return Stream.concat(
            tables.stream().flatMap(table -> table.chunks().stream()),
            outputs.stream().flatMap(output -> output.files().stream()))
        .toList();
  }
}
