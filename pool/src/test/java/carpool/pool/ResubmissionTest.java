package carpool.pool;

import static carpool.pool.Samples.completed;
import static carpool.pool.Samples.files;
import static carpool.pool.Samples.night;
import static carpool.pool.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.pool.JobRecord.State;
import carpool.pool.jobs.DeposedException;
import carpool.pool.jobs.OutsideInputs;
import carpool.pool.jobs.ProgramState;
import carpool.pool.jobs.RestartOptions;
import carpool.pool.jobs.WriteLog;
import carpool.pool.jobs.WriteLog.Write;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The journal's rule for programs that have run before. */
class ResubmissionTest extends OneKeeper {
  private static final RestartOptions RESTARTABLE = new RestartOptions(Set.of("p"), false);
  private static final RestartOptions FORGET = new RestartOptions(Set.of(), true);
  private static final Write DELETE = new Write("delete", "file:/out");

  private static final OutsideInputs DATABASE = new OutsideInputs(Map.of(), "its JDBCRDD");
  private static final long DAY_MILLIS = 24 * 3_600_000L;

  private final Job monday = program("monday", Map.of());
  private final Job other = Samples.job("other", 10);
  private Attempt driver;

  @Test
  void aCancelledProgramSaysWhatItWroteAndOnlyItsOwnRerunIsRefused() {
    Mandate first = start(monday);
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
    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());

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
    Mandate running = start(monday);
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
    Mandate cancelled = start(monday);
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
    Mandate first = start(monday);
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
  void aRetryOfANightKeepsItsCompleteProgramUntilAClientHasSeenItSucceed() {
    start(RestartOptions.NONE, monday, other);
    complete();
    pool.journal().cancel(List.of("other"));

    submit(RestartOptions.NONE, monday, Samples.job("other", 11));
    assertThat(record().state()).isEqualTo(State.COMPLETE);
    assertThat(record().night()).isEqualTo(pool.journal().lastNight().orElseThrow().id());
    // Now the whole night is complete, but its client may have been lost.
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.COMPLETE);
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.COMPLETE);

    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.QUEUED);
  }

  @Test
  void aProgramIsKeptOnlyTogetherWithTheProgramsThatItNeeds() {
    Job after = ApplicationSpec.of(monday).toJob("q", Map.of()).withNeeds(Map.of("p", "p"));
    start(RESTARTABLE, monday, after, other);
    complete();
    JobRecord waiting = pool.journal().job("q").orElseThrow();
    pool.journal().post(Map.of(waiting, new Posting(0, 2, 0, List.of())));
    driver.update("q", after, now -> completed(now, new Output("g", files("more", 1))));

    submit(RESTARTABLE, monday, after, other);
    assertThat(record().state()).isEqualTo(State.COMPLETE);
    assertThat(pool.journal().job("q").orElseThrow().state()).isEqualTo(State.COMPLETE);

    Job edited = program("monday", Map.of("spark.x", "edited"));
    assertThatThrownBy(() -> submit(RESTARTABLE, edited, after, other))
        .hasMessageContaining("nothing was submitted");
    submit(FORGET, edited, after, other);
    assertThat(statesOf("p", "q")).containsOnly(State.QUEUED);
  }

  @Test
  void anEditedProgramDoesNotStartUnderACompleteOneThatWasAlreadyRefused() {
    Job after = completeWithOneThatNeedsIt(OutsideInputs.NONE, DATABASE);
    submit(RESTARTABLE, monday, after, other);
    assertThat(statesOf("p", "q")).containsExactly(State.COMPLETE, State.FAILED);

    Job edited = program("monday", Map.of("spark.x", "edited"));
    assertThatThrownBy(() -> submit(RESTARTABLE, edited, after, other))
        .hasMessageContaining("nothing was submitted");
  }

  @Test
  void aRestartableProgramDoesNotUndoOneThatNeedsItAndMayStillBeKept() {
    Job after = completeWithOneThatNeedsIt(OutsideInputs.NONE, DATABASE);
    for (int retry = 0; retry < 2; retry++) {
      submit(RESTARTABLE, monday, after, other);

      assertThat(record().state()).isEqualTo(State.COMPLETE);
      assertThat(pool.journal().job("q").orElseThrow().error()).contains("--keep q");
    }

    submit(RESTARTABLE.withKeep(Set.of("q")), monday, after, other);

    assertThat(record().state()).isEqualTo(State.COMPLETE);
    assertThat(pool.journal().job("q").orElseThrow().state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void aRestartableProgramThatCannotBeKeptRunsOnlyTogetherWithOneThatNeedsIt() {
    Job after = completeWithOneThatNeedsIt(DATABASE, OutsideInputs.NONE);
    for (int retry = 0; retry < 2; retry++) {
      submit(RESTARTABLE, monday, after, other);

      assertThat(record().error()).contains("--keep p");
    }

    submit(new RestartOptions(Set.of("p"), true), monday, after, other);

    assertThat(record().state()).isEqualTo(State.QUEUED);
    assertThat(pool.journal().job("q").orElseThrow().state()).isEqualTo(State.QUEUED);
  }

  @Test
  void theSameCommandJoinsANightThatIsRunningWellAndNeverFailsWhatARunningJobNeeds() {
    Job after = Samples.job("after", 10).withNeeds(Map.of("p", "p"));
    Mandate run = start(RestartOptions.NONE, monday, after, other);
    pool.journal().under(run).update(state -> state.withInputs(DATABASE));
    complete();

    submit(RestartOptions.NONE, monday, after, other);
    assertThat(record().state()).isEqualTo(State.COMPLETE);

    pool.journal().cancel(List.of("other"));
    assertThatThrownBy(() -> submit(RestartOptions.NONE, monday, after, other))
        .hasMessageContainingAll("nothing was submitted", "after", "--keep p");
    assertThat(record().state()).isEqualTo(State.COMPLETE);
    submit(RestartOptions.NONE.withKeep(Set.of("p")), monday, after, other);
    assertThat(record().state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void aRestartableProgramRunsAgainIfTheOneThatNeedsItGetsOtherArguments() {
    completeWithOneThatNeedsIt(DATABASE, OutsideInputs.NONE);
    Job tuesday = ApplicationSpec.of(program("tuesday", Map.of())).toJob("q", Map.of());

    submit(RESTARTABLE, monday, tuesday.withNeeds(Map.of("p", "p")), other);

    assertThat(record().state()).isEqualTo(State.QUEUED);
    assertThat(pool.journal().job("q").orElseThrow().state()).isEqualTo(State.QUEUED);
  }

  @Test
  void aProgramDoesNotRunAgainUnderAnUnfinishedJobThatNeedsIt() {
    Job after = ApplicationSpec.of(monday).toJob("q", Map.of()).withNeeds(Map.of("p", "p"));
    Mandate run = start(RESTARTABLE, monday, after, other);
    pool.journal().under(run).update(state -> state.withInputs(DATABASE));
    complete();

    for (RestartOptions options : List.of(RESTARTABLE, FORGET)) {
      submit(options, monday, after, other);
      assertThat(record().state()).isEqualTo(State.COMPLETE);
    }

    pool.journal().cancel(List.of("other"));
    for (RestartOptions options : List.of(RESTARTABLE, FORGET)) {
      assertThatThrownBy(() -> submit(options, monday, after, other))
          .hasMessageContainingAll("nothing was submitted", "job q", "--keep p");
      assertThat(record().state()).isEqualTo(State.COMPLETE);
    }

    JobRecord waiting = pool.journal().job("q").orElseThrow();
    pool.journal().post(Map.of(waiting, new Posting(0, 2, 0, List.of())));
    driver.update("q", after, now -> now.withState(State.RUNNING));
    var again =
        new Night("again", List.of(monday, after), 0, true, true, 0, "", 0, Map.of(), false);
    assertThatThrownBy(() -> pool.journal().submit(again, null, true, RestartOptions.NONE))
        .hasMessageContainingAll("nothing was submitted", "--again", "program q");
  }

  @Test
  void aCompleteProgramThatCannotBeKeptIsRefusedUntilItsUserSaysOtherwise() {
    Job tuesday = program("tuesday", Map.of());
    List<Runnable> doubtfulReruns =
        List.of(
            () -> submit(new RestartOptions(Set.of(), false, "other parameters"), monday),
            () -> submit(RestartOptions.NONE, program("monday", Map.of("spark.x", "edited"))),
            () ->
                pool.journal()
                    .submit(new Night("late", List.of(monday), 0, true, false, DAY_MILLIS)),
            () -> {
              pool.catalog().commit(table("arrived", 1));
              submit(RestartOptions.NONE, monday);
            },
            () -> {
              assertThat(stateAfter(RestartOptions.NONE, tuesday)).isEqualTo(State.QUEUED);
              pool.journal().cancel(List.of("p"));
              submit(RestartOptions.NONE, monday);
            });
    for (Runnable rerun : doubtfulReruns) {
      begin(start(FORGET, monday, other));
      complete();
      pool.journal().cancel(List.of("other"));

      rerun.run();

      assertThat(record().error()).contains("completed in a night that did not succeed");
      assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
    }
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
  void theOptionThatAFailedProgramAsksForDoesNotRepeatACompleteOne() {
    Job failing = ApplicationSpec.of(monday).toJob("q", Map.of());
    start(RestartOptions.NONE, monday, failing);
    complete();
    for (var options : List.of(FORGET, new RestartOptions(Set.of("p", "q"), false))) {
      failAfterAWrite(failing);

      submit(options, monday, failing);

      assertThat(record().state()).isEqualTo(State.COMPLETE);
      assertThat(pool.journal().job("q").orElseThrow().state()).isEqualTo(State.QUEUED);
    }
    failAfterAWrite(failing);
    assertThat(stateAfter(FORGET, monday)).as("submitted alone").isEqualTo(State.QUEUED);
  }

  @Test
  void aProgramIsNotKeptOnceOthersHaveRemovedWhatItReadOrSaved() {
    List<Runnable> removals =
        List.of(
            () -> pool.catalog().drop("saved"),
            () -> pool.catalog().drop("read"),
            () -> pool.catalog().changeSegments("saved", all -> all.subList(0, 1)),
            () -> pool.catalog().changeSegments("read", all -> List.of()));
    for (Runnable removal : removals) {
      List.of("saved", "read").forEach(name -> pool.catalog().commit(table(name, 1)));
      Catalog catalog = pool.catalog().under(start(FORGET, monday, other));
      catalog.append("saved", Samples.SCHEMA, Samples.segment("f-0", 1));
      catalog.commit(table("staging", 1));
      catalog.rename("staging", "spent");
      catalog.drop("spent");
      complete(Map.of("read", List.of("read1"), "staging", List.of("staging1")));
      assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.COMPLETE);

      removal.run();

      assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
    }
  }

  @Test
  void aProgramIsKeptOnlyWhileWhatItReadOutsideThePoolIsKnownToBeUnchanged() {
    Map<String, String> asRead = Map.of("file:/rates", "old");
    RestartOptions unchanged = RestartOptions.NONE.withListings(asRead);
    for (var now : List.of(Map.of("file:/rates", "new"), Map.<String, String>of())) {
      completeAfterReading(new OutsideInputs(asRead, null));
      assertThat(stateAfter(unchanged, monday)).isEqualTo(State.COMPLETE);

      submit(RestartOptions.NONE.withListings(now), monday);

      assertThat(record().error()).contains("It read file:/rates, which has changed");
      assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
    }
    completeAfterReading(new OutsideInputs(Map.of(), "its JDBCRDD"));
    assertThat(stateAfter(unchanged, monday)).isEqualTo(State.FAILED);
  }

  @Test
  void aRefusedProgramIsKeptOnRequestWithItsOutputAndItsWrites() {
    RestartOptions keep = RestartOptions.NONE.withKeep(Set.of("p"));
    assertThatThrownBy(() -> submit(keep, monday)).hasMessageContaining("Leave out --keep");
    Mandate run = start(RestartOptions.NONE, monday, other);
    begin(run);
    pool.journal().under(run).update(state -> state.withInputs(DATABASE));
    complete();
    JobRecord complete = record();

    for (int refusals = 0; refusals < 3; refusals++) {
      for (int i = 0; i < refusals; i++) {
        submit(RestartOptions.NONE, monday, other);
        assertThat(record().error()).contains("give --keep p");
      }
      submit(keep, monday, other);
      assertThat(record().completeOutput()).isEqualTo(complete.output());
      assertThat(record().decisions()).isEqualTo(complete.decisions());
      assertThat(record().program().writes()).isEqualTo(complete.program().writes());
    }
    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.QUEUED);
  }

  @Test
  void theOutputOfOtherCodeOrArgumentsIsNeverKept() {
    RestartOptions keep = RestartOptions.NONE.withKeep(Set.of("p"));
    Job edited = program("monday", Map.of("spark.x", "edited"));
    for (Job between : List.of(edited, program("tuesday", Map.of()))) {
      begin(start(FORGET, monday, other));
      complete();
      submit(RestartOptions.NONE, between, other);
      pool.journal().cancel(List.of("p"));
      assertThatThrownBy(() -> submit(keep, between)).hasMessageContaining("Leave out --keep");

      submit(RestartOptions.NONE, monday);
      assertThat(record().error()).contains("was not started").doesNotContain("--keep");
      assertThatThrownBy(() -> submit(keep, monday)).hasMessageContaining("Leave out --keep");
    }
  }

  @Test
  void theOptionThatAFailedProgramAsksForDoesNotRepeatOneThatCannotBeKept() {
    Job failing = ApplicationSpec.of(monday).toJob("q", Map.of());
    Mandate run = start(RestartOptions.NONE, monday, failing);
    pool.journal().under(run).update(state -> state.withInputs(DATABASE));
    complete();
    var restartable = new RestartOptions(Set.of("p", "q"), false);
    for (var options : List.of(FORGET, FORGET, restartable, restartable)) {
      failAfterAWrite(failing);

      submit(options, monday, failing);

      assertThat(record().error()).contains("give --forget-writes once q is complete");
      assertThat(pool.journal().job("q").orElseThrow().state()).isEqualTo(State.QUEUED);
    }
    assertThat(stateAfter(FORGET, monday)).as("submitted alone").isEqualTo(State.QUEUED);
  }

  @Test
  void aProgramIsNotKeptIfTheReleaseThatRanItRecordedNoInputs() {
    completeAfterReading(null);

    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
  }

  @Test
  void anEarlierReleasesCompleteProgramIsRepeatedOnlyIfItsNightHadSucceeded() {
    completeUnderAnEarlierRelease(monday);
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.QUEUED);

    completeUnderAnEarlierRelease(monday, other);
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);

    completeUnderAnEarlierRelease(monday, other);
    JobRecord waiting = pool.journal().job("other").orElseThrow();
    pool.journal().post(Map.of(waiting, new Posting(0, 2, 0, List.of())));
    var output = new Output("g", files("more", 1));
    pool.journal().takeOver(0).update("other", other, now -> completed(now, output));
    assertThat(stateAfter(RestartOptions.NONE, monday))
        .as("although the upgraded pool has finished the night")
        .isEqualTo(State.FAILED);
    assertThat(record().error()).contains("--keep p");
  }

  @Test
  void aNightAwaitsARetryOnlyIfAClientHasWaitedForIt() {
    submitDetached(monday);
    start(monday);
    complete();
    assertThat(stateAfter(RestartOptions.NONE, monday))
        .as("after a client joined it and was lost")
        .isEqualTo(State.COMPLETE);

    submitDetached(monday);
    assertThat(record().state()).isEqualTo(State.COMPLETE);
    submitDetached(monday);
    assertThat(record().state()).as("after a detached retry succeeded").isEqualTo(State.QUEUED);
  }

  @Test
  void theSuccessOfAProgramByItselfDoesNotEndTheRetriesOfANightThatSharesItsRun() {
    var file = new RestartOptions(Set.of(), false, "a night file's parameters");
    for (boolean aloneFirst : List.of(true, false)) {
      start(
          aloneFirst ? RestartOptions.NONE : file, aloneFirst ? jobs(monday) : jobs(monday, other));
      Night first = pool.journal().lastNight().orElseThrow();
      submit(
          aloneFirst ? file : RestartOptions.NONE, aloneFirst ? jobs(monday, other) : jobs(monday));
      complete();
      pool.journal().noteSuccess(aloneFirst ? first : pool.journal().lastNight().orElseThrow());
      pool.journal().cancel(List.of("other"));

      submit(file, monday, other);
      assertThat(record().state()).isEqualTo(State.COMPLETE);

      pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());
      assertThat(record().program().origin()).isNull();
    }
  }

  @Test
  void aNightIsRememberedThoughItsProgramWasKeptByItselfAndThenGivenAnotherDate() {
    start(RestartOptions.NONE, monday, other);
    complete();
    pool.journal().cancel(List.of("other"));
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.COMPLETE);
    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());
    start(program("tuesday", Map.of()));
    complete();

    submit(RestartOptions.NONE, monday, other);

    assertThat(record().program().refused()).isTrue();
  }

  @Test
  void aDetachedNightIsRetriedIfItsClientNeverReportedTheSubmission() {
    var night = new Night("lost", List.of(monday), 0, true, false, 0, "", 0, Map.of(), true);
    pool.journal().submit(night, null, true, RestartOptions.NONE);
    completeUnstarted(monday);

    submitDetached(monday);
    assertThat(record().state()).isEqualTo(State.COMPLETE);

    submitDetached(monday);
    completeUnstarted(monday);
    submitDetached(monday);
    assertThat(record().state()).isEqualTo(State.QUEUED);
  }

  @Test
  void aDetachedNightTakesThePlaceOfAnInterruptedOneThatItJoins() {
    Job[] both = joinDetachedAndComplete(false);

    submitDetached(both);

    assertThat(record().state()).isEqualTo(State.QUEUED);
    assertThat(pool.journal().job("q").orElseThrow().state().finished()).isFalse();
  }

  @Test
  void aNightWhoseClientStillWaitedWhenADetachedOneJoinedItIsRetriedAsAWhole() {
    Job[] both = joinDetachedAndComplete(true);

    submit(RestartOptions.NONE, both);

    assertThat(record().state()).isEqualTo(State.COMPLETE);
    assertThat(pool.journal().job("q").orElseThrow().state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void aDetachedNightTakesThePlaceOfOneWhoseClaimLapsesJustAfterTheJoin() throws Exception {
    Job after = needingP("monday");
    for (boolean lapses : List.of(true, false)) {
      start(FORGET, monday, after);
      complete();
      Subscription claim = pool.journal().claim(record().night());
      submitDetached(monday, after);
      if (lapses) {
        claim.close();
      }
      pool.journal().replaceLostClients(pool.journal().lastNight().orElseThrow());
      completeUnstarted(after);

      submit(RestartOptions.NONE, monday, after);

      assertThat(statesOf("p", "q")).containsOnly(lapses ? State.QUEUED : State.COMPLETE);
      if (lapses) {
        Stream.of(monday, after).forEach(this::completeUnstarted);
      } else {
        claim.close();
      }
    }
  }

  /** The night is joined between its two programs, and its own client never reports success. */
  private Job[] joinDetachedAndComplete(boolean clientWaits) {
    Job after = ApplicationSpec.of(monday).toJob("q", Map.of()).withNeeds(Map.of("p", "p"));
    start(RestartOptions.NONE, monday, after);
    complete();
    pool.journal()
        .post(Map.of(pool.journal().job("q").orElseThrow(), new Posting(0, 2, 0, List.of())));
    driver.update("q", after, now -> now.withStartedAtMillis(1));
    Subscription claim = pool.journal().claim(clientWaits ? record().night() : "another");
    submitDetached(monday, after);
    claim.close();
    completeUnstarted(after);
    return jobs(monday, after);
  }

  @Test
  void theRetryOfAnEarlierNightDoesNotWipeTheRowsOfALaterOneThatSucceeded() {
    Job first = program("4th", Map.of());
    Job second = program("5th", Map.of());
    Job ofFirst = ApplicationSpec.of(first).toJob("q", Map.of()).withNeeds(Map.of("p", "p"));
    Job ofSecond = ApplicationSpec.of(second).toJob("q", Map.of()).withNeeds(Map.of("p", "p"));
    var firstNight = new RestartOptions(Set.of("p"), false, "4th");
    submit(firstNight, monday, ofFirst, other);
    completeUnstarted(monday);
    completeUnstarted(ofFirst);
    pool.journal().cancel(List.of("other"));
    submit(new RestartOptions(Set.of("p"), false, "5th"), monday, ofSecond, other);
    List.of(monday, ofSecond, other).forEach(this::completeUnstarted);
    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());

    assertThatThrownBy(() -> submit(firstNight, monday, ofFirst, other))
        .hasMessageContainingAll(
            "nothing was submitted",
            "p would run again",
            "--forget-writes",
            "other complete programs");
    assertThat(record().state()).isEqualTo(State.COMPLETE);

    submit(new RestartOptions(Set.of("p"), true, "4th"), monday, ofFirst, other);
    assertThat(record().state()).isEqualTo(State.QUEUED);
    assertThat(pool.journal().job("q").orElseThrow().state().finished()).isFalse();
  }

  @Test
  void aRestartableProgramStaysIfTheOneThatNeedsItIsEditedAndRefusedOrIsLeftOut() {
    Job after = completeWithOneThatNeedsIt(OutsideInputs.NONE, OutsideInputs.NONE);
    driver.update(
        "q", after, now -> now.withProgram(now.program().withWrites(it -> it.begin(DELETE))));
    pool.journal().cancel(List.of("other"));
    var nextNight = new RestartOptions(Set.of("p"), false, "tuesday");
    Job edited = ApplicationSpec.of(monday).toJob("q", Map.of("spark.x", "edited"));

    submit(nextNight, monday, edited.withNeeds(after.needs()), other);

    assertThat(record().program().refused()).isTrue();
    assertThat(pool.journal().job("q").orElseThrow().program().refused()).isTrue();
    for (int retry = 0; retry < 2; retry++) {
      assertThat(stateAfter(nextNight, monday)).isEqualTo(State.FAILED);
    }
  }

  @Test
  void aRestartableProgramStaysIfTheOneThatNeedsItIsRefusedForAnEarlierDate() {
    Job after = completeWithOneThatNeedsIt(OutsideInputs.NONE, OutsideInputs.NONE);
    Job tuesday =
        ApplicationSpec.of(program("tuesday", Map.of()))
            .toJob("q", Map.of())
            .withNeeds(after.needs());
    submit(RESTARTABLE, monday, tuesday, other);
    completeUnstarted(monday);
    completeUnstarted(tuesday);

    submit(RESTARTABLE, monday, after, other);

    assertThat(record().state().finished()).isTrue();
    assertThat(pool.journal().job("q").orElseThrow().program().refused()).isTrue();
  }

  @Test
  void aProgramIsNotKeptUnaskedIfACompleteOneThatNeedsItGetsOtherArguments() {
    Job after = completeWithOneThatNeedsIt(OutsideInputs.NONE, OutsideInputs.NONE);
    Job tuesday = ApplicationSpec.of(program("tuesday", Map.of())).toJob("q", Map.of());

    submit(RestartOptions.NONE, monday, tuesday.withNeeds(after.needs()), other);

    assertThat(record().error()).contains("--keep p");
  }

  @Test
  void aRetryAfterTheNextNightsSuccessDoesNotStartAProgramUnderARefusedOne() {
    Job after = completeWithOneThatNeedsIt(OutsideInputs.NONE, OutsideInputs.NONE);
    pool.journal().cancel(List.of("other"));
    Job tuesday = needingP("tuesday");
    submit(RESTARTABLE, monday, tuesday);
    Stream.of(monday, tuesday).forEach(this::completeUnstarted);
    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());

    for (RestartOptions options : List.of(RESTARTABLE, RestartOptions.NONE)) {
      assertThatThrownBy(() -> submit(options, monday, after, other))
          .hasMessageContainingAll("nothing was submitted", "p would run", "--forget-writes");
    }

    submit(FORGET, monday, after, other);
    assertThat(statesOf("p", "q")).containsOnly(State.QUEUED);
  }

  @Test
  void noRetryOfAProgramThatWroteAndFailedWipesTheRowsOfItsLaterRun() {
    Job after = needingP("monday");
    start(RESTARTABLE, monday, after);
    complete();
    failAfterAWrite(after);
    Job tuesday = needingP("tuesday");
    submit(RESTARTABLE, monday, tuesday);
    Stream.of(monday, tuesday).forEach(this::completeUnstarted);
    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());

    assertThatThrownBy(() -> submit(RESTARTABLE, monday, after))
        .hasMessageContaining("nothing was submitted");
  }

  @Test
  void aDetachedNightTakesThePlaceOfOneThatItJoinsUnlessThatIsStillAwaited() {
    Job after = needingP("monday");
    for (boolean isAwaited : List.of(false, true)) {
      start(FORGET, monday, after);
      complete();
      String joined = pool.journal().lastNight().orElseThrow().id();
      Subscription claim = pool.journal().claim(isAwaited ? joined : "another");
      submitDetached(monday, after);
      claim.close();
      completeUnstarted(after);

      submitDetached(monday, after);

      if (isAwaited) {
        assertThat(statesOf("p", "q")).doesNotContain(State.QUEUED);
      } else {
        assertThat(statesOf("p", "q")).containsOnly(State.QUEUED);
        Stream.of(monday, after).forEach(this::completeUnstarted);
      }
    }
  }

  @Test
  void noOptionStartsAProgramThatOneWhichIsKeptOnRequestNeeds() {
    Job after = completeWithOneThatNeedsIt(DATABASE, OutsideInputs.NONE);
    submit(RestartOptions.NONE, monday, after, other);

    assertThatThrownBy(() -> submit(FORGET.withKeep(Set.of("q")), monday, after, other))
        .hasMessageContainingAll("nothing was submitted", "--keep p too");

    submit(FORGET.withKeep(Set.of("p", "q")), monday, after, other);
    assertThat(record().state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void againDoesNotRunAProgramUnderOneThatHasStartedAndIsQueuedOnceMore() {
    Job after = ApplicationSpec.of(monday).toJob("q", Map.of()).withNeeds(Map.of("p", "p"));
    start(RestartOptions.NONE, monday, after);
    complete();
    JobRecord waiting = pool.journal().job("q").orElseThrow();
    pool.journal().post(Map.of(waiting, new Posting(0, 2, 0, List.of())));
    driver.update("q", after, now -> now.withStartedAtMillis(1));

    var again = new Night("again", List.of(monday, after), 0, true, true, 0);
    assertThatThrownBy(() -> pool.journal().submit(again, null, true, RestartOptions.NONE))
        .hasMessageContainingAll("nothing was submitted", "--again", "program q");
  }

  @Test
  void aRetryFromAnotherFolderRepeatsNothingAndCanKeepItsProgram() {
    start(monday);
    driver.update("p", monday, now -> now.withStartedAtMillis(1));
    assertThatThrownBy(() -> submit(RestartOptions.NONE, mondayFrom("/second")))
        .hasMessageContainingAll("nothing was submitted", "the folder /");
    complete();
    Output output = record().output();

    assertThat(stateAfter(RestartOptions.NONE, mondayFrom("/second"))).isEqualTo(State.FAILED);
    assertThat(record().error()).contains("the folder /", "--keep p");
    assertThat(stateAfter(RestartOptions.NONE, mondayFrom("/third"))).isEqualTo(State.FAILED);
    assertThat(stateAfter(RestartOptions.NONE.withKeep(Set.of("p")), mondayFrom("/fourth")))
        .isEqualTo(State.COMPLETE);
    assertThat(record().job()).isEqualTo(mondayFrom("/fourth"));
    assertThat(record().output()).isEqualTo(output);

    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());
    assertThat(stateAfter(RestartOptions.NONE, mondayFrom("/fifth"))).isEqualTo(State.QUEUED);
  }

  @Test
  void aChainThatIsRetriedFromAnotherFolderIsRefusedAndKeptAsAWhole() {
    Job after = completeWithOneThatNeedsIt(OutsideInputs.NONE, OutsideInputs.NONE);
    pool.journal().cancel(List.of("other"));
    Job first = mondayFrom("/second");
    Job second = ApplicationSpec.of(first).toJob("q", Map.of()).withNeeds(after.needs());

    submit(RestartOptions.NONE, first, second, other);
    assertThat(statesOf("p", "q")).containsOnly(State.FAILED);

    submit(RestartOptions.NONE.withKeep(Set.of("p", "q")), first, second, other);
    assertThat(statesOf("p", "q")).containsOnly(State.COMPLETE);
  }

  @Test
  void anEditedProgramDoesNotRepeatTheWritesOfANightWhoseClientWasLost() {
    begin(start(monday));
    complete();

    submit(RestartOptions.NONE, program("monday", Map.of("spark.x", "edited")));

    assertThat(record().program().refused()).isTrue();
  }

  @Test
  void aDetachedNightIsStillRetriedOnceItsFailedJobHasRunByItself() {
    submitDetached(monday, other);
    completeUnstarted(monday);
    pool.journal().cancel(List.of("other"));
    submit(RestartOptions.NONE, other);
    completeUnstarted(other);

    submitDetached(monday, other);
    assertThat(record().state()).isEqualTo(State.COMPLETE);

    completeUnstarted(other);
    submitDetached(monday, other);
    assertThat(record().state()).isEqualTo(State.QUEUED);
  }

  @Test
  void aProgramIsNotKeptIfAJobThatItNeedsWasEditedAndRunByItself() {
    Job needing = monday.withNeeds(Map.of("other", "other"));
    submit(RestartOptions.NONE, other, needing);
    Stream.of(other, needing).forEach(this::completeUnstarted);

    for (Job alone : List.of(other, Samples.job("other", 20))) {
      submit(RestartOptions.NONE, alone);
      completeUnstarted(alone);
      submit(RestartOptions.NONE, alone, needing);
      completeUnstarted(alone);

      assertThat(record().state()).isEqualTo(alone == other ? State.COMPLETE : State.FAILED);
    }
    assertThat(record().error()).contains("a job that it needs", "--keep p");
  }

  @Test
  void aProgramIsNotKeptIfOthersHaveReplacedTheTableThatItSaved() {
    var saved = new Table("t", Samples.SCHEMA, List.of(Samples.segment("f-0", 1)));
    pool.catalog().under(start(monday)).commit(saved);
    complete();
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.COMPLETE);

    pool.catalog().commit(table("t", 2));

    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
  }

  @Test
  void aProgramIsNotKeptIfOthersHaveEmptiedTheTableThatItSaved() {
    var saved = new Table("t", Samples.SCHEMA, List.of(Samples.segment("f-0", 1)));
    Catalog catalog = pool.catalog().under(start(monday));
    catalog.commit(saved);
    catalog.commit(new Table("blank", Samples.SCHEMA, List.of(Samples.segment("f-1", 0))));
    complete();
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.COMPLETE);

    pool.catalog().expireSegments("t", saved.segmentIds());

    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.FAILED);
  }

  @Test
  void aRetryIsRefusedOnceAnotherCommandHasRunItsProgramAnew() {
    failANightAndStartItsProgramAnew();
    succeedAlone(monday);
    assertThat(stateAfter(RestartOptions.NONE, monday)).as("by itself").isEqualTo(State.QUEUED);
    succeedAlone(monday);

    submit(RestartOptions.NONE, monday, other);
    assertThat(record().error()).contains("run it anew", "--keep p");

    submit(RestartOptions.NONE.withKeep(Set.of("p")), monday, other);
    assertThat(record().state()).isEqualTo(State.COMPLETE);
    succeedAlone(other);
    submit(RestartOptions.NONE, monday, other);
    assertThat(record().state()).isEqualTo(State.QUEUED);
  }

  @Test
  void aRetryIsRefusedAlsoIfTheNewRunOfItsProgramHasFailed() {
    failANightAndStartItsProgramAnew();
    pool.journal().cancel(List.of("p"));

    for (int retry = 0; retry < 2; retry++) {
      submit(RestartOptions.NONE, monday, other);
      assertThat(record().program().refused()).isTrue();
    }

    submit(FORGET, monday, other);
    assertThat(record().state()).isEqualTo(State.QUEUED);
  }

  @Test
  void theNextNightRunsOnceEachJobOfAFailedOneHasBeenRunByItself() {
    failANightAndStartItsProgramAnew();
    succeedAlone(monday);
    submit(RestartOptions.NONE, other);
    succeedAlone(other);

    pool.journal().submit(new Night("next", List.of(monday, other), 0, true, false, DAY_MILLIS));

    assertThat(record().state()).isEqualTo(State.QUEUED);
  }

  @Test
  void aDetachedNightIsStillRetriedIfItsFailedJobRanByItselfBeforeItsProgramEnded() {
    submitDetached(monday, other);
    pool.journal().cancel(List.of("other"));
    submit(RestartOptions.NONE, other);
    Stream.of(other, monday).forEach(this::completeUnstarted);

    submitDetached(monday, other);

    assertThat(record().state()).isEqualTo(State.COMPLETE);
  }

  @Test
  void aClientThatEndsAfterAnsweringADetachedNightIsStillRetried() throws Exception {
    Job after = needingP("monday");
    start(RestartOptions.NONE, monday, after);
    complete();
    Subscription claim = pool.journal().claim(record().night());
    submitDetached(monday, after);
    Night detached = pool.journal().lastNight().orElseThrow();
    var asking =
        new FutureTask<>(
            () -> {
              pool.journal().replaceLostClients(detached);
              return null;
            });
    var thread = new Thread(asking);
    thread.start();
    thread.join(6_000);
    claim.close();
    asking.get();
    completeUnstarted(after);

    submit(RestartOptions.NONE, monday, after);

    assertThat(statesOf("p", "q")).containsOnly(State.COMPLETE);
  }

  @Test
  void aDetachedNightsRetryIsRefusedOnceEachOfItsJobsHasRunByItself() {
    submitDetached(monday, other);
    completeUnstarted(monday);
    pool.journal().cancel(List.of("other"));
    submit(FORGET, monday);
    succeedAlone(monday);
    submit(RestartOptions.NONE, other);
    succeedAlone(other);

    submit(RestartOptions.NONE, monday, other);

    assertThat(record().program().refused()).isTrue();
  }

  @Test
  void aRetryRunsAnEditedProgramWithoutWritesAlsoAfterItWasTriedByItself() {
    start(RestartOptions.NONE, monday, other);
    complete();
    pool.journal().cancel(List.of("other"));
    Job edited = program("monday", Map.of("spark.sql.shuffle.partitions", "7"));
    submit(RestartOptions.NONE, edited);
    succeedAlone(edited);

    submit(RestartOptions.NONE, edited, other);

    assertThat(record().state()).isEqualTo(State.QUEUED);
  }

  private void failANightAndStartItsProgramAnew() {
    start(RestartOptions.NONE, monday, other);
    complete();
    pool.journal().cancel(List.of("other"));
    assertThat(stateAfter(FORGET, monday)).isEqualTo(State.QUEUED);
  }

  private void succeedAlone(Job job) {
    completeUnstarted(job);
    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());
  }

  private static Job mondayFrom(String folder) {
    return new ApplicationSpec(
            ApplicationSpec.Form.PYTHON, "p.py", List.of("monday"), folder + "/python", folder)
        .toJob("p", Map.of());
  }

  @Test
  void aNoteOfSuccessCanBeTakenBackUntilTheProgramIsSubmittedAgain() {
    start(monday);
    complete();
    Night night = pool.journal().lastNight().orElseThrow();
    var before = pool.journal().retryStates(night);
    pool.journal().noteSuccess(night);

    pool.journal().restore(before);
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.COMPLETE);

    pool.journal().noteSuccess(pool.journal().lastNight().orElseThrow());
    pool.journal().restore(before);
    assertThat(stateAfter(RestartOptions.NONE, monday)).isEqualTo(State.QUEUED);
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

  private void submitDetached(Job... jobs) {
    String id = UUID.randomUUID().toString();
    var night = new Night(id, List.of(jobs), 0, true, false, 0, "", 0, Map.of(), true);
    pool.journal().submit(night, null, true, RestartOptions.NONE);
    pool.journal().noteSuccess(night);
  }

  private static Job needingP(String argument) {
    return ApplicationSpec.of(program(argument, Map.of()))
        .toJob("q", Map.of())
        .withNeeds(Map.of("p", "p"));
  }

  private List<State> statesOf(String... names) {
    return Stream.of(names).map(name -> pool.journal().job(name).orElseThrow().state()).toList();
  }

  private static Job[] jobs(Job... jobs) {
    return jobs;
  }

  private void completeUnstarted(Job job) {
    JobRecord queued = pool.journal().job(job.name()).orElseThrow();
    pool.journal().post(Map.of(queued, new Posting(0, 2, 0, List.of())));
    var output = new Output("g", files("more", 1));
    pool.journal().takeOver(0).update(queued, now -> completed(now, output));
  }

  private void failAfterAWrite(Job job) {
    JobRecord queued = pool.journal().job(job.name()).orElseThrow();
    pool.journal().post(Map.of(queued, new Posting(0, 2, 0, List.of())));
    driver.update(
        job.name(),
        job,
        now ->
            now.withState(State.FAILED)
                .withProgram(now.program().withWrites(log -> log.begin(DELETE))));
  }

  private State stateAfter(RestartOptions options, Job job) {
    submit(options, job);
    return record().state();
  }

  /** The restartable program `p` completes, and then `q`, which this returns. */
  private Job completeWithOneThatNeedsIt(OutsideInputs ofFirst, OutsideInputs ofSecond) {
    Job after = ApplicationSpec.of(monday).toJob("q", Map.of()).withNeeds(Map.of("p", "p"));
    Mandate first = start(RESTARTABLE, monday, after, other);
    pool.journal().under(first).update(state -> state.withInputs(ofFirst));
    complete();
    JobRecord waiting = pool.journal().job("q").orElseThrow();
    pool.journal().post(Map.of(waiting, new Posting(0, 2, 0, List.of())));
    var output = new Output("g", files("more", 1));
    driver.update(
        "q", after, now -> completed(now, output).withProgram(now.program().withInputs(ofSecond)));
    return after;
  }

  private void completeUnderAnEarlierRelease(Job... night) {
    start(FORGET, night);
    complete();
    driver.update("p", monday, now -> now.withProgram(ProgramState.NONE));
  }

  private void completeAfterReading(OutsideInputs inputs) {
    pool.journal().under(start(FORGET, monday, other)).update(state -> state.withInputs(inputs));
    complete();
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

  private Mandate start(Job job) {
    return start(RestartOptions.NONE, job);
  }

  private Mandate start(RestartOptions options, Job... jobs) {
    Job job = jobs[0];
    submit(options, jobs);
    pool.journal().post(Map.of(record(), new Posting(0, 1, 0, List.of())));
    driver = pool.journal().takeOver(0);
    String id = UUID.randomUUID().toString();
    var site = new ProgramState.Site(0, 0);
    driver.update("p", job, now -> now.withProgram(now.program().beginTry(id, site)));
    return driver.mandate("p", id);
  }

  private void begin(Mandate mandate) {
    pool.journal().under(mandate).update(state -> state.withWrites(log -> log.begin(DELETE)));
  }

  private JobRecord record() {
    return pool.journal().job("p").orElseThrow();
  }
}
