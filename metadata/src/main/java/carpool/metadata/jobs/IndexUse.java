package carpool.metadata.jobs;

import carpool.metadata.metrics.KeptRunsReport;
import carpool.metadata.metrics.StageReport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What some jobs had of one index.
 *
 * @param index as users name it
 * @param savedBytes of the runs that they read in place of shuffling. Jobs that read them in one
 *     stage would have shared a shuffle too, so they count once.
 * @param shuffledBytes on the link, for the rows that it lacked
 */
public record IndexUse(String index, List<String> readers, long savedBytes, long shuffledBytes) {

  /** In the order of the indexes' names. */
  public static List<IndexUse> of(List<JobRecord> jobs) {
    Map<String, IndexUse> uses = new TreeMap<>();
    Set<String> counted = new HashSet<>();
    for (JobRecord job : jobs) {
      for (StageReport stage : job.stages()) {
        KeptRunsReport runs = stage.keptRuns();
        if (runs != null && runs.index() != null) {
          var use =
              new IndexUse(
                  runs.index(),
                  List.of(job.job().name()),
                  counted.add(stage.id()) ? runs.reusedBytes() : 0,
                  stage.figures().shuffleBytes());
          uses.merge(runs.index(), use, IndexUse::plus);
        }
      }
    }
    return List.copyOf(uses.values());
  }

  private IndexUse plus(IndexUse other) {
    return new IndexUse(
        index,
        Stream.concat(readers.stream(), other.readers.stream()).distinct().toList(),
        savedBytes + other.savedBytes,
        shuffledBytes + other.shuffledBytes);
  }
}
