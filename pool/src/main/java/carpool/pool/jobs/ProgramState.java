package carpool.pool.jobs;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The part of a job's record that decides whether a program may be started again. A <i>try</i> is
 * one start of the program's process. See journal/restarting-programs.md.
 *
 * @param restartable whether its user has said that it may be started again after a write
 * @param tryId the only try that may write, or null if none may
 * @param runningAt where the last try ran, or null if its processes are known to have ended
 * @param writes those of all its tries since it last completed, with these arguments
 * @param otherRuns runs under the same name, with other arguments, that wrote and never completed
 * @param stagingFolders the folders in which tries have prepared files, and which they have not
 *     removed. A later try removes them before it writes, so that they can never be committed.
 * @param retainedStages the stages whose map outputs are kept for a rerun, after a failure
 * @param refused whether the last submission was refused, because of {@code writes}
 */
public record ProgramState(
    boolean restartable,
    String tryId,
    Site runningAt,
    WriteLog writes,
    List<OtherRun> otherRuns,
    List<String> stagingFolders,
    List<String> retainedStages,
    boolean refused) {
  public static final ProgramState NONE =
      new ProgramState(false, null, null, WriteLog.EMPTY, List.of(), List.of(), List.of(), false);

  /** For a program that an older release began. That release did not record writes. */
  public static final ProgramState UNKNOWN =
      NONE.withWrites(
          log -> log.begin(new WriteLog.Write("any write", "from before the pool was upgraded")));

  private static final int MAX_STAGING_FOLDERS = 100;
  private static final int MAX_RETAINED_STAGES = 200;

  /** The driver that started a try. */
  public record Site(int pod, int node) {}

  /**
   * @param arguments a digest of them
   */
  public record OtherRun(String arguments, WriteLog writes) {}

  public ProgramState {
    otherRuns = List.copyOf(otherRuns);
    stagingFolders = List.copyOf(stagingFolders);
    retainedStages = List.copyOf(retainedStages);
  }

  public boolean mayStart() {
    return restartable || writes.isEmpty();
  }

  /** The error of a job that ends without completing: the reason, and what it had written. */
  public String explain(String reason) {
    if (writes.isEmpty()) {
      return reason;
    }
    return """
        %s
        The program had written:
        %s
        If it is safe to repeat that, run it with --restartable. If you have undone or checked it \
        yourself, run it with --forget-writes."""
        .formatted(reason, writes.describe());
  }

  /** From now on no earlier try may write. */
  public ProgramState beginTry(String id, Site site) {
    return edited(
        draft -> {
          draft.tryId = id;
          draft.runningAt = site;
          draft.stagingFolders = last(MAX_STAGING_FOLDERS, stagingFolders);
        });
  }

  /** For when the current try's processes have ended. */
  public ProgramState endTry() {
    return beginTry(null, null);
  }

  public ProgramState withWrites(UnaryOperator<WriteLog> change) {
    return edited(draft -> draft.writes = change.apply(writes));
  }

  public ProgramState withStagingFolders(List<String> folders) {
    return edited(draft -> draft.stagingFolders = folders);
  }

  public ProgramState withRetainedStages(List<String> ids) {
    return edited(draft -> draft.retainedStages = last(MAX_RETAINED_STAGES, ids));
  }

  ProgramState withRestartable(boolean value) {
    return edited(draft -> draft.restartable = value);
  }

  static <T> List<T> last(int count, List<T> all) {
    return all.subList(Math.max(0, all.size() - count), all.size());
  }

  private ProgramState edited(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return new ProgramState(
        draft.restartable,
        draft.tryId,
        draft.runningAt,
        draft.writes,
        otherRuns,
        draft.stagingFolders,
        draft.retainedStages,
        refused);
  }

  private final class Draft {
    boolean restartable = restartable();
    String tryId = tryId();
    Site runningAt = runningAt();
    WriteLog writes = writes();
    List<String> stagingFolders = stagingFolders();
    List<String> retainedStages = retainedStages();
  }
}
