package carpool.chaos;

import carpool.chaos.history.DefaultPath;
import carpool.chaos.history.Event;
import carpool.chaos.history.Event.Answered;
import carpool.chaos.history.Event.Call;
import carpool.chaos.history.Event.Cancelled;
import carpool.chaos.history.Event.Changed;
import carpool.chaos.history.Event.Ending;
import carpool.chaos.history.Event.Fault;
import carpool.chaos.history.Event.Fetched;
import carpool.chaos.history.Event.Listed;
import carpool.chaos.history.Event.Loaded;
import carpool.chaos.history.Event.Measured;
import carpool.chaos.history.Event.Outlasted;
import carpool.chaos.history.Event.Ran;
import carpool.chaos.history.Event.Recovered;
import carpool.chaos.history.Event.Reference;
import carpool.chaos.history.Event.Rerun;
import carpool.chaos.history.Event.Resumed;
import carpool.chaos.history.Event.Retried;
import carpool.chaos.history.Event.Saved;
import carpool.chaos.history.Event.Scope;
import carpool.chaos.history.Event.Struck;
import carpool.chaos.history.Event.Visited;
import carpool.chaos.workload.Query;
import carpool.link.Digest;
import carpool.metadata.jobs.JobRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Holds a history against each promise of docs/guarantees.md. */
public final class Checker {
  private static final double MAX_SHUFFLE_OVERHEAD = 1.5;

  /** The most that a small shuffle's messages were measured to cost, for each node of its pod. */
  private static final long FLOOR_BYTES_PER_NODE = 15_000;

  /** However many shuffles a job has, a load of twice this much gets no allowance. */
  private static final long MAX_FLOOR_BYTES = 500_000;

  /**
   * @param checks how many events bore on it
   */
  public record Verdict(String promise, int checks, List<String> violations) {
    private Verdict required() {
      return requiredIf(true);
    }

    private Verdict requiredIf(boolean isInScope) {
      return isInScope && checks == 0
          ? new Verdict(promise, 0, List.of("it was never checked: run more faults, or for longer"))
          : this;
    }
  }

  private final List<Event> events;

  public Checker(List<Event> events) {
    this.events = events;
  }

  /** A promise that the run should have checked, and did not, has that as its violation. */
  public List<Verdict> verdicts() {
    Scope scope = all(Scope.class).findFirst().orElse(Scope.USUAL);
    Stream<Verdict> paths =
        Stream.ofNullable(scope.aimedAt()).flatMap(Set::stream).sorted().map(this::faultsMeet);
    return Stream.concat(promises(scope).stream(), paths).toList();
  }

  private List<Verdict> promises(Scope scope) {
    boolean isMixed = scope.aimedAt() == null;
    return List.of(
        sameBytesAsTheReference().required(),
        outputsSurvive().required(),
        everyRowOnce().required(),
        judge(
                "P3 a night keeps its tables",
                all(Outlasted.class),
                job -> job.state() == JobRecord.State.COMPLETE || job.excused())
            .requiredIf(isMixed),
        judge(
                "P3 programs count once",
                all(Answered.class),
                job -> job.given().equals(job.expected()))
            .requiredIf(scope.programs()),
        programsAreNotRepeated().requiredIf(scope.programs()),
        restartablePrograms().requiredIf(scope.programs()),
        savedFilesAreWhole().requiredIf(scope.programs()),
        nothingHangs().required(),
        commandsComplete().required(),
        judge(
                "P4 work goes on while a fault lasts",
                all(Fault.class).filter(Fault::lasting),
                fault -> !fault.stalled())
            .requiredIf(scope.lastingFaults()),
        judge(
                "P4 a session outlives all but its driver",
                all(Visited.class),
                visit -> visit.lostSessions().isEmpty() || visit.excused())
            .requiredIf(scope.notebook()),
        mapsAreReused().requiredIf(isMixed),
        shufflesStayNearTheirLoad().requiredIf(isMixed),
        tablesAreWholeAndKept().required(),
        judge(
                "a cancelled job stays so",
                all(Cancelled.class),
                job -> job.state() == JobRecord.State.CANCELLED)
            .requiredIf(scope.nightFiles()),
        judge(
                "a run id tells a retry from new work",
                all(Retried.class),
                job -> job.sameRunId() == job.sameBytes())
            .requiredIf(scope.runIds()),
        judge("a change can be finished", all(Changed.class), Changed::done)
            .requiredIf(scope.changes()),
        judge("the pool heals", all(Fault.class), fault -> fault.unhealed() == null)
            .requiredIf(scope.faults()),
        judge("every fault struck", all(Fault.class), fault -> fault.evidence() != null)
            .requiredIf(scope.faults()));
  }

  /** The faults that struck. */
  public List<Fault> faults() {
    return all(Fault.class).filter(fault -> fault.evidence() != null).toList();
  }

  /** The commands that failed, and were allowed to. */
  public List<Call> excused() {
    return all(Call.class).filter(call -> call.excuse() != null).toList();
  }

  private Verdict faultsMeet(DefaultPath path) {
    int jobs = (int) all(Struck.class).filter(job -> job.paths().contains(path)).count();
    return new Verdict("a fault meets " + path.words(), jobs, List.of()).required();
  }

  private Verdict sameBytesAsTheReference() {
    Map<String, Digest> references = new HashMap<>();
    all(Reference.class).forEach(reference -> references.put(reference.query(), reference.files()));
    List<Fetched> outputs = all(Fetched.class).toList();
    List<String> violations =
        outputs.stream()
            .filter(got -> !got.files().equals(references.get(got.query())))
            .map(got -> got + (references.containsKey(got.query()) ? "" : " has no reference"))
            .toList();
    return new Verdict("P1 outputs equal the reference", outputs.size(), violations);
  }

  private Verdict outputsSurvive() {
    Stream<Call> gets = all(Call.class).filter(call -> call.command().get(0).equals("get"));
    return judge(
        "P2 outputs survive",
        Stream.<Event>concat(all(Fetched.class), gets),
        event -> event instanceof Fetched got ? got.copies() >= 2 : isInOrder((Call) event));
  }

  /** The jobs also audit their own input, and fail with a word that is looked for here. */
  private Verdict everyRowOnce() {
    return judge(
        "P3 every row once, none stale",
        Stream.<Event>concat(all(Fetched.class), all(Call.class)),
        event ->
            event instanceof Fetched got
                ? got.rows() == got.expectedRows()
                : !((Call) event).said().contains(Query.ALARM));
  }

  /**
   * It begins and appends at most once, the pool's list says whether it appended, and its user can
   * finish its work.
   */
  private Verdict programsAreNotRepeated() {
    return judge(
        "P4 a program that began is not repeated",
        Stream.<Event>concat(
            all(Ran.class).filter(run -> !run.restartable()),
            Stream.<Event>concat(all(Rerun.class), all(Recovered.class))),
        Checker::isNoRepeat);
  }

  private static boolean isNoRepeat(Event event) {
    if (event instanceof Recovered job) {
      return job.addedRows() == job.expectedRows();
    }
    return event instanceof Ran run ? ranOnce(run) : ((Rerun) event).refused();
  }

  /**
   * Only a fault excuses a run that stopped short of its append. It may even have left no trace,
   * because the pool records that it begins just before its first line. Then it cannot have
   * written.
   */
  private static boolean ranOnce(Ran run) {
    if (run.appends() != 0 || run.listedAppends() != 0) {
      return run.tries() == 1 && run.appends() == 1 && run.listedAppends() == 1;
    }
    return run.state() == JobRecord.State.FAILED
        && run.struck()
        && (run.tries() == 1 || run.tries() == 0 && !run.listsWrites());
  }

  /** That no confirmed append is lost is among the checks of tables. */
  private Verdict restartablePrograms() {
    return judge(
        "P4 a restartable program completes",
        all(Ran.class).filter(Ran::restartable),
        run ->
            run.state() == JobRecord.State.COMPLETE
                && run.appends() >= 1
                && run.appends() == run.listedAppends());
  }

  private Verdict savedFilesAreWhole() {
    return judge(
        "P4 a try leaves another's files alone",
        all(Saved.class),
        files ->
            files.marked() && files.lines() == files.expectedLines() && files.tries().size() == 1);
  }

  private Verdict nothingHangs() {
    return judge("P4 nothing hangs", all(Call.class), call -> call.ending() != Ending.HUNG);
  }

  /** P4 allows an explicit failure. But one node's absence excuses none. */
  private Verdict commandsComplete() {
    return judge("P4 every command completes", all(Call.class), Checker::isInOrder);
  }

  private Verdict mapsAreReused() {
    return judge(
        "P5 a restart reuses maps",
        all(Resumed.class),
        job -> job.mapsRun() == 0 && job.mapsReused() > 0);
  }

  /** The ratio has not been checked unless some job was too large to get an allowance. */
  private Verdict shufflesStayNearTheirLoad() {
    boolean hasLargeJob =
        all(Measured.class).anyMatch(job -> job.computedShuffleBytes() >= 2 * MAX_FLOOR_BYTES);
    return judge(
        "P6 bytes within 1.5x",
        hasLargeJob ? all(Measured.class) : Stream.<Measured>empty(),
        Checker::isNearItsLoad);
  }

  private static boolean isNearItsLoad(Measured job) {
    long floor = Math.min(MAX_FLOOR_BYTES, FLOOR_BYTES_PER_NODE * job.nodes() * job.shuffles());
    long computed = job.computedShuffleBytes();
    return job.shuffleBytes() <= Math.max(MAX_SHUFFLE_OVERHEAD * computed, computed + floor);
  }

  /** One client writes each table, and every load has its own number of rows. */
  private Verdict tablesAreWholeAndKept() {
    Map<String, Set<Long>> possibleRows = new HashMap<>();
    List<String> violations = new ArrayList<>();
    for (Event event : events) {
      if (event instanceof Loaded load) {
        Set<Long> before = possibleRows.getOrDefault(load.table(), Set.of(0L));
        Set<Long> after = new TreeSet<>(load.confirmed() ? Set.of() : before);
        before.forEach(rows -> after.add(load.rows() + (load.append() ? rows : 0)));
        possibleRows.put(load.table(), after);
      } else if (event instanceof Listed listed) {
        Set<Long> possible = possibleRows.getOrDefault(listed.table(), Set.of(0L));
        if (!possible.contains(listed.rows())) {
          violations.add(listed + ", but its loads allow only " + possible);
        }
        possibleRows.put(listed.table(), Set.of(listed.rows()));
      }
    }
    return new Verdict("tables are whole and kept", (int) all(Listed.class).count(), violations);
  }

  private static boolean isInOrder(Call call) {
    return call.ending() == Ending.SUCCEEDED || call.excuse() != null;
  }

  private static <T> Verdict judge(String promise, Stream<T> events, Predicate<T> holds) {
    List<T> judged = events.toList();
    return new Verdict(
        promise, judged.size(), judged.stream().filter(holds.negate()).map(T::toString).toList());
  }

  private <T> Stream<T> all(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }
}
