package carpool.metadata.journal;

import static carpool.metadata.Samples.completed;
import static carpool.metadata.Samples.files;
import static carpool.metadata.Samples.night;
import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.common.Json;
import carpool.metadata.common.Names;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.DeposedException;
import carpool.metadata.jobs.FencingToken;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.WriteLog;
import carpool.metadata.jobs.WriteLog.Write;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The journal's rule for programs that have begun and did not complete. */
class ProgramRestartTest extends OneKeeper {
  private static final RestartOptions RESTARTABLE = new RestartOptions(Set.of("p"), false);
  private static final RestartOptions FORGET = new RestartOptions(Set.of(), true);
  private static final Write DELETE = new Write("delete", "file:/out");

  private final Job monday = program("monday", Map.of());
  private Attempt driver;

  @Test
  void aCancelledProgramSaysWhatItWroteAndOnlyItsOwnRerunIsRefused() {
    FencingToken first = start(monday);
    pool.catalog().under(first).commit(table("t", 1));
    pool.catalog().under(first).commit(table(Names.CACHED_FILES_PREFIX + "read", 1));
    begin(first);
    pool.journal().cancel(List.of("p"));

    String[] list = {"  confirmed: create table t\n", "begun, not confirmed: delete file:/out"};
    assertThat(record().error()).contains("cancel").contains(list).doesNotContain("_files_");
    submit(RestartOptions.NONE, monday, Samples.job("other", 10));
    assertThat(record().state()).isEqualTo(State.FAILED);
    assertThat(record().error()).contains("was not started").contains(list);
    assertThat(pool.journal().job("other").orElseThrow().state()).isEqualTo(State.QUEUED);
    assertThat(stateAfter(RestartOptions.NONE, program("monday", Map.of("spark.x", "mended"))))
        .isEqualTo(State.FAILED);
  }

  @Test
  void theNextNightRunsAndTheFailedNightIsStillRemembered() {
    begin(start(monday));
    pool.journal().cancel(List.of("p"));

    Job tuesday = program("tuesday", Map.of());
    begin(start(tuesday));
    driver.update("p", tuesday, now -> completed(now, new Output("f", files("out", 1))));

    assertThat(stateAfter(RestartOptions.NONE, tuesday)).isEqualTo(State.QUEUED);
    pool.journal().cancel(List.of("p"));
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
  }

  @Test
  void anOptionHoldsForItsOwnSubmissionAlone() {
    begin(start(monday));
    pool.journal().cancel(List.of("p"));

    assertThat(stateAfter(RESTARTABLE, monday)).isEqualTo(State.QUEUED);
    pool.journal().cancel(List.of("p"));
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);

    assertThat(stateAfter(FORGET, monday)).isEqualTo(State.QUEUED);
    begin(start(monday));
    assertThat(record().program().mayStart()).isFalse();
  }

  @Test
  void aRerunJoinsARunningProgramButAnEditedOneDoesNotStopIt() {
    FencingToken running = start(monday);
    begin(running);

    submit(RestartOptions.NONE, monday);
    assertThat(record().program().mayStart()).isFalse();
    assertThatThrownBy(() -> submit(RestartOptions.NONE, program("monday", Map.of("spark.x", "1"))))
        .hasMessageContaining("nothing was submitted");
    submit(RESTARTABLE, monday);
    submit(RestartOptions.NONE, monday);

    assertThat(record().program().mayStart()).isTrue();
    assertThat(pool.journal().under(running).isCurrent()).isTrue();
  }

  @Test
  void aCancelledTryStaysDeposedWhenItsJobIsSubmittedToTheSameDriverAgain() {
    FencingToken cancelled = start(monday);
    pool.journal().cancel(List.of("p"));
    submit(RestartOptions.NONE, monday);

    assertThatThrownBy(() -> begin(cancelled)).isInstanceOf(DeposedException.class);
    assertThatThrownBy(() -> pool.catalog().under(cancelled).commit(table("t", 1)))
        .isInstanceOf(DeposedException.class);
    assertThat(pool.journal().under(cancelled).isCurrent()).isFalse();
    assertThat(pool.journal().under(cancelled).end()).isFalse();
    assertThat(record().program().writes().isEmpty()).isTrue();
  }

  @Test
  void aProgramThatAnOlderReleaseBeganMayHaveWritten() {
    ObjectNode old =
        Json.MAPPER.valueToTree(JobRecord.queued(monday, "n").withState(State.RUNNING));
    old.remove("program");

    assertThat(Json.fromBytes(Json.toBytes(old), JobRecord.class).program().mayStart()).isFalse();
  }

  @Test
  void aProgramWhoseCodeHasBegunIsNotStartedAgainThoughNoWriteWasSeen() {
    FencingToken first = start(monday);
    assertThat(record().program().mayStart()).isTrue();
    ObjectNode old = Json.MAPPER.valueToTree(record().program());
    old.remove(List.of("begun", "interrupted", "functionSalt", "origin"));
    assertThat(Json.fromBytes(Json.toBytes(old), ProgramState.class).mayStart()).isFalse();

    pool.journal().under(first).update(state -> state.withBegun(true));
    assertThat(record().program().mayStart()).isFalse();

    fail(true);
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.QUEUED);
    assertThat(record().program().mayStart()).isTrue();
  }

  @Test
  void onlyAnIdenticalRerunAfterAFaultNamesItsFunctionsStagesAsBefore() {
    begin(start(monday));
    String salt = record().program().functionSalt();
    fail(true);
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
    start(FORGET, monday);
    assertThat(record().program().functionSalt()).isEqualTo(salt);

    Set<String> salts = new HashSet<>(Set.of(salt));
    fail(false);
    start(monday);
    assertThat(salts.add(record().program().functionSalt())).as("after its own failure").isTrue();
    complete();
    start(FORGET, monday);
    assertThat(salts.add(record().program().functionSalt())).as("after completing").isTrue();
    fail(true);
    start(program("tuesday", Map.of()));
    assertThat(salts.add(record().program().functionSalt())).as("with another date").isTrue();
  }

  @Test
  void aNotebooksServerThatHasEndedIsStartedAgain() {
    Job server =
        new ApplicationSpec(ApplicationSpec.Form.CONNECT, "server", List.of(), "python", "/")
            .toJob("p", Map.of());
    start(server);
    complete();

    assertThat(stateAfter(RestartOptions.NONE, server)).isEqualTo(State.QUEUED);
  }

  @Test
  void theLogStaysSmallAndNeverForgetsThatThereWereWrites() {
    WriteLog log = WriteLog.EMPTY;
    for (int i = 0; i < 1000; i++) {
      log = log.begin(new Write("delete", "file:/" + i));
    }
    assertThat(log.describe()).hasLineCount(51).endsWith("too many to list");
    for (int i = 0; i < 1000; i++) {
      log = log.withdraw(new Write("delete", "file:/" + i));
    }
    assertThat(log.isEmpty()).isFalse();
  }

  private static Job program(String argument, Map<String, String> settings) {
    return new ApplicationSpec(
            ApplicationSpec.Form.PYTHON, "p.py", List.of(argument), "python", "/")
        .toJob("p", settings);
  }

  private void submit(RestartOptions options, Job... jobs) {
    pool.journal().submit(night(UUID.randomUUID().toString(), jobs), null, true, options);
  }

  private State stateAfter(RestartOptions options, Job job) {
    submit(options, job);
    return record().state();
  }

  /** It has read the table `arrived`, while that had no rows. */
  private void complete() {
    complete(Map.of("arrived", List.of()));
  }

  private void complete(Map<String, List<String>> segmentsRead) {
    var decisions = new Decisions(1, "", segmentsRead);
    var output = new Output("f", files("out", 1));
    driver.update("p", record().job(), now -> completed(now, output).withDecisions(decisions));
  }

  private void fail(boolean isFault) {
    driver.update(
        "p",
        record().job(),
        now -> now.withState(State.FAILED).withProgram(now.program().withInterrupted(isFault)));
  }

  private FencingToken start(Job job) {
    return start(RestartOptions.NONE, job);
  }

  private FencingToken start(RestartOptions options, Job... jobs) {
    Job job = jobs[0];
    submit(options, jobs);
    pool.journal().post(Map.of(record(), new JobAssignment(0, 1, 0, List.of())));
    driver = pool.journal().takeOver(0);
    String id = UUID.randomUUID().toString();
    var site = new ProgramState.Site(0, 0);
    driver.update("p", job, now -> now.withProgram(now.program().beginTry(id, site)));
    return driver.mandate("p", id);
  }

  private void begin(FencingToken mandate) {
    pool.journal().under(mandate).update(state -> state.withWrites(log -> log.begin(DELETE)));
  }

  private JobRecord record() {
    return pool.journal().job("p").orElseThrow();
  }
}
