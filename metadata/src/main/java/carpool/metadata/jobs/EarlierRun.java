package carpool.metadata.jobs;

import carpool.link.Digest;
import carpool.metadata.common.Json;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What the journal remembers of a program's run, so that no submission repeats its writes unasked.
 *
 * @param identity null if release 0.3.0 remembered the run
 * @param arguments see {@link ApplicationSpec#argumentsDigest}
 * @param settled whether a command without a run id may ignore the run. That is so once its night
 *     has succeeded, or a later run with the same arguments has been submitted.
 * @param retryId the run id that retries its night, or null if none is known or needed
 * @param tables names the state of the tables that it changed, if a retry found them as it had left
 *     them. Otherwise it is null.
 * @param receipt null unless it completed, and if a release up to 0.5.0 remembered the run
 * @param task see {@link #taskOf}. Null if a release up to 0.6.0 remembered the run.
 */
public record EarlierRun(
    RunIdentity identity,
    String arguments,
    WriteLog writes,
    boolean completed,
    boolean restartable,
    boolean settled,
    String retryId,
    String tables,
    @JsonInclude(JsonInclude.Include.NON_NULL) RunReceipt receipt,
    @JsonInclude(JsonInclude.Include.NON_NULL) String task) {

  /** The runs under one job name that have written or completed, oldest first. */
  public record Log(List<EarlierRun> runs) {
    /** Of those with a recorded write, and as many of those without. */
    private static final int MAX_RUNS = 1000;

    public Log {
      List<EarlierRun> kept = new ArrayList<>(runs);
      runs.stream()
          .collect(Collectors.partitioningBy(run -> run.writes.isEmpty()))
          .values()
          .forEach(
              alike ->
                  alike.subList(0, Math.max(0, alike.size() - MAX_RUNS)).forEach(kept::remove));
      runs = List.copyOf(kept);
    }
  }

  /**
   * @param retryId null if the run's night has succeeded
   */
  public static EarlierRun of(JobRecord program, String retryId) {
    boolean completed = program.hasCompleted();
    return new EarlierRun(
        program.identity(),
        ApplicationSpec.of(program.job()).argumentsDigest(),
        program.program().writes(),
        completed,
        program.program().restartable(),
        completed && retryId == null,
        retryId,
        null,
        completed ? RunReceipt.of(program) : null,
        taskOf(program.job()));
  }

  /**
   * Tells apart the commands of {@code spark-submit} that share a run id and a file name. It is a
   * digest of their arguments and their application's name.
   */
  public static String taskOf(Job program) {
    String name = program.settings().getOrDefault(SparkSettings.APP_NAME, "");
    return Digest.of(Json.toBytes(List.of(ApplicationSpec.of(program).argumentsDigest(), name)))
        .hex();
  }

  public boolean hasRunId(String id) {
    return identity != null && identity.runIds().contains(id);
  }

  public EarlierRun asSettled() {
    return new EarlierRun(
        identity, arguments, writes, completed, restartable, true, null, tables, receipt, task);
  }

  public EarlierRun withTables(String state) {
    return new EarlierRun(
        identity,
        arguments,
        writes,
        completed,
        restartable,
        settled,
        retryId,
        state,
        receipt,
        task);
  }
}
