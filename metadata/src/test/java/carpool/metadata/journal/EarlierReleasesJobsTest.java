package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.journal.SimulatedNights.program;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import org.junit.jupiter.api.Test;

/** Job records with the fields of each earlier release open, and obey today's rules for retries. */
class EarlierReleasesJobsTest extends OneKeeper {
  private static final String FIELDS_OF_0_1 =
      """
      "job": {"name": "billing", "kind": "application", "text": "", "settings": {}, "files": [], "needs": {}},
      "night": "%1$s", "state": "COMPLETE", "error": null, "output": null,
      "decisions": {"partitions": 4, "salt": "", "tableSegments": {}},
      "figures": {"shuffleBytes": 7, "mapsRun": 2, "mapMillis": {}, "mappedOn": [], "reducedOn": []},
      "stages": [], "notes": ["a note"], "seconds": 3.5, "progress": "", "startedAtMillis": 1,
      "posting": {"pod": 0, "atMillis": 1, "linkBytesPerSecond": 0.0, "formerPods": []}
      """;

  private static final String FIELDS_OF_0_2 =
      FIELDS_OF_0_1
          + """
          , "snapshotNight": "%1$s", "recomputation": "NONE",
          "program": {"restartable": false, "tryId": null, "runningAt": null, "writes": %2$s,
            "otherRuns": [{"arguments": "%3$s", "writes": %2$s}], "stagingFolders": [], "refused": false}
          """;

  private static final String FIELDS_OF_0_3 =
      FIELDS_OF_0_1
          + """
          , "firstNight": "%1$s", "snapshotNight": "%1$s", "neededRuns": {}, "recomputation": "NONE",
          "program": {"restartable": false, "tryId": null, "runningAt": null, "writes": %2$s,
            "otherRuns": [{"arguments": "%3$s", "writes": %2$s, "completed": false, "keepable": false}],
            "stagingFolders": [], "refused": false, "begun": true, "interrupted": false, "functionSalt": "%1$s",
            "origin": {"parameters": "", "submittedAtMillis": 1, "awaited": true,
              "inputs": {"listings": {"file:/in": "ab"}, "incomparable": null}, "earlierNights": []}}
          """;

  private static final String WRITES =
      """
      {"entries": [{"write": {"operation": "delete", "target": "file:/out"}, "confirmed": 1, "unconfirmed": 0}],
       "truncated": false}
      """;

  private final Job billing = program("billing", "tuesday");
  private final Job stoppedHalfway = program("billing", "monday");
  private final Job query = Samples.job("query", 10);

  @Test
  void aNightOfTheFirstReleaseIsRetriedByItsOwnId() {
    retryNightWith(FIELDS_OF_0_1);
  }

  @Test
  void aProgramThatFailedInTheFirstReleaseMayHaveWritten() {
    var nights = new SimulatedNights(pool);
    pool.journal().submit(Samples.night("old", billing));
    String fields = FIELDS_OF_0_1.formatted("old").replace("COMPLETE", "FAILED");
    JobRecord old = Json.fromBytes(("{" + fields + "}").getBytes(UTF_8), JobRecord.class);
    nights.update(billing, now -> old.withJob(billing));

    assertThat(nights.run("old").submit(billing)).containsExactly(FAILED);
    assertThat(nights.record(billing).error()).contains("before the pool was upgraded");
  }

  @Test
  void theSecondReleasesFailedRunsAreStillRemembered() {
    assertRemembersMonday(retryNightWith(FIELDS_OF_0_2));
  }

  @Test
  void theThirdReleasesFailedRunsAreStillRemembered() {
    assertRemembersMonday(retryNightWith(FIELDS_OF_0_3));
  }

  @Test
  void anOldProgramIsKeptWhileTheOutputThatItNeedsIsUnchanged() {
    assertThat(afterRetryWhoseQueryGives("rows")).isEqualTo(COMPLETE);
  }

  /**
   * This release may give the same rows in other bytes, and the program may have written unseen.
   */
  @Test
  void anOldProgramIsNotRunAgainUnaskedIfTheOutputThatItNeedsDiffers() {
    assertThat(afterRetryWhoseQueryGives("other bytes")).isEqualTo(FAILED);
  }

  @Test
  void norIsARestartableProgramOfTheLastTwoReleases() {
    var nights = new SimulatedNights(pool);
    Job sender = SimulatedNights.needing(billing, query);
    var command = nights.run("old").restartable("billing");
    command.submit(query, sender);
    nights.complete(query, "rows");
    nights.writeAndComplete(sender);
    nights.ageByARelease(sender);

    command.submit(query, sender);
    nights.complete(query, "other bytes");

    assertThat(nights.resolve(sender)).isEqualTo(FAILED);
    assertThat(nights.record(sender).error()).contains("since the upgrade", "--done billing");
  }

  private JobRecord.State afterRetryWhoseQueryGives(String rows) {
    var nights = new SimulatedNights(pool);
    Job sender = SimulatedNights.needing(billing, query);
    pool.journal().submit(Samples.night("old", query, sender));
    nights.complete(query, "rows");
    byte[] json = ("{" + FIELDS_OF_0_1.formatted("old") + "}").getBytes(UTF_8);
    JobRecord old = Json.fromBytes(json, JobRecord.class);
    nights.update(
        sender, now -> old.withJob(sender).withOutput(new Output("f", Samples.files("out", 1))));

    nights.run("old").submit(query, sender);
    nights.complete(query, rows);
    return nights.resolve(sender);
  }

  private SimulatedNights retryNightWith(String fields) {
    var nights = new SimulatedNights(pool);
    pool.journal().submit(Samples.night("old", billing, query));
    String json =
        "{"
            + fields.formatted("old", WRITES, ApplicationSpec.of(stoppedHalfway).argumentsDigest())
            + "}";
    JobRecord old = Json.fromBytes(json.getBytes(UTF_8), JobRecord.class);
    nights.update(
        billing, now -> old.withJob(billing).withOutput(new Output("f", Samples.files("out", 1))));
    nights.fail(query);
    assertThat(nights.record(billing).notes()).containsExactly("a note");

    assertThatThrownBy(() -> nights.run().submit(billing, query))
        .hasMessageContaining("--run-id old");
    assertThat(nights.run("old").submit(billing, query)).containsExactly(COMPLETE, QUEUED);
    return nights;
  }

  private void assertRemembersMonday(SimulatedNights nights) {
    nights.run().submit(program("billing", "wednesday"));
    nights.complete(billing);

    assertThatThrownBy(() -> nights.run().submit(stoppedHalfway))
        .hasMessageContaining("confirmed: delete file:/out");
  }
}
