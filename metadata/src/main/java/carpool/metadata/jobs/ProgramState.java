package carpool.metadata.jobs;

import carpool.metadata.journal.KeptProgram;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The part of a job's record that decides whether a program may be started again. A <i>try</i> is
 * one start of the program's process. See journal/restarting-programs.md.
 *
 * @param restartable whether its user has said that it may be started again
 * @param tryId the only try that may write, or null if none may
 * @param runningAt where the last try ran, or null if its processes are known to have ended
 * @param writes those of all its tries since it last completed, with these arguments
 * @param otherRuns the earlier runs that release 0.3.0 kept here. The next run moves them to the
 *     {@link EarlierRun.Log}.
 * @param stagingFolders the folders in which tries have prepared files, and which they have not
 *     removed. A later try removes them before it writes, so that they can never be committed.
 * @param refused whether the last submission was refused, because it would repeat an earlier run
 * @param begun whether a try of this submission has reached the program's own code
 * @param interrupted whether it failed through a fault, and not by its own doing
 * @param functionSalt part of the name of each stage that holds users' code, also in a streaming or
 *     SQL job. Such code may read anything, so only a retry or a rerun after a fault inherits it.
 * @param tries the ids of the latest tries that may have made its {@code writes}
 * @param script null unless it is an SQL script that a later try may resume
 * @param failedTries the latest {@link JobRecord#failedTries} of earlier runs under the job's name
 * @param clock null unless it runs in a retry
 * @param indexesByQuery the indexes that its first queries of large tables were given. They stay
 *     with its {@code functionSalt}, since they decide which stages a later try can reuse.
 * @param restoredFrom null unless a late retry has kept this run, whose output is then gone
 */
public record ProgramState(
    boolean restartable,
    String tryId,
    Site runningAt,
    WriteLog writes,
    List<EarlierRun> otherRuns,
    List<String> stagingFolders,
    boolean refused,
    Boolean begun,
    boolean interrupted,
    String functionSalt,
    PendingKeep pendingKeep,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> tries,
    @JsonInclude(JsonInclude.Include.NON_NULL) ScriptProgress script,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> failedTries,
    @JsonInclude(JsonInclude.Include.NON_NULL) ClockUse clock,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> indexesByQuery,
    @JsonInclude(JsonInclude.Include.NON_NULL) RunReceipt restoredFrom) {
  public static final ProgramState NONE =
      new ProgramState(
          false,
          null,
          null,
          WriteLog.EMPTY,
          List.of(),
          List.of(),
          false,
          false,
          false,
          "",
          PendingKeep.NONE,
          List.of(),
          null,
          List.of(),
          null,
          Map.of(),
          null);

  /** For a program that an older release began. That release did not record writes. */
  public static final ProgramState UNKNOWN =
      NONE.withWrites(
          log -> log.begin(new WriteLog.Write("any write", "from before the pool was upgraded")));

  private static final int MAX_STAGING_FOLDERS = 100;
  private static final int MAX_TRIES = 10;
  private static final int MAX_INDEXED_QUERIES = 100;
  private static final int MAX_FAILED_TRIES = 100;

  /** The node whose daemon runs a try. It is negative for the daemon of the pod's crew. */
  public record Site(int pod, int node) {}

  /**
   * Which times a job of a retry has seen, for the jobs that need it.
   *
   * @param micros since the epoch. The real clock was read from then on, and the run's until then.
   * @param unused whether none of its queries has read the real clock yet
   */
  public record ClockUse(
      long micros, boolean real, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unused) {
    /** For a job that is to have the real time, and has not started. */
    public static final ClockUse ALLOWED = new ClockUse(0, true, true);

    /** For a job whose queries have read that clock, or may do so. */
    public static ClockUse at(Instant time, boolean real) {
      return new ClockUse(ChronoUnit.MICROS.between(Instant.EPOCH, time), real, false);
    }

    /** For a try that starts with the real clock, after earlier ones that have left this. */
    public ClockUse withRealStart(Instant now) {
      return new ClockUse(at(now, true).micros, true, !mayHaveRealStamps());
    }

    public boolean mayHaveRealStamps() {
      return real && micros > 0 && !unused;
    }

    public Instant time() {
      return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
  }

  /**
   * Whether the record still holds a complete run that a retry may keep, although the job's state
   * is not complete, and what to do if the outputs that it needs have changed. See {@link
   * KeptProgram}.
   */
  public enum PendingKeep {
    NONE,
    OR_RUN_ANEW,
    OR_REFUSE,
    /** The user has given {@code --done}. */
    ANYWAY
  }

  public ProgramState {
    // Older releases recorded neither. Any try of theirs may have reached the program's code.
    begun = Objects.requireNonNullElse(begun, tryId != null);
    functionSalt = Objects.requireNonNullElse(functionSalt, "");
    pendingKeep = Objects.requireNonNullElse(pendingKeep, PendingKeep.NONE);
    tries = tries == null ? List.of() : List.copyOf(last(MAX_TRIES, tries));
    failedTries =
        failedTries == null ? List.of() : List.copyOf(last(MAX_FAILED_TRIES, failedTries));
    indexesByQuery = indexesByQuery == null ? Map.of() : Map.copyOf(indexesByQuery);
    otherRuns = List.copyOf(otherRuns);
    stagingFolders = List.copyOf(stagingFolders);
  }

  /**
   * Whether the pool may start it unasked. Code that has begun may have made unseen writes. A
   * script goes on from its {@link ScriptProgress}, or fails if that is not safe.
   */
  public boolean mayStart() {
    return restartable || script != null || !begun && writes.isEmpty();
  }

  /**
   * The error of a job that ends without completing: the reason, and what it had written.
   *
   * @param run the run that a retry must name
   */
  public String explain(String reason, String job, RunIdentity run) {
    if (writes.mayBeIncomplete() && pendingKeep == PendingKeep.NONE) {
      return """
          %s
          A catalog was accepted that may be a backup, so it may have written more, or completed:
          %s
          Look at its targets. If it has completed, give --done %s with its --run-id. If you have \
          undone its writes, or it made none, give %s."""
          .formatted(reason, writes.describe(), job, run.redoOption(job));
    }
    if (script != null && !writes.isEmpty() && pendingKeep == PendingKeep.NONE) {
      return """
          %s
          The script had written:
          %s
          With --run-id %s it goes on at statement %d, if that is safe. With %s it starts from its \
          first statement."""
          .formatted(
              reason,
              writes.describe(),
              run.idForShell(),
              script.confirmed() + 1,
              run.redoOption(job));
    }
    if (pendingKeep != PendingKeep.NONE) {
      return reason + "\nIt had completed in an earlier attempt, which a retry can still keep.";
    }
    if (writes.isEmpty() && interrupted && !restartable && begun) {
      return """
          %s
          It had made no write that Carpool can see. If it is safe to repeat what its own code did, \
          run it again. With --restartable the pool does that by itself."""
          .formatted(reason);
    }
    if (writes.isEmpty()) {
      return reason;
    }
    return """
        %s
        The program had written:
        %s
        If it is safe to repeat that, run it with --restartable. If you have undone or checked it \
        yourself, run it with %s. --forget-writes does that for every job with this error."""
        .formatted(reason, writes.describe(), run.redoOption(job));
  }

  /** From now on no earlier try may write. */
  public ProgramState beginTry(String id, Site site) {
    return edited(
        draft -> {
          draft.tryId = id;
          draft.runningAt = site;
          draft.tries = Stream.concat(tries.stream(), Stream.ofNullable(id)).distinct().toList();
          draft.stagingFolders = last(MAX_STAGING_FOLDERS, stagingFolders);
        });
  }

  /** From now on no try may write, though the last may still be running. */
  public ProgramState revokeTry() {
    return beginTry(null, runningAt);
  }

  /** For when the current try's processes have ended. */
  public ProgramState endTry() {
    return beginTry(null, null);
  }

  /** Must be in the journal before any of the program's own code runs. */
  public ProgramState withBegun(boolean value) {
    return edited(draft -> draft.begun = value);
  }

  public ProgramState withInterrupted(boolean value) {
    return edited(draft -> draft.interrupted = value);
  }

  /** The state of a new run, which must still wait for the last try and clean up after it. */
  public ProgramState forNewRun(boolean isRestartable, WriteLog inheritedWrites, String salt) {
    return new ProgramState(
        isRestartable,
        null,
        runningAt,
        inheritedWrites,
        List.of(),
        stagingFolders,
        false,
        false,
        false,
        salt,
        PendingKeep.NONE,
        inheritedWrites.isEmpty() ? List.of() : tries,
        null,
        failedTries,
        null,
        functionSalt.equals(salt) ? indexesByQuery : Map.of(),
        null);
  }

  public ProgramState withWrites(UnaryOperator<WriteLog> change) {
    return edited(draft -> draft.writes = change.apply(writes));
  }

  public ProgramState withScript(ScriptProgress progress) {
    return edited(draft -> draft.script = progress);
  }

  /** It changes nothing in a program that has no {@link #script}. */
  public ProgramState mapScript(UnaryOperator<ScriptProgress> change) {
    return script == null ? this : withScript(change.apply(script));
  }

  public ProgramState withStagingFolders(List<String> folders) {
    return edited(draft -> draft.stagingFolders = folders);
  }

  public ProgramState withFailedTries(List<String> ids) {
    return edited(draft -> draft.failedTries = ids);
  }

  public ProgramState withClock(ClockUse use) {
    return edited(draft -> draft.clock = use);
  }

  public ProgramState withIndexes(String query, List<String> indexes) {
    Map<String, List<String>> all = new HashMap<>(indexesByQuery);
    if (all.size() < MAX_INDEXED_QUERIES) {
      all.putIfAbsent(query, List.copyOf(indexes));
    }
    return edited(draft -> draft.indexesByQuery = all);
  }

  public ProgramState withRestoredFrom(RunReceipt receipt) {
    return edited(draft -> draft.restoredFrom = receipt);
  }

  public boolean readsRealClock() {
    return clock != null && clock.real();
  }

  public ProgramState withRefused(boolean value) {
    return edited(draft -> draft.refused = value);
  }

  public ProgramState withPendingKeep(PendingKeep value) {
    return edited(draft -> draft.pendingKeep = value);
  }

  public ProgramState withRestartable(boolean value) {
    return edited(draft -> draft.restartable = value);
  }

  public static <T> List<T> last(int count, List<T> all) {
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
        draft.refused,
        draft.begun,
        draft.interrupted,
        functionSalt,
        draft.pendingKeep,
        draft.tries,
        draft.script,
        draft.failedTries,
        draft.clock,
        draft.indexesByQuery,
        draft.restoredFrom);
  }

  private final class Draft {
    boolean restartable = restartable();
    String tryId = tryId();
    Site runningAt = runningAt();
    WriteLog writes = writes();
    boolean refused = refused();
    List<String> stagingFolders = stagingFolders();
    boolean begun = begun();
    boolean interrupted = interrupted();
    PendingKeep pendingKeep = pendingKeep();
    List<String> tries = tries();
    ScriptProgress script = script();
    List<String> failedTries = failedTries();
    ClockUse clock = clock();
    Map<String, List<String>> indexesByQuery = indexesByQuery();
    RunReceipt restoredFrom = restoredFrom();
  }
}
