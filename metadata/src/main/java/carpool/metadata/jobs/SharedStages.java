package carpool.metadata.jobs;

import java.util.List;

/**
 * The scans that a run of a job shared with other jobs. A later run has the same stages only if it
 * is laid out with those jobs, and this tells any driver where to find them.
 *
 * @param night the id of the night whose jobs gave the stages their columns and filters
 * @param member one of those jobs. The others are the night's jobs that were planned with it.
 * @param stageIds in hex
 * @param usedAtMillis when the run last started or failed
 */
public record SharedStages(String night, String member, List<String> stageIds, long usedAtMillis) {
  public SharedStages {
    stageIds = List.copyOf(stageIds);
  }

  public SharedStages usedAt(long millis) {
    return new SharedStages(night, member, stageIds, millis);
  }
}
