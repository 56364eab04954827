package carpool.pool;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the pool must keep, and who may add to it. The leases and jobs are read first: whatever was
 * committed by one that is not listed is among the tables and outputs.
 *
 * @param tables the latest, and the older versions that unfinished nights read
 * @param outputs their files, those that queued and failed jobs kept from earlier runs included
 * @param shipped the files that came with jobs
 */
public record Inventory(
    Set<String> leases,
    Set<String> unfinishedJobs,
    List<Table> tables,
    List<StoredFile> outputs,
    List<StoredFile> shipped) {

  /** A blob appears once for each reference, each with holders of its own. */
  public List<StoredFile> files() {
    Stream<StoredFile> chunks = tables.stream().flatMap(table -> table.chunks().stream());
    return Stream.concat(chunks, Stream.concat(outputs.stream(), shipped.stream())).toList();
  }
}
