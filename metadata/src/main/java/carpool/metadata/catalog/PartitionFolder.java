package carpool.metadata.catalog;

import java.util.List;

/**
 * A Hive-style folder that a run of a segment's rows was loaded from.
 *
 * @param path such as {@code day=2026-03-01/region=north}, escaped as Hive does. Each value is what
 *     casting the column to a string gives in UTC. It is empty for files that are in no such
 *     folder.
 * @param fileStamps by which a later append knows its files: see {@link
 *     carpool.metadata.catalog.LoadHistory}
 */
public record PartitionFolder(String path, long rows, List<Long> fileStamps) {
  public PartitionFolder {
    fileStamps = List.copyOf(fileStamps);
  }
}
