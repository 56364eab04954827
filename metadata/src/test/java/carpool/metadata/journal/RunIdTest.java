package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.jobs.JobRecord.State.RUNNING;
import static carpool.metadata.journal.SimulatedNights.edited;
import static carpool.metadata.journal.SimulatedNights.needing;
import static carpool.metadata.journal.SimulatedNights.program;
import static carpool.metadata.journal.SimulatedNights.programIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.EarlierRun;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.jobs.StreamSpec;
import carpool.metadata.jobs.WriteLog;
import carpool.metadata.jobs.WriteLog.Write;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules for running a night again, as docs/retries.md states them. */
class RunIdTest extends OneKeeper {
  private final Job billing = program("billing");
  private final Job query = Samples.job("query", 10);
  private final Job stream =
      new StreamSpec(List.of("t"), "cat", null, null, null, null).toJob("stream");
  private SimulatedNights nights;

  @BeforeEach
  void startDriver() {
    nights = new SimulatedNights(pool);
  }

  @Test
  void theSameIdKeepsACompleteProgramAndAnyOtherCommandRunsItAnew() {
    nights.run("monday").submit(billing);
    nights.writeAndComplete(billing);

    assertThat(nights.run("monday").submit(billing)).containsExactly(COMPLETE);
    assertThat(nights.run("monday").restartable("billing").submit(billing))
        .containsExactly(COMPLETE);
    assertThat(nights.run("monday").submit(programIn("/elsewhere", "billing")))
        .containsExactly(COMPLETE);
    assertThat(nights.run("tuesday").submit(billing)).containsExactly(QUEUED);
    nights.writeAndComplete(billing);
    assertThat(nights.run().submit(billing)).containsExactly(QUEUED);
  }

  @Test
  void aRetryRunsAChangedProgramAnewOnlyOnRequest() {
    nights.run("monday").submit(billing);
    nights.complete(billing);
    assertThatThrownBy(() -> nights.run("monday").submit(edited(billing)))
        .hasMessageContainingAll("have changed", "--done billing", "--forget-writes");
    assertThat(nights.run("monday").done("billing").submit(edited(billing)))
        .containsExactly(COMPLETE);
    assertThat(nights.run("monday").forgetWrites().submit(edited(billing))).containsExactly(QUEUED);
    nights.writeAndComplete(billing);

    for (Job changed : List.of(billing, edited(program("billing", "--all")))) {
      assertThatThrownBy(() -> nights.run("monday").submit(changed))
          .hasMessageContainingAll("have changed", "confirmed: append to table ledger");
    }
    assertThatThrownBy(() -> nights.run("monday").again().submit(edited(billing)))
        .hasMessageContaining("leave out --again");
    assertThat(nights.run("monday").forgetWrites().submit(billing)).containsExactly(QUEUED);
  }

  @Test
  void aRetryAfterManyLaterRunsRepeatsNoWriteAndRunsItsOtherJobs() {
    for (int hour = 0; hour < 40; hour++) {
      nights.run("hour " + hour).submit(billing);
      nights.writeAndComplete(billing);
    }

    for (String id : List.of("hour 0", "hour 0", "hour 38")) {
      assertThat(nights.run(id).replace().submit(billing, query)).containsExactly(COMPLETE, QUEUED);
      nights.complete(query);
    }
    assertThatThrownBy(() -> nights.run("hour 39").submit(billing))
        .isInstanceOf(AlreadyComplete.class);
    assertThat(nights.run("hour 40").submit(billing)).containsExactly(QUEUED);
  }

  @Test
  void aRetryOfARunThatHasLeftTheLogIsRefused() {
    nights.run("monday").submit(billing);
    nights.writeAndComplete(billing);
    List<EarlierRun> full = new ArrayList<>(List.of(EarlierRun.of(nights.record(billing), null)));
    nights.run("tuesday").submit(billing);
    nights.writeAndComplete(billing);
    JobRecord tuesday = nights.record(billing);
    while (full.size() < 1000) {
      String night = "night " + full.size();
      full.add(EarlierRun.of(tuesday.withIdentity(RunIdentity.ofNights(night, night)), null));
    }
    var documents = pool.documents();
    var log =
        documents.read(ZnodePaths.of(ZnodePaths.EARLIER_RUNS, "billing"), EarlierRun.Log.class);
    documents.transact(
        null,
        transaction -> {
          transaction.put(log, new EarlierRun.Log(full));
          return null;
        });
    nights.run("wednesday").submit(billing);
    nights.writeAndComplete(billing);

    assertThatThrownBy(() -> nights.run("monday").restartable("billing").submit(billing))
        .hasMessageContainingAll("what billing wrote", "--redo billing");
    assertThat(nights.run("monday").submit(program("other"))).containsExactly(QUEUED);
    assertThat(nights.run("monday").replace().forgetWrites().submit(billing))
        .containsExactly(QUEUED);
    nights.writeAndComplete(billing);
    assertThat(nights.run("monday").submit(billing)).containsExactly(COMPLETE);
  }

  @Test
  void aProgramThatStoppedHalfwayHoldsUpItsRetryButNoOtherId() {
    nights.run("monday").submit(billing);
    nights.write(billing);
    nights.fail(billing);

    assertThat(nights.run("monday").submit(billing)).containsExactly(FAILED);
    assertThat(nights.run().submit(billing)).containsExactly(FAILED);
    assertThat(nights.run("tuesday").submit(billing)).containsExactly(QUEUED);
    nights.writeAndComplete(billing);
    assertThatThrownBy(() -> nights.run("monday").submit(billing))
        .hasMessageContaining("--forget-writes");
    assertThat(nights.run("monday").replace().forgetWrites().submit(billing))
        .containsExactly(QUEUED);
  }

  @Test
  void aProgramThatWasFinishedByHandIsKeptByTheSchedulersRetry() {
    nights.run("monday").submit(billing);
    nights.fail(billing);
    nights.run().submit(billing);
    nights.writeAndComplete(billing);

    assertThat(nights.run("monday").submit(billing)).containsExactly(COMPLETE);
  }

  @Test
  void aProgramIsKeptOnlyWhileTheOutputThatItNeedsIsUnchanged() {
    Job writer = needing(billing, query);
    Job reader = needing(program("report"), query);
    nights.run("monday").submit(query, writer, reader);
    nights.complete(query);
    nights.writeAndComplete(writer);
    nights.complete(reader);

    assertThat(nights.run("monday").submit(edited(query), writer, reader)).containsOnly(QUEUED);
    assertThat(nights.resolve(writer)).isEqualTo(QUEUED);
    nights.complete(query);
    assertThat(List.of(nights.resolve(writer), nights.resolve(reader))).containsOnly(COMPLETE);

    nights.run("monday").restartable("report").submit(query, writer, reader);
    nights.complete(query, "other rows");
    assertThat(nights.resolve(writer)).isEqualTo(FAILED);
    assertThat(nights.record(writer).error()).contains("--done billing", "--forget-writes");
    assertThat(nights.resolve(reader)).isEqualTo(QUEUED);
    assertThat(nights.record(reader).hasCompleted()).isFalse();

    assertThat(nights.run("monday").done("billing").submit(query, writer, reader))
        .containsOnly(QUEUED);
    nights.complete(query, "other rows");
    assertThat(nights.resolve(writer)).isEqualTo(COMPLETE);
  }

  @Test
  void aProgramIsNotKeptForAJobThatWouldReadOtherRowsThanItSaved() {
    Job after = needing(program("after"), billing);
    nights.run("monday").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.fail(after);
    assertThat(nights.run("monday").submit(billing, after)).containsExactly(COMPLETE, QUEUED);
    nights.fail(after);

    pool.catalog().commit(Samples.table("ledger", 1));

    assertThatThrownBy(() -> nights.run("monday").submit(billing, after))
        .hasMessageContainingAll("saved to ledger", "--done billing");
    assertThat(nights.run("monday").submit(billing)).containsExactly(COMPLETE);
    assertThatThrownBy(() -> nights.run("monday").restartable("billing").submit(billing, after))
        .hasMessageContainingAll("saved to ledger", "--done billing");
    assertThat(nights.run("monday").forgetWrites().submit(billing, after)).containsOnly(QUEUED);
  }

  @Test
  void aChangedRestartableProgramRunsAgainOverItsOwnWritesOnly() {
    nights.run("monday").restartable("billing").submit(billing, query);
    nights.writeAndComplete(billing);
    nights.fail(query);
    pool.catalog().append("ledger", Samples.SCHEMA, Samples.segment("correction", 1));

    assertThatThrownBy(
            () -> nights.run("monday").restartable("billing").submit(edited(billing), query))
        .hasMessageContainingAll("could undo", "ledger");
    assertThatThrownBy(() -> nights.run().restartable("billing").submit(billing, query))
        .hasMessageContaining("--run-id monday");

    pool.catalog().expireSegments("ledger", Set.of("correction"));
    assertThat(nights.run("monday").restartable("billing").submit(edited(billing), query))
        .containsOnly(QUEUED);
  }

  @Test
  void aRestartableProgramWhoseInputHasChangedDoesNotRunOverACorrection() {
    Job writer = needing(billing, query);
    nights.run("monday").restartable("billing").submit(query, writer);
    nights.complete(query);
    nights.writeAndComplete(writer);

    nights.run("monday").restartable("billing").submit(query, writer);
    nights.complete(query, "other rows");
    assertThat(nights.resolve(writer)).isEqualTo(QUEUED);
    pool.catalog().drop("ledger");
    nights.writeAndComplete(writer);

    pool.catalog().commit(Samples.table("ledger", 1));
    nights.run("monday").restartable("billing").submit(query, writer);
    nights.complete(query, "third rows");
    assertThat(nights.resolve(writer)).isEqualTo(FAILED);
    assertThat(nights.record(writer).error()).contains("--done billing");
  }

  @Test
  void anEditedRestartableProgramRunsAgainOverAPathOnlyOnRequest() {
    nights.run("monday").restartable("billing").submit(billing);
    saveToAPathAndComplete(billing);

    assertThatThrownBy(() -> nights.run("monday").restartable("billing").submit(edited(billing)))
        .hasMessageContainingAll("outside the pool's tables", "file:/exports", "--forget-writes");
    assertThat(nights.run("monday").restartable("billing").submit(billing))
        .containsExactly(COMPLETE);
    assertThat(nights.run("monday").restartable("billing").forgetWrites().submit(edited(billing)))
        .containsExactly(QUEUED);
  }

  @Test
  void aRestartableProgramWhoseInputHasChangedRunsAgainOverAPathOnlyOnRequest() {
    Job writer = needing(billing, query);
    nights.run("monday").restartable("billing").submit(query, writer);
    nights.complete(query);
    saveToAPathAndComplete(writer);

    nights.run("monday").restartable("billing").submit(query, writer);
    nights.complete(query, "other rows");
    assertThat(nights.resolve(writer)).isEqualTo(FAILED);
    assertThat(nights.record(writer).error()).contains("outside the pool's", "--done billing");

    nights.run("monday").restartable("billing").forgetWrites().submit(query, writer);
    nights.complete(query, "other rows");
    assertThat(nights.resolve(writer)).isEqualTo(QUEUED);
  }

  private void saveToAPathAndComplete(Job job) {
    var save = new Write("write to", "file:/exports");
    nights.start(job);
    nights.update(
        job, now -> now.withProgram(now.program().withWrites(it -> it.begin(save).confirm(save))));
    nights.complete(job);
  }

  @Test
  void aRetryOfAnOlderRunDoesNotRepeatARestartableProgramOverALaterRun() {
    for (String day : List.of("monday", "tuesday")) {
      nights.run(day).restartable("billing").submit(billing);
      nights.writeAndComplete(billing);
    }

    JobRecord tuesday = nights.record(billing);
    assertThatThrownBy(() -> nights.run("monday").restartable("billing").submit(edited(billing)))
        .hasMessageContaining("a later run has taken");
    assertThat(nights.record(billing)).isEqualTo(tuesday);
    assertThat(nights.run("monday").replace().forgetWrites().submit(edited(billing)))
        .containsExactly(QUEUED);
  }

  @Test
  void aRetryOfAnOlderRunRepeatsUnseenWritesOnlyIfTheProgramIsRestartable() {
    for (String day : List.of("monday", "tuesday")) {
      nights.run(day).submit(billing);
      nights.complete(billing);
    }

    assertThatThrownBy(() -> nights.run("monday").submit(billing))
        .hasMessageContainingAll("a later run", "nothing to run");
    assertThat(nights.run("monday").replace().restartable("billing").submit(billing))
        .containsExactly(QUEUED);
  }

  @Test
  void aRefusedRetryOfAnOlderRunLeavesTheWritesOfAFailedLaterRun() {
    nights.run("monday").submit(billing);
    nights.writeAndComplete(billing);
    nights.run("tuesday").submit(billing);
    nights.write(billing);
    nights.fail(billing);
    JobRecord tuesday = nights.record(billing);

    assertThat(nights.run("monday").submit(edited(billing), query)).containsExactly(FAILED, QUEUED);
    assertThat(nights.record(billing).program().withRefused(false)).isEqualTo(tuesday.program());
    nights.complete(query);
    assertThat(nights.run("tuesday").submit(billing)).containsExactly(FAILED);
  }

  @Test
  void aProgramIsNotKeptIfOthersHaveEmptiedTheTableThatItSaved() {
    Job after = needing(program("after"), billing);
    nights.run("monday").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.fail(after);

    var catalog = pool.catalog();
    catalog.expireSegments("ledger", catalog.table("ledger").orElseThrow().segmentIds());

    assertThatThrownBy(() -> nights.run("monday").submit(billing, after))
        .hasMessageContainingAll("saved to ledger", "--done billing");
  }

  @Test
  void aProgramIsKeptAfterItHasCreatedATableInALake() {
    Job after = needing(program("after"), billing);
    nights.run("monday").submit(billing, after);
    nights.write(billing);
    var create = new Write("create table", "default.fees");
    nights.update(
        billing,
        now -> now.withProgram(now.program().withWrites(log -> log.begin(create).confirm(create))));
    nights.complete(billing);
    nights.fail(after);

    nights.run("monday").submit(billing, after);

    assertThat(nights.record(billing).hasCompleted()).isTrue();
  }

  @Test
  void aCancelledRetryDoesNotForgetThatItsProgramHadCompleted() {
    Job writer = needing(billing, query);
    nights.run("monday").submit(query, writer);
    nights.complete(query);
    nights.writeAndComplete(writer);
    nights.run("monday").submit(query, writer);
    pool.journal().cancel(List.of("query", "billing"));

    assertThatThrownBy(() -> nights.run().submit(query, writer))
        .hasMessageContaining("--run-id monday");
    nights.run("monday").submit(query, writer);
    nights.complete(query);

    assertThat(nights.resolve(writer)).isEqualTo(COMPLETE);
  }

  @Test
  void aProgramDoesNotRunAgainUnderADependentWhoseWritesStay() {
    Job after = needing(program("after"), billing);
    nights.run("monday").restartable("billing").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.write(after);
    assertThatThrownBy(() -> nights.run().again().submit(billing, after))
        .hasMessageContaining("still running");
    nights.complete(after);

    assertThatThrownBy(
            () -> nights.run("monday").restartable("billing").submit(edited(billing), after))
        .hasMessageContaining("may undo the writes of after");
    assertThatThrownBy(
            () ->
                nights
                    .run("monday")
                    .restartable("billing")
                    .done("after")
                    .submit(edited(billing), after))
        .hasMessageContaining("may undo the writes of after");

    nights.run("tuesday").restartable("billing").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.writeAndComplete(after);
    assertThatThrownBy(
            () -> nights.run("monday").restartable("billing").submit(edited(billing), after))
        .hasMessageContaining("a later run has taken");
  }

  @Test
  void aRefusedRetryOfAnOlderRunLeavesTheLaterRunOfItsDependents() {
    Job after = needing(program("after"), billing);
    nights.run("monday").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.fail(after);
    nights.run("tuesday").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.writeAndComplete(after);

    assertThat(nights.run("monday").replace().submit(edited(billing), after, query))
        .containsExactly(FAILED, FAILED, QUEUED);
    nights.complete(query);
    assertThat(nights.run("tuesday").submit(billing, after)).containsOnly(COMPLETE);
  }

  @Test
  void aNewRunOfANeededProgramThatWritesIsAChangedInputWhateverItsOutput() {
    Job after = needing(program("after"), billing);
    nights.run("monday").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.writeAndComplete(after);

    nights.run("monday").forgetWrites().submit(edited(billing), after);
    nights.writeAndComplete(billing);

    assertThat(nights.resolve(after)).isEqualTo(QUEUED);
    assertThat(nights.record(after).program().mayStart()).isTrue();
  }

  @Test
  void theOptionThatAFailedProgramAsksForDoesNotRepeatACompleteOne() {
    Job halfway = program("halfway");
    nights.run("monday").submit(billing, halfway);
    nights.writeAndComplete(billing);
    nights.write(halfway);
    nights.fail(halfway);

    assertThatThrownBy(() -> nights.run().forgetWrites().submit(billing, halfway))
        .hasMessageContaining("--run-id monday");
    assertThatThrownBy(
            () -> nights.run().restartable("billing", "halfway").submit(billing, halfway))
        .hasMessageContaining("--run-id monday");
    assertThat(nights.run("monday").forgetWrites().submit(billing, halfway))
        .containsExactly(COMPLETE, QUEUED);
  }

  @Test
  void withoutAnIdANightThatDidNotSucceedIsRefusedWithBothCommands() {
    nights.run().submit(billing, query);
    String first = pool.journal().lastNight().orElseThrow().id();
    nights.writeAndComplete(billing);
    nights.fail(query);
    nights.run().submit(query);
    nights.complete(query);

    assertThatThrownBy(() -> nights.run().submit(billing, query))
        .hasMessageContainingAll(
            "append to table ledger", "carpool run --run-id " + first, "as new work");

    assertThat(nights.run(first).replace().submit(billing, query))
        .containsExactly(COMPLETE, QUEUED);
    nights.complete(query);
    assertThat(nights.run().submit(billing, query)).containsExactly(QUEUED, QUEUED);
  }

  @Test
  void aProgramWithNoRecordedWriteHoldsUpOnlyTheVerySameCommand() {
    nights.run().parameters("monday").submit(billing, query);
    nights.complete(billing);
    nights.fail(query);

    assertThatThrownBy(
            () -> nights.run().parameters("monday").submit(programIn("/home", "billing"), query))
        .hasMessageContaining("cannot see all");
    assertThat(nights.run().parameters("tuesday").submit(billing, query)).containsOnly(QUEUED);
  }

  @Test
  void aFailedNightIsRememberedAfterTheNextDateHasRun() {
    Job monday = program("billing", "monday");
    nights.run().submit(monday, query);
    nights.writeAndComplete(monday);
    nights.fail(query);
    assertThat(nights.run().submit(program("billing", "tuesday"), query)).containsOnly(QUEUED);
    nights.writeAndComplete(billing);
    nights.complete(query);

    assertThatThrownBy(() -> nights.run().submit(monday, query))
        .hasMessageContaining("could repeat");
  }

  @Test
  void aRunningNightIsJoinedByItsOwnIdOrCommandAndAwaitedByAnotherId() {
    nights.run("monday").submit(billing, stream);
    nights.writeAndComplete(billing);
    nights.start(stream);

    assertThat(nights.run().submit(billing, stream)).containsExactly(COMPLETE, RUNNING);
    assertThat(nights.run("monday").submit(billing, stream)).containsExactly(COMPLETE, RUNNING);
    assertThat(nights.run("tuesday").submit(billing, stream)).isEmpty();
    assertThat(nights.run("tuesday").replace().submit(billing, stream))
        .containsExactly(QUEUED, QUEUED);
  }

  @Test
  void unfinishedSqlIsAwaitedByAnotherIdEvenIfItsClientIsGone() {
    nights.run("monday").submit(query);
    nights.start(query);

    assertThat(nights.run("tuesday").submit(query)).isEmpty();
    assertThat(nights.run("tuesday").submit(Samples.job("query", 20))).isEmpty();
    assertThat(nights.run("monday").submit(query)).containsExactly(RUNNING);
    nights.complete(query);
    assertThat(nights.run("tuesday").submit(query)).containsExactly(QUEUED);
  }

  @Test
  void completeSqlOfAnUnfinishedNightIsNotReplacedByAnotherId() {
    nights.run("monday").detached(true).submit(query, billing);
    nights.complete(query);

    assertThat(nights.run("tuesday").submit(query)).isEmpty();
  }

  @Test
  void nightsWithoutIdsTakeTurnsUnlessTheyHaveTheSameJobs() {
    Job other = Samples.job("other", 10);
    nights.run().detached(true).submit(query, stream);

    assertThat(nights.run().submit(query, other)).as("while it is unfinished").isEmpty();
    nights.complete(query);
    assertThat(nights.run().submit(query)).as("once it is complete").isEmpty();
    assertThat(nights.run().submit(query, stream)).containsOnly(QUEUED);
  }

  @Test
  void anotherNightWithoutAnIdJoinsAProgramOnlyOnceThatHasItsTables() {
    nights.run().detached(true).submit(query, billing);

    assertThatThrownBy(() -> nights.run().submit(billing))
        .hasMessageContainingAll("billing", "the same jobs", "--run-id");
    nights.start(billing);
    assertThat(nights.run().submit(billing)).containsExactly(RUNNING);
  }

  @Test
  void aProgramThatSavedToAPathDoesNotRunAgainForItsOutput() {
    nights.run("monday").restartable("billing").submit(billing);
    nights.writeAndComplete(billing);
    JobRecord record = nights.record(billing);
    var save = new WriteLog.Write("write to", "file:/exports/rates");
    var program = record.program().withWrites(log -> log.begin(save).confirm(save));

    assertThat(Recomputation.obstacle(pool, record.withProgram(program)).orElse(""))
        .contains("its writes");
  }

  @Test
  void aRetryThatEndsBeforeItWritesDoesNotForgetTheCompleteRun() {
    nights.run("monday").restartable("billing").submit(billing);
    nights.writeAndComplete(billing);
    nights.run("monday").restartable("billing").submit(edited(billing));
    nights.failThroughAFault(billing);
    pool.catalog().append("ledger", Samples.SCHEMA, Samples.segment("late", 1));

    assertThat(nights.run("monday").restartable("billing").submit(billing)).containsExactly(FAILED);
    assertThat(nights.run("monday").restartable("billing").forgetWrites().submit(billing))
        .containsExactly(QUEUED);
  }

  @Test
  void aCorrectedRestartableProgramRunsOnRequestOverADependentThatStoppedHalfway() {
    Job after = needing(program("after"), billing);
    nights.run("monday").restartable("billing", "after").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.write(after);
    nights.update(after, now -> now.withProgram(now.program().beginTry("try", null).endTry()));
    pool.catalog().append("ledger", Samples.SCHEMA, Samples.segment("try-0", 1));
    nights.failThroughAFault(after);

    var retry = nights.run("monday").restartable("billing", "after").forgetWrites();
    assertThat(retry.submit(edited(billing), after)).containsOnly(QUEUED);
  }

  @Test
  void forgettingTheWritesOfAFailedProgramSparesTheLaterRowsOfACompleteOne() {
    Job after = needing(program("after"), billing);
    nights.run("monday").restartable("billing").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.write(after);
    nights.fail(after);
    pool.catalog().append("ledger", Samples.SCHEMA, Samples.segment("by hand", 1));

    var retry = nights.run("monday").restartable("billing").forgetWrites();
    assertThatThrownBy(() -> retry.submit(edited(billing), after))
        .hasMessageContainingAll("later changes to ledger", "--done billing");
    assertThat(retry.done("billing").submit(edited(billing), after))
        .containsExactly(COMPLETE, QUEUED);
    assertThat(nights.record(billing).job()).isEqualTo(billing);
  }

  @Test
  void aCorrectionThatFailsBeforeItWritesDoesNotHoldUpTheNext() {
    nights.run("monday").restartable("billing").submit(billing);
    nights.writeAndComplete(billing);

    for (int correction = 0; correction < 3; correction++) {
      assertThat(nights.run("monday").restartable("billing").submit(edited(billing)))
          .containsExactly(QUEUED);
      nights.fail(billing);
    }
  }

  @Test
  void aNightThatWasFinishedWithKeepStaysFinished() {
    Job sender = needing(billing, query);
    nights.run("monday").submit(query, sender);
    nights.complete(query, "rows");
    nights.writeAndComplete(sender);

    for (var retry : List.of(nights.run("monday").done("billing"), nights.run("monday"))) {
      retry.submit(query, sender);
      nights.complete(query, "corrected rows");
      assertThat(nights.resolve(sender)).isEqualTo(COMPLETE);
    }
  }

  @Test
  void aRetryOnALaterDayHasTheDateOfItsFirstAttempt() {
    RunDates dates = pool.journal().runDates();
    var monday = ZonedDateTime.parse("2027-01-04T23:00Z");
    var tuesday = monday.plusHours(2);
    dates.settle("7", List.of("a", "b"), monday);

    assertThat(dates.settle("7", List.of("b"), tuesday)).isEqualTo("2027-01-04");
    assertThat(dates.settle("8", List.of("b"), tuesday)).isEqualTo("2027-01-05");
    assertThat(dates.settle("7", List.of("c"), tuesday)).isEqualTo("2027-01-05");

    long millis = monday.toInstant().toEpochMilli();
    pool.journal().submit(new Night("no-id", List.of(query), 0, true, false, millis));
    nights.complete(query);
    nights.run("later").submit(query);
    assertThat(dates.settle("no-id", List.of("query"), tuesday)).isEqualTo("2027-01-04");
  }

  @Test
  void aRetryAfterAnotherRunHasTheClockAndTheSeedsOfItsFirstAttempt() {
    Map<String, Decisions.Clock> clocks = new HashMap<>();
    for (String day : List.of("monday", "tuesday")) {
      nights.run(day).submit(query);
      clocks.put(day, new Decisions.Clock(nights.record(query).night(), clocks.size()));
      nights.update(
          query, now -> now.withDecisions(new Decisions(1, "", Map.of(), clocks.get(day))));
      nights.fail(query);
    }

    for (String day : List.of("monday", "tuesday", "monday")) {
      nights.run(day).submit(query);
      JobRecord retry = nights.record(query);
      assertThat(retry.decisions().clock()).isEqualTo(clocks.get(day));
      assertThat(retry.identity().firstAttemptOf(pool.journal().night(retry.night()).get()))
          .isEqualTo(clocks.get(day).night());
      nights.fail(query);
    }
  }

  @Test
  void aRetryHasItsClockAndItsDateAfterTheHistoryHasForgottenItsNight() {
    nights.run("monday").submit(query);
    Night first = pool.journal().lastNight().orElseThrow();
    var clock = plannedAt(7);
    nights.fail(query);
    for (int later = 0; later <= History.NIGHTS_KEPT; later++) {
      nights.run().submit(query);
      nights.complete(query);
    }
    assertThat(pool.journal().history().keeps(first)).isFalse();

    var nextYear = ZonedDateTime.parse("1971-01-04T23:00Z");
    assertThat(pool.journal().runDates().settle("monday", List.of("query"), nextYear))
        .isEqualTo("1970-01-01");
    assertRetryHas(clock);
  }

  @Test
  void aRetryHasItsClockAfterANightWithoutAnIdHasJoinedTheRun() {
    nights.run("monday").submit(query);
    var clock = plannedAt(7);
    nights.run().submit(query);
    plannedAt(8);
    nights.fail(query);

    assertRetryHas(clock);
  }

  @Test
  void aRunKeepsItsClockWithAgainAndAfterIt() {
    nights.run("monday").submit(query);
    var clock = plannedAt(7);
    nights.fail(query);
    nights.run("monday").again().submit(query);
    assertThat(pool.journal().lastNight().flatMap(nights.record(query)::clockFor)).contains(clock);
    nights.fail(query);

    assertRetryHas(clock);
  }

  @Test
  void aJobThatARetryAddsHasTheFirstAttemptOfItsRun() {
    nights.run("monday").submit(query);
    String first = nights.record(query).night();
    nights.fail(query);
    Job added = Samples.job("added", 10);

    nights.run("monday").submit(query, added);

    Night retry = pool.journal().lastNight().orElseThrow();
    assertThat(nights.record(added).identity().firstAttemptOf(retry)).isEqualTo(first);
  }

  @Test
  void restartableForAFailedProgramRepeatsNoUnseenWriteOfACompleteOne() {
    Job pay = needing(program("pay"), query);
    nights.run("monday").submit(query, pay, billing);
    nights.complete(query);
    nights.complete(pay);
    nights.write(billing);
    nights.fail(billing);
    var retry = nights.run("monday").restartable("pay", "billing");

    assertThatThrownBy(() -> retry.submit(query, edited(pay), billing))
        .hasMessageContaining("--done pay");
    retry.submit(query, pay, billing);
    nights.complete(query, "late rows");
    assertThat(nights.resolve(pay)).isEqualTo(FAILED);
  }

  @Test
  void aJobThatTheFirstAttemptNeverCameToHasATimeAfterTheJobsThatItNeeds() {
    Job second = needing(Samples.job("second", 10), query);
    Job third = needing(Samples.job("third", 10), second);
    nights.run("monday").submit(query, second, third);
    String first = nights.record(query).night();
    nights.update(query, now -> now.withState(FAILED).withSeconds(86_400));
    History history = pool.journal().history();

    assertThat(history.timeOfUnreached("second", "monday", first).orElseThrow())
        .isAfter(Instant.now())
        .isBefore(history.timeOfUnreached("third", "monday", first).orElseThrow());
  }

  private Decisions.Clock plannedAt(long micros) {
    var clock = new Decisions.Clock(nights.record(query).night(), micros);
    nights.update(query, now -> now.withDecisions(new Decisions(1, "", Map.of(), clock)));
    return clock;
  }

  private void assertRetryHas(Decisions.Clock clock) {
    nights.run("monday").replace().submit(query);
    JobRecord retry = nights.record(query);
    assertThat(retry.decisions().clock()).isEqualTo(clock);
    assertThat(retry.identity().firstAttemptOf(pool.journal().lastNight().orElseThrow()))
        .isEqualTo(clock.night());
  }

  @Test
  void anUnchangedRetryRepeatsNoUnseenWriteWhenAnInputHasGrown() {
    Job sender = needing(billing, query);
    nights.run("monday").submit(query, sender);
    nights.complete(query);
    nights.complete(sender);

    nights.run("monday").submit(query, sender);
    nights.complete(query, "more rows");

    assertThat(nights.resolve(sender)).isEqualTo(FAILED);
  }

  @Test
  void aLateRetryThatWasRefusedIsRefusedAgain() {
    nights.run("monday").submit(billing);
    nights.complete(billing);
    nights.run("tuesday").submit(billing);
    nights.fail(billing);

    for (int retry = 0; retry < 3; retry++) {
      assertThat(nights.run("monday").submit(edited(billing))).containsExactly(FAILED);
    }
    assertThat(nights.run("monday").restartable("billing").submit(edited(billing)))
        .containsExactly(QUEUED);
  }

  @Test
  void forgettingTheWritesOfAnEditedProgramRepeatsNoOtherBeforeItsOwnRefusal() {
    Job writer = needing(billing, query);
    Job report = program("report");
    nights.run("monday").submit(query, writer, report);
    nights.complete(query);
    nights.writeAndComplete(writer);
    nights.writeAndComplete(report);

    for (JobRecord.State expected : List.of(FAILED, QUEUED)) {
      nights.run("monday").forgetWrites().submit(query, writer, edited(report));
      nights.complete(query, "more rows");
      assertThat(nights.resolve(writer)).isEqualTo(expected);
    }
  }

  @Test
  void aKilledServerOfNotebooksMayHaveLeftFiles() {
    Job server =
        new ApplicationSpec(ApplicationSpec.Form.CONNECT, "", List.of(), "python3", "/")
            .toJob("connect", Map.of());
    nights.run().submit(server);
    for (String id : List.of("killed", "live")) {
      nights.update(server, now -> now.withProgram(now.program().beginTry(id, null)));
    }

    assertThat(nights.record(server).failedTries()).containsExactly("killed");
  }

  @Test
  void aRefusalNamesTheProgramOfALaterRunThatItsAdviceWouldRepeat() {
    Job report = program("report");
    nights.run("monday").submit(report, billing);
    nights.writeAndComplete(report);
    nights.writeAndComplete(billing);
    nights.run("tuesday").submit(billing);
    nights.writeAndComplete(billing);

    assertThatThrownBy(() -> nights.run("monday").submit(edited(report), billing))
        .hasMessageContainingAll("--redo report", "a later run has taken", "--redo billing");
  }

  @Test
  void aProgramOfAnotherIdCannotBeKept() {
    nights.run("monday").submit(billing);
    nights.writeAndComplete(billing);

    assertThatThrownBy(() -> nights.run("tuesday").done("billing").submit(billing))
        .hasMessageContaining("--run-id monday");
    assertThat(nights.run("tuesday").submit(billing)).containsExactly(QUEUED);
  }

  @Test
  void onlyAnIdJoinsARunningProgramFromAnotherFolder() {
    nights.run("monday").submit(billing);
    nights.start(billing);
    Job moved = programIn("/elsewhere", "billing");

    assertThatThrownBy(() -> nights.run().submit(moved)).hasMessageContaining("--run-id monday");
    assertThat(nights.run("monday").submit(moved)).containsExactly(RUNNING);
  }

  @Test
  void usersCodeIsReusedOnlyUnderTheSameIdOrAfterAFault() {
    nights.run("monday").submit(stream);
    nights.fail(stream);
    assertThat(reusesItsWork("monday")).isTrue();
    nights.complete(stream);
    assertThat(reusesItsWork("monday")).isTrue();
    nights.complete(stream);
    assertThat(reusesItsWork(null)).as("after a success").isFalse();
    nights.fail(stream);
    assertThat(reusesItsWork(null)).as("after its own failure").isFalse();
    pool.journal().cancel(List.of("stream"));
    assertThat(reusesItsWork(null)).as("after a cancel").isFalse();
    nights.failThroughAFault(stream);
    assertThat(reusesItsWork(null)).as("after a fault").isTrue();
    nights.failThroughAFault(stream);
    assertThat(reusesItsWork("tuesday")).as("under another id").isFalse();
  }

  @Test
  void aRetryReusesAProgramsFunctionsUnlessItHasFailedByItself() {
    Set<String> salts = new HashSet<>();
    Consumer<Consumer<Job>> endAndRetry =
        end -> {
          nights.start(billing);
          nights.update(billing, now -> now.withProgram(now.program().withBegun(true)));
          salts.add(nights.record(billing).program().functionSalt());
          end.accept(billing);
          nights.run("monday").submit(billing);
          salts.add(nights.record(billing).program().functionSalt());
        };
    nights.run("monday").submit(billing);

    endAndRetry.accept(nights::failThroughAFault);
    endAndRetry.accept(job -> pool.journal().cancel(List.of(job.name())));
    assertThat(salts).hasSize(1);
    endAndRetry.accept(nights::fail);
    assertThat(salts).hasSize(2);
  }

  @Test
  void anotherPersonsOutputIsReplacedOnlyOnRequest() {
    nights.run("monday").by("ann").submit(query);
    assertThat(nights.run().by("bob").submit(query)).as("a join").containsExactly(QUEUED);
    assertThatThrownBy(() -> nights.run().by("bob").submit(edited(query)))
        .hasMessageContaining("by ann");
    nights.complete(query);
    nights.run("monday").by("bob").submit(query);
    nights.complete(query);

    for (String id : new String[] {null, "monday"}) {
      assertThatThrownBy(() -> nights.run(id).by("bob").submit(edited(query)))
          .hasMessageContainingAll("query (submitted by ann)", "--replace");
    }
    assertThat(nights.record(query).state()).isEqualTo(COMPLETE);
    nights.run().by("bob").replace().submit(edited(query));
    assertThat(nights.record(query).identity().submitter()).isEqualTo("bob");
  }

  @Test
  void onlyASubmissionTakesAJobOutOfAFinishedState() {
    nights.run().submit(query);
    nights.complete(query);

    for (JobRecord.State state : List.of(QUEUED, RUNNING, FAILED)) {
      assertThat(nights.update(query, now -> now.withState(state))).isFalse();
    }
    assertThat(nights.record(query).state()).isEqualTo(COMPLETE);
  }

  private boolean reusesItsWork(String runId) {
    String before = nights.record(stream).program().functionSalt();
    nights.run(runId).submit(stream);
    return nights.record(stream).program().functionSalt().equals(before);
  }
}
