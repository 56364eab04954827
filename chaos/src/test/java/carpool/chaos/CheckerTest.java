package carpool.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.chaos.history.DefaultPath;
import carpool.chaos.history.Event;
import carpool.chaos.history.Event.Answered;
import carpool.chaos.history.Event.Call;
import carpool.chaos.history.Event.Cancelled;
import carpool.chaos.history.Event.Changed;
import carpool.chaos.history.Event.Ending;
import carpool.chaos.history.Event.Excuse;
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
import carpool.chaos.history.Event.Visited;
import carpool.chaos.history.History;
import carpool.chaos.history.Kind;
import carpool.chaos.history.Phase;
import carpool.chaos.history.PlannedFault;
import carpool.chaos.history.Role;
import carpool.chaos.testbed.Spell;
import carpool.chaos.workload.Program;
import carpool.chaos.workload.Query;
import carpool.link.Digest;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.WriteLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A checker that finds nothing proves nothing, unless it finds each broken promise here. */
class CheckerTest {
  private static final Digest RIGHT = new Digest(1, 1);
  private static final List<Event> SOUND =
      List.of(
          new Reference("q", RIGHT),
          new Fetched("job", "q", RIGHT, 10, 10, 2),
          call("run", Ending.FAILED, true, ""),
          fault("3 processes killed", false, null),
          new Measured("job", 3_000_000, 2_000_000, 1, 5),
          new Resumed("job", 0, 12),
          new Cancelled("job", JobRecord.State.CANCELLED),
          new Retried("job", true, true),
          new Retried("job", false, false),
          new Answered("job", "8 rows", "8 rows"),
          ran(false, JobRecord.State.FAILED, 1, 1, 1),
          ran(false, JobRecord.State.FAILED, 1, 0, 0),
          ran(true, JobRecord.State.COMPLETE, 3, 2, 2),
          new Rerun("job", true),
          new Recovered("job", 500, 500),
          new Saved("job", 5, 5, List.of("a"), true),
          new Visited(List.of("session not found"), true),
          new Outlasted("job", "DROP", JobRecord.State.COMPLETE, false),
          new Loaded("t", false, 100, true),
          new Listed("t", 100),
          new Loaded("t", true, 7, false));

  @Test
  void aSoundHistoryPassesAndIsReadBackAsItWasWritten(@TempDir Path dir) throws IOException {
    var history = new History(dir.resolve("history.jsonl"));
    for (Event event : SOUND) {
      history.add(event);
    }

    assertThat(history.read()).isEqualTo(SOUND);
    assertThat(brokenBy()).isEmpty();
  }

  @Test
  void aProgramThatIsRepeatedOrHarmsItsSuccessorIsFound() {
    var complete = JobRecord.State.COMPLETE;
    assertThat(brokenBy(ran(false, complete, 2, 2, 2))).contains("not repeated");
    assertThat(brokenBy(ran(false, complete, 1, 1, 0))).contains("not repeated");
    assertThat(brokenBy(ran(false, complete, 2, 1, 1))).contains("not repeated");
    assertThat(brokenBy(ran(false, complete, 1, 0, 0))).contains("not repeated");
    assertThat(brokenBy(ran(false, complete, 0, 1, 1))).contains("not repeated");
    assertThat(brokenBy(ran(false, JobRecord.State.FAILED, 2, 0, 0))).contains("not repeated");
    assertThat(brokenBy(new Rerun("job", false))).contains("not repeated");
    assertThat(brokenBy(ran(true, complete, 2, 2, 1))).contains("restartable");
    assertThat(brokenBy(ran(true, JobRecord.State.FAILED, 1, 1, 1))).contains("restartable");
    assertThat(brokenBy(new Saved("job", 3, 5, List.of("a"), true))).contains("files alone");
    assertThat(brokenBy(new Saved("job", 5, 5, List.of("a", "b"), true))).contains("files alone");
    assertThat(brokenBy(new Saved("job", 5, 5, List.of("a"), false))).contains("files alone");
  }

  @Test
  void onlyAFaultExcusesAProgramThatDidNotAppendAndOneThatNeverRanHasNoWrites() {
    var failed = JobRecord.State.FAILED;
    assertThat(brokenBy(new Ran("job", false, failed, 0, 0, 0, false, true))).isEmpty();
    assertThat(brokenBy(new Ran("job", false, failed, 1, 0, 0, true, true))).isEmpty();
    assertThat(
            List.of(
                new Ran("job", false, failed, 0, 0, 0, false, false),
                new Ran("job", false, failed, 1, 0, 0, false, false),
                new Ran("job", false, failed, 0, 0, 0, true, true),
                new Ran("job", false, failed, 1, 0, 1, true, true),
                new Ran("job", false, JobRecord.State.COMPLETE, 0, 0, 0, false, true)))
        .allSatisfy(run -> assertThat(brokenBy(run)).contains("not repeated"));
  }

  @Test
  void aPlainRerunIsTriedAfterAWriteThatOnlyBeganAndMustListIt() {
    WriteLog begun = WriteLog.EMPTY.begin(new WriteLog.Write("save", "/saved"));
    String refusal = "job failed: it was not started, because an earlier run wrote.\n";

    assertThat(Program.refusalAfter(WriteLog.EMPTY)).isEmpty();
    assertThat(Program.refusalAfter(begun).orElseThrow())
        .accepts(refusal + begun.describe())
        .rejects(refusal, begun.describe());
  }

  @Test
  void aFailedProgramMustBlameAFaultAndGiveAdviceThatLeavesItsRowsOnce() {
    String reason = "its driver or its node was lost, and it was not started again.";
    var run = RunIdentity.ofNights("night", "night");
    ProgramState silent = ProgramState.NONE.withBegun(true).withInterrupted(true);
    ProgramState wrote = silent.withWrites(log -> log.begin(new WriteLog.Write("save", "/saved")));
    for (ProgramState state : List.of(silent, wrote)) {
      String said = state.explain(reason, "job", run);
      assertThat(Program.isExplicitFailure(said, state)).isTrue();
      assertThat(Program.isExplicitFailure(reason, state)).isFalse();
      assertThat(Program.isExplicitFailure(state.explain("it threw", "job", run), state)).isFalse();
      assertThat(Program.isExplicitFailure(said, state.withInterrupted(false))).isFalse();
      assertThat(Program.isExplicitFailure(said, state.withBegun(false))).isFalse();
    }
    assertThat(
            Program.isExplicitFailure(
                wrote.explain(reason, "job", run).replace("/saved", ""), wrote))
        .isFalse();

    assertThat(brokenBy(new Recovered("job", 0, 500))).contains("not repeated");
    assertThat(brokenBy(new Recovered("job", 1000, 500))).contains("not repeated");
  }

  @Test
  void eachBrokenPromiseIsFound() {
    assertThat(brokenBy(new Fetched("job", "q", new Digest(2, 2), 10, 10, 2))).contains("P1");
    assertThat(brokenBy(new Fetched("job", "q", RIGHT, 10, 10, 1))).contains("P2");
    assertThat(brokenBy(call("get", Ending.FAILED, false, ""))).contains("P2");
    assertThat(brokenBy(new Fetched("job", "q", RIGHT, 11, 10, 2))).contains("P3");
    assertThat(brokenBy(call("run", Ending.FAILED, true, Query.ALARM))).contains("P3");
    assertThat(brokenBy(call("python", Ending.SUCCEEDED, false, Query.ALARM))).contains("P3");
    assertThat(brokenBy(new Answered("job", "8 rows", "9 rows"))).contains("count once");
    assertThat(brokenBy(new Visited(List.of("task failed"), false))).contains("session");
    assertThat(brokenBy(call("run", Ending.HUNG, true, ""))).contains("hangs");
    assertThat(brokenBy(call("load", Ending.FAILED, false, ""))).contains("completes");
    assertThat(brokenBy(new Cancelled("job", JobRecord.State.COMPLETE))).contains("cancelled");
    assertThat(brokenBy(new Retried("job", true, false))).contains("run id");
    assertThat(brokenBy(new Retried("job", false, true))).contains("run id");
    assertThat(brokenBy(new Changed(List.of("drain"), false))).contains("change");
    assertThat(brokenBy(new Outlasted("job", "DROP", JobRecord.State.FAILED, false)))
        .contains("keeps its tables");
    assertThat(brokenBy(new Resumed("job", 1, 11))).contains("P5");
    assertThat(brokenBy(new Measured("job", 3_000_001, 2_000_000, 1, 5))).contains("P6");
    assertThat(brokenBy(new Measured("job", 1_500_001, 1_000_000, 99, 99))).contains("P6");
    assertThat(brokenBy(new Measured("job", 300_001, 200_000, 1, 5))).contains("P6");
    assertThat(brokenBy(new Measured("job", 75_010, 9, 1, 5))).contains("P6");
    assertThat(brokenBy(new Measured("job", 75_009, 9, 1, 5))).isEmpty();
    assertThat(brokenBy(fault("3 processes stopped", true, null))).contains("goes on");
    assertThat(brokenBy(fault(null, false, null))).contains("struck");
    assertThat(brokenBy(fault("1 files damaged", false, "mid1 lacks a chunk"))).contains("heals");
  }

  @Test
  void anOutputWithoutAReferenceIsAViolation() {
    assertThat(brokenBy(new Fetched("job", "unknown", RIGHT, 10, 10, 2))).contains("P1");
  }

  @Test
  void aPromiseThatTheRunShouldHaveCheckedAndDidNotIsAViolation() {
    assertThat(brokenBy(new Scope(true, true, true, true, true, true, true, null)))
        .isEqualTo("a change can be finished");
    assertThat(
            new Checker(List.of(new Scope(true, true, true, true, true, true, true, null)))
                .verdicts())
        .allSatisfy(verdict -> assertThat(verdict.violations()).hasSize(1));

    List<Event> onlyTinyShuffles =
        SOUND.stream()
            .map(event -> event instanceof Measured ? new Measured("job", 9, 9, 1, 5) : event)
            .toList();
    assertThat(Summary.of(onlyTinyShuffles).violations()).isEqualTo(1);
  }

  @Test
  void aPathThatFaultsWereAimedAtAndDidNotMeetIsAViolation() {
    var scope = Scope.ofNights(Set.of(DefaultPath.KEPT_RUNS, DefaultPath.RESTART));
    var kept = new Event.Struck("job", Set.of(DefaultPath.KEPT_RUNS), List.of());
    var restarted = new Event.Struck("job", Set.of(DefaultPath.RESTART), List.of());

    assertThat(brokenBy(scope, kept)).isEqualTo("a fault meets restart");
    assertThat(brokenBy(scope, kept, restarted)).isEmpty();
  }

  @Test
  void anUnconfirmedLoadTakesEffectWhollyOrNotAtAllAndThenForGood() {
    assertThat(brokenBy(new Listed("t", 100))).isEmpty();
    assertThat(brokenBy(new Listed("t", 107))).isEmpty();
    assertThat(brokenBy(new Listed("t", 103))).contains("tables");
    assertThat(brokenBy(new Listed("t", 0))).contains("tables");
    assertThat(brokenBy(new Listed("t", 107), new Listed("t", 100))).contains("tables");
  }

  @Test
  void aSeedFixesThePlanAndEveryKindMeetsEveryRoleItCan() {
    Set<Kind> kinds = Kind.withOneDisk();
    Set<Role> roles = EnumSet.range(Role.CLIENT, Role.KEEPER_LEADER);
    List<PlannedFault> plan = PlannedFault.plan(1, 85, kinds, roles, 20);

    assertThat(plan)
        .isEqualTo(PlannedFault.plan(1, 85, kinds, roles, 20))
        .isNotEqualTo(PlannedFault.plan(2, 85, kinds, roles, 20));
    assertThat(plan).map(blow -> blow.kind() + " " + blow.role()).doesNotHaveDuplicates();
    assertThat(kinds.stream().flatMap(kind -> roles.stream().filter(kind::canStrike)))
        .hasSameSizeAs(plan);
    assertThat(plan.subList(0, kinds.size())).map(PlannedFault::kind).containsAll(kinds);
  }

  @Test
  void onlyAFaultThatOverlapsACommandCanExcuseIt() {
    var spell = new Spell();
    var before = spell.watch();
    spell.begin();
    spell.begin();
    spell.end();
    var duringTheSecond = spell.watch();
    spell.end();

    assertThat(before.getAsBoolean()).isTrue();
    assertThat(duringTheSecond.getAsBoolean()).isTrue();
    assertThat(spell.watch().getAsBoolean()).isFalse();
  }

  private static String brokenBy(Event... more) {
    return new Checker(Stream.concat(SOUND.stream(), Stream.of(more)).toList())
        .verdicts().stream()
            .filter(verdict -> !verdict.violations().isEmpty())
            .map(Checker.Verdict::promise)
            .collect(Collectors.joining(", "));
  }

  /** With every excuse that a run can have. */
  private static Ran ran(
      boolean restartable, JobRecord.State state, int tries, long appends, int listed) {
    return new Ran("job", restartable, state, tries, appends, listed, listed > 0, true);
  }

  private static Call call(String command, Ending ending, boolean excused, String said) {
    return new Call(
        "client", List.of(command), 0, 1, ending, excused ? Excuse.OWN_FAULT : null, said);
  }

  private static Fault fault(String evidence, boolean stalled, String unhealed) {
    return new Fault(
        Kind.KILL,
        Role.WORKER,
        "mid1",
        true,
        Set.of(Phase.MAP),
        0,
        1,
        2,
        evidence,
        stalled,
        unhealed);
  }
}
