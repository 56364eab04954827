package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.journal.SimulatedNights.edited;
import static carpool.metadata.journal.SimulatedNights.needing;
import static carpool.metadata.journal.SimulatedNights.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.WriteLog.Write;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Monday's night is retried after Tuesday's has succeeded. */
class LateRetryTest extends OneKeeper {
  private final Job billing = program("billing");
  private final Job after = needing(program("after"), billing);
  private SimulatedNights nights;

  @BeforeEach
  void startDriver() {
    nights = new SimulatedNights(pool);
  }

  @Test
  void itReplacesTuesdaysOutputsOnlyOnRequest() {
    Job query = Samples.job("query", 10);
    for (String day : List.of("monday", "tuesday")) {
      nights.run(day).submit(query, billing);
      nights.complete(query, day);
      nights.writeAndComplete(billing);
    }
    List<JobRecord> tuesdays = pool.journal().jobs();

    assertThatThrownBy(() -> nights.run("monday").submit(billing))
        .hasMessageContainingAll("billing (run tuesday)", "nothing to run", "--replace");
    assertThatThrownBy(() -> nights.run("monday").submit(query))
        .hasMessageContainingAll("query (run tuesday)", "--replace");
    assertThatThrownBy(() -> nights.run("monday").redo("billing").submit(billing))
        .hasMessageContainingAll("billing (run tuesday)", "--replace");
    assertThatThrownBy(() -> nights.run("monday").submit(query, edited(billing)))
        .hasMessageContainingAll("billing (run tuesday)", "--replace", "--redo billing");

    assertThat(pool.journal().jobs()).isEqualTo(tuesdays);
    assertThat(nights.run("monday").replace().submit(query)).containsExactly(QUEUED);
    nights.complete(query, "monday");
    assertThat(nights.run("backfill").submit(query, billing)).containsOnly(QUEUED);
  }

  @Test
  void itKeepsItsCompleteProgramAndRunsTheRestAndTuesdaysRetryThenRunsNothing() {
    failMondayAndRunTuesday();

    assertThat(nights.run("monday").replace().submit(billing, after))
        .containsExactly(COMPLETE, QUEUED);
    assertThatThrownBy(() -> nights.record(billing).completeOutput())
        .hasMessageContainingAll("replaced its output", "--redo billing");
    nights.writeAndComplete(after);

    for (int round = 0; round < 2; round++) {
      assertThat(nights.run("monday").submit(billing, after)).containsOnly(COMPLETE);
      assertThatThrownBy(() -> nights.run("tuesday").submit(billing, after))
          .hasMessageContainingAll("after (run monday)", "nothing to run");
    }
    assertThat(nights.run("wednesday").submit(billing, after)).containsOnly(QUEUED);
  }

  @Test
  void withNothingToRunItLeavesTheRecordOfALaterRunThatFailed() {
    nights.run("monday").submit(billing);
    nights.writeAndComplete(billing);
    nights.run("tuesday").submit(billing);
    nights.fail(billing);
    JobRecord tuesdays = nights.record(billing);

    assertThatThrownBy(() -> nights.run("monday").submit(billing))
        .isInstanceOf(AlreadyComplete.class);

    assertThat(nights.record(billing)).isEqualTo(tuesdays);
  }

  @Test
  void rowsThatWereReplacedNeedTheUsersWordAndTuesdayStaysUntilThen() {
    failMondayAndRunTuesday();
    pool.catalog().commit(Samples.table("ledger", 1));

    assertIsInDoubt(billing, after);
    assertThat(nights.run("monday").replace().done("billing").submit(billing, after))
        .containsExactly(COMPLETE, QUEUED);
    nights.fail(after);
    assertThatThrownBy(() -> nights.run("monday").submit(billing, after))
        .hasMessageContainingAll("saved to ledger", "--done billing");
    assertThat(nights.run("monday").redo("billing").submit(billing, after)).containsOnly(QUEUED);
  }

  @Test
  void soDoesATableThatEachNightDropsAndCreates() {
    assertIsInDoubtAfter(new Write("drop table", "staging"), new Write("create table", "staging"));
  }

  @Test
  void soDoesATableThatEachNightRenamesIntoPlace() {
    assertIsInDoubtAfter(
        new Write("create table", "tmp"), new Write("rename table", "tmp to staging"));
  }

  @Test
  void soDoAnEditAPathAndAnOutputThatAJobReads() {
    failMondayAndRunTuesday();
    assertIsInDoubt(edited(billing), after);
    Job reader = needing(new Job("after", Job.SQL, "SELECT * FROM input"), billing);
    assertIsInDoubt(billing, reader);

    var save = new Write("write to", "file:/staging");
    nights.run("monday").replace().redo("billing").submit(billing, after);
    nights.write(billing);
    nights.update(billing, now -> now.withProgram(now.program().withWrites(it -> it.begin(save))));
    nights.complete(billing);
    nights.fail(after);
    nights.run("wednesday").submit(billing, after);
    List.of(billing, after).forEach(nights::writeAndComplete);
    assertIsInDoubt(billing, after);
    assertThat(nights.run("monday").replace().submit(billing)).containsExactly(COMPLETE);
  }

  @Test
  void aKeptProgramStillWaitsToSeeThatItsInputIsUnchanged() {
    Job query = Samples.job("query", 10);
    Job writer = needing(billing, query);
    for (String day : List.of("monday", "tuesday")) {
      nights.run(day).restartable("billing").submit(query, writer);
      nights.complete(query, day);
      nights.writeAndComplete(writer);
    }

    for (String rows : List.of("monday", "corrected")) {
      nights.run("monday").replace().restartable("billing").submit(query, writer);
      nights.complete(query, rows);
      assertThat(nights.resolve(writer)).isEqualTo(rows.equals("monday") ? COMPLETE : FAILED);
    }
  }

  private void failMondayAndRunTuesday() {
    nights.run("monday").submit(billing, after);
    nights.writeAndComplete(billing);
    nights.fail(after);
    nights.run("tuesday").submit(billing, after);
    List.of(billing, after).forEach(nights::writeAndComplete);
  }

  /** Billing makes these writes on both days, so staging is left with none of Monday's rows. */
  private void assertIsInDoubtAfter(Write... writes) {
    for (String day : List.of("monday", "tuesday")) {
      nights.run(day).submit(billing, after);
      nights.write(billing);
      for (Write write : writes) {
        nights.update(
            billing,
            now -> now.withProgram(now.program().withWrites(it -> it.begin(write).confirm(write))));
      }
      nights.complete(billing);
      pool.catalog().commit(Samples.table("staging", 1));
      if (day.equals("monday")) {
        nights.fail(after);
      } else {
        nights.writeAndComplete(after);
      }
    }

    assertIsInDoubt(billing, after);
    assertThat(nights.run("monday").replace().done("billing").submit(billing, after))
        .containsExactly(COMPLETE, QUEUED);
  }

  private void assertIsInDoubt(Job... jobs) {
    JobRecord later = nights.record(billing);
    assertThatThrownBy(() -> nights.run("monday").submit(jobs))
        .hasMessageContainingAll("a later run has taken", "--done billing", "--redo billing");
    assertThat(nights.record(billing)).isEqualTo(later);
  }
}
