package carpool.pool.jobs;

import carpool.pool.Night;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
 * @param otherRuns earlier runs under the same name that a new submission must not repeat unasked
 * @param stagingFolders the folders in which tries have prepared files, and which they have not
 *     removed. A later try removes them before it writes, so that they can never be committed.
 * @param refused whether the last submission was refused, because it would repeat an earlier run
 * @param begun whether a try of this submission has reached the program's own code
 * @param interrupted whether it failed through a fault, and not by its own doing
 * @param functionSalt part of the name of each stage that holds the program's functions. These may
 *     read anything, so only an identical rerun of an interrupted program inherits it.
 * @param origin null once clients have reported the success of every night that had the run
 */
public record ProgramState(
    boolean restartable,
    String tryId,
    Site runningAt,
    WriteLog writes,
    List<OtherRun> otherRuns,
    List<String> stagingFolders,
    boolean refused,
    Boolean begun,
    boolean interrupted,
    String functionSalt,
    Origin origin) {
  public static final ProgramState NONE =
      new ProgramState(
          false, null, null, WriteLog.EMPTY, List.of(), List.of(), false, false, false, "", null);

  /** For a program that an older release began. That release did not record writes. */
  public static final ProgramState UNKNOWN =
      NONE.withWrites(
          log -> log.begin(new WriteLog.Write("any write", "from before the pool was upgraded")));

  private static final int MAX_STAGING_FOLDERS = 100;

  /** The driver that started a try. */
  public record Site(int pod, int node) {}

  /**
   * @param arguments a digest of them
   * @param completed whether it completed, in a night that did not succeed. Otherwise it wrote and
   *     never completed.
   * @param keepable whether the job's record still has its code and its output, because all later
   *     submissions were of the same job, wherever they came from, and were refused
   */
  public record OtherRun(String arguments, WriteLog writes, boolean completed, boolean keepable) {
    OtherRun superseded() {
      return new OtherRun(arguments, writes, completed, false);
    }
  }

  /**
   * The nights that have had a run, by which a retry of one of them is recognised.
   *
   * @param parameters those of the record's night: see {@link RestartOptions#parameters}
   * @param submittedAtMillis when the night that started the run was submitted
   * @param awaited whether the client of the record's night has yet to report success
   * @param inputs null in what an earlier release wrote
   * @param earlierNights those that had the run before the record's night, and may still be retried
   */
  public record Origin(
      String parameters,
      long submittedAtMillis,
      boolean awaited,
      OutsideInputs inputs,
      List<SharingNight> earlierNights) {
    private static final String UNKNOWN_PARAMETERS = "unknown";
    private static final int MAX_EARLIER_NIGHTS = 10;

    public Origin {
      inputs = Objects.requireNonNullElse(inputs, OutsideInputs.UNKNOWN);
      earlierNights = earlierNights == null ? List.of() : List.copyOf(earlierNights);
    }

    public Origin(
        String parameters, long submittedAtMillis, boolean awaited, OutsideInputs inputs) {
      this(parameters, submittedAtMillis, awaited, inputs, List.of());
    }

    /** Give it the id of the record's night. */
    public SharingNight lastNight(String id) {
      return new SharingNight(id, parameters, awaited, false);
    }

    public Origin withLastNight(String itsParameters, boolean isAwaited) {
      return new Origin(itsParameters, submittedAtMillis, isAwaited, inputs, earlierNights);
    }

    public Origin withEarlierNights(List<SharingNight> nights) {
      return new Origin(
          parameters, submittedAtMillis, awaited, inputs, last(MAX_EARLIER_NIGHTS, nights));
    }

    /** With those of its nights that have these ids marked as awaited. */
    public Origin awaiting(Set<String> ids, String lastId) {
      return withLastNight(parameters, awaited || ids.contains(lastId))
          .withEarlierNights(
              earlierNights.stream()
                  .map(it -> ids.contains(it.id()) ? it.asAwaited() : it)
                  .toList());
    }

    boolean mayHave(String otherParameters) {
      return mayBeEqual(parameters, otherParameters);
    }

    private static boolean mayBeEqual(String recorded, String parameters) {
      return recorded.equals(parameters) || recorded.equals(UNKNOWN_PARAMETERS);
    }
  }

  /**
   * A night that has started, joined or kept a run. The other fields are as in {@link Origin}.
   *
   * @param outrun whether it had not this run, but a complete one with the same arguments, which
   *     another command has replaced
   */
  public record SharingNight(String id, String parameters, boolean awaited, boolean outrun) {
    public boolean mayHave(String otherParameters) {
      return Origin.mayBeEqual(parameters, otherParameters);
    }

    public SharingNight unawaited() {
      return new SharingNight(id, parameters, false, outrun);
    }

    SharingNight asAwaited() {
      return new SharingNight(id, parameters, true, outrun);
    }

    public SharingNight asOutrun() {
      return new SharingNight(id, parameters, awaited, true);
    }
  }

  public ProgramState {
    // Older releases recorded neither. Any try of theirs may have reached the program's code.
    begun = Objects.requireNonNullElse(begun, tryId != null);
    functionSalt = Objects.requireNonNullElse(functionSalt, "");
    otherRuns = List.copyOf(otherRuns);
    stagingFolders = List.copyOf(stagingFolders);
  }

  /** Whether the pool may start it unasked. Code that has begun may have made unseen writes. */
  public boolean mayStart() {
    return restartable || !begun && writes.isEmpty();
  }

  /** The error of a job that ends without completing: the reason, and what it had written. */
  public String explain(String reason) {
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

  /** Must be in the journal before any of the program's own code runs. */
  public ProgramState withBegun(boolean value) {
    return edited(draft -> draft.begun = value);
  }

  public ProgramState withInterrupted(boolean value) {
    return edited(draft -> draft.interrupted = value);
  }

  /** Without one, a later submission of the same program is a new run, and not a retry. */
  public ProgramState withOrigin(Origin value) {
    return edited(draft -> draft.origin = value);
  }

  /** Whether it was submitted to a release that recorded no origin, and has been given none. */
  public boolean predatesOrigins() {
    return origin == null && functionSalt.isEmpty();
  }

  /** For one that {@link #predatesOrigins}, in a night that has not succeeded. */
  public ProgramState withOriginIn(Night night) {
    var assumed =
        new Origin(
            Origin.UNKNOWN_PARAMETERS,
            night.submittedAtMillis(),
            !night.detached(),
            OutsideInputs.UNKNOWN);
    return withOrigin(assumed);
  }

  public ProgramState withWrites(UnaryOperator<WriteLog> change) {
    return edited(draft -> draft.writes = change.apply(writes));
  }

  public ProgramState withStagingFolders(List<String> folders) {
    return edited(draft -> draft.stagingFolders = folders);
  }

  public ProgramState withInputs(OutsideInputs value) {
    return origin == null
        ? this
        : withOrigin(
            new Origin(
                origin.parameters(),
                origin.submittedAtMillis(),
                origin.awaited(),
                value,
                origin.earlierNights()));
  }

  ProgramState withOtherRun(OtherRun run) {
    return edited(
        draft -> draft.otherRuns = Stream.concat(otherRuns.stream(), Stream.of(run)).toList());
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
        draft.otherRuns,
        draft.stagingFolders,
        refused,
        draft.begun,
        draft.interrupted,
        functionSalt,
        draft.origin);
  }

  private final class Draft {
    boolean restartable = restartable();
    String tryId = tryId();
    Site runningAt = runningAt();
    WriteLog writes = writes();
    List<OtherRun> otherRuns = otherRuns();
    List<String> stagingFolders = stagingFolders();
    boolean begun = begun();
    boolean interrupted = interrupted();
    Origin origin = origin();
  }
}
