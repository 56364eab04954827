package carpool.metadata.journal;

import static carpool.metadata.LocalKeepers.await;
import static carpool.metadata.Samples.completed;
import static carpool.metadata.Samples.files;
import static carpool.metadata.Samples.job;
import static carpool.metadata.Samples.night;
import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.jobs.JobRecord.State.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.BlobReference;
import carpool.metadata.BlobReferences;
import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.Samples;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.catalog.TableDefinition;
import carpool.metadata.common.Subscription;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.RunIdentity;
import carpool.metadata.spec.StoredFile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JournalTest extends OneKeeper {
  private final Job a = job("a.v2", 600);
  private final Job b = job("b", 600);
  private final Output output = new Output("f", files("out", 60));

  @Test
  void aJobThatWasAskedToReuseNothingKeepsThatRequestThroughAPlainRerun() {
    Journal journal = pool.journal();
    journal.submit(night("one", a));
    Decisions decisions = new Decisions(8, "", Map.of("t", List.of("s")));
    journal.takeOver(0).update(a.name(), a, r -> completed(r, output).withDecisions(decisions));

    journal.submit(new Night("again", List.of(a), 0, true, true, 0));
    journal.submit(night("joins", a));
    journal.cancel(List.of(a.name()));
    journal.submit(night("resumes", a));

    assertThat(journal.job(a.name()).orElseThrow().decisions().salt()).isEqualTo("again");
  }

  @Test
  void submittingAgainAdoptsWhatIsUnfinishedAndRequeuesTheRestWithItsOutput() {
    Journal journal = pool.journal();
    assertThat(journal.lastNight()).isEmpty();
    journal.submit(night("one", a, b));
    Attempt attempt = journal.takeOver(0);
    Decisions decisions = new Decisions(8, "salt", Map.of("t", List.of("s")));
    attempt.update(a.name(), a, r -> completed(r, output).withDecisions(decisions));
    attempt.update(b.name(), b, r -> r.withState(RUNNING).withProgress("mapping"));

    Journal client = keepers.connect().journal();
    client.submit(night("two", a, b));
    assertThat(journal.jobs())
        .containsExactly(
            JobRecord.queued(a, "two")
                .withIdentity(RunIdentity.ofNights("one", "two"))
                .withDecisions(decisions)
                .withOutput(output),
            JobRecord.queued(b, "one")
                .withNight("two")
                .withIdentity(RunIdentity.ofNights("one", "two"))
                .withLatestInputs()
                .withState(RUNNING)
                .withProgress("mapping"));
    assertThat(journal.lastNight()).contains(night("two", a, b));
    assertThat(client.night("one")).contains(night("one", a, b));
    assertThat(pool.holdings().all()).map(BlobReference::file).isEqualTo(output.files());
  }

  @Test
  void theTablesThatAJobWasPlannedWithKeepTheirDefinitionsButNoLaterSegments() {
    Segment first = Samples.segment("first", 2);
    var definition = new TableDefinition(List.of("day"), Map.of("owner", "ann"));
    var table =
        new Table("t", Samples.SCHEMA, definition, List.of(first, Samples.segment("later", 2)));
    JobRecord planned =
        JobRecord.queued(a, "one")
            .withDecisions(new Decisions(8, "salt", Map.of("t", List.of("first"))));

    assertThat(pool.journal().inputs().tablesAsDecided(planned, List.of(table)))
        .containsExactly(new Table("t", Samples.SCHEMA, definition, List.of(first)));
  }

  @Test
  void aJobsTimeDoesNotDependOnTheSubmittersClock() {
    long aDayBehind = System.currentTimeMillis() - Duration.ofDays(1).toMillis();
    pool.journal().submit(new Night("one", List.of(a), 0, true, false, aDayBehind));

    keepers.connect().journal().cancel(List.of(a.name()));

    assertThat(pool.journal().job(a.name()).orElseThrow().seconds()).isBetween(0.0, 3600.0);
  }

  @Test
  void nodesDoNotWaitForAConnectServerAsTheyDoForOtherJobs() {
    var spec = new ApplicationSpec(ApplicationSpec.Form.CONNECT, "", List.of(), "python3", "/");
    pool.journal().submit(night("one", a, spec.toJob("connect", Map.of())));

    assertThat(pool.holdings().inventory().unfinishedJobs()).containsOnly(a.name());
    assertThat(pool.holdings().inventoryOf(0).unfinishedJobs()).containsOnly(a.name());
  }

  @Test
  void aNightWaitsForOneWithOtherJobsOfItsNamesOnlyWhileThatIsWanted() {
    Journal journal = pool.journal();
    Night edited = night("edited", job("b", 10));
    Subscription claim = keepers.connect().journal().claim("one");
    journal.submit(night("one", a, b));
    assertThat(journal.submit(night("part", b), null, false, RestartOptions.NONE)).isFalse();
    assertThat(journal.submit(night("same", a, b), null, false, RestartOptions.NONE)).isTrue();
    assertThat(journal.submit(edited, null, false, RestartOptions.NONE)).isFalse();
    claim.close();
    await("the claim ends", () -> journal.inTheWayOf(edited).isEmpty());

    journal.submit(new Night("detached", List.of(b), 0, true, false, 0, "", 0, Map.of(), true));
    assertThat(journal.submit(edited, null, false, RestartOptions.NONE)).isFalse();
    journal.takeOver(0).update(b.name(), b, record -> completed(record, output));
    assertThat(journal.submit(edited, null, false, RestartOptions.NONE)).isTrue();
  }

  @Test
  void noJobGoesOnWithWhatItReadOfOneThatIsReplaced() {
    Journal journal = pool.journal();
    Job child = job("child", 10).withNeeds(Map.of("t", "b"));
    Job grandchild = job("grandchild", 10).withNeeds(Map.of("t", "child"));
    journal.submit(night("monday", b, child, grandchild));
    Attempt attempt = journal.takeOver(0);
    attempt.update("child", child, record -> record.withState(RUNNING));

    journal.submit(night("tuesday", job("b", 10), child));
    assertThat(journal.job("child")).contains(JobRecord.queued(child, "tuesday"));
    assertThat(journal.job("grandchild").orElseThrow().error()).contains("another night replaced");
    assertThat(attempt.update("grandchild", grandchild, r -> completed(r, output))).isFalse();
  }

  @Test
  void aJobIsNotRunAgainWhileAJobOfAnotherNightStillNeedsItsFirstRun() {
    Journal journal = pool.journal();
    Job child = job("child", 10).withNeeds(Map.of("t", "b"));
    Job grandchild = job("grandchild", 10).withNeeds(Map.of("t", "child"));
    journal.submit(night("one", b, child, grandchild));
    assertThat(journal.submit(night("early", b), null, false, RestartOptions.NONE)).isFalse();
    Attempt attempt = journal.takeOver(0);
    List.of(b, child).forEach(job -> attempt.update(job.name(), job, r -> completed(r, output)));

    assertThat(journal.inTheWayOf(night("late", b)).map(Night::id)).contains("one");
    journal.submit(night("late", b), null, true, RestartOptions.NONE);
    assertThat(journal.job("grandchild").orElseThrow().error()).contains("ran it again");
  }

  @Test
  void aJobThatHasNotStartedWaitsForTheLaterNightsRunOfItsNeed() {
    Journal journal = pool.journal();
    Job child = job("child", 10).withNeeds(Map.of("t", "b"));
    var posting = new JobAssignment(0, 1, 0, List.of());
    journal.submit(night("one", b, child));
    journal.takeOver(0).update("b", b, r -> completed(r, output));
    JobRecord seenByTheLeader = journal.job("child").orElseThrow();
    journal.post(Map.of(seenByTheLeader, posting));

    journal.submit(night("two", b, child));
    journal.post(Map.of(seenByTheLeader, posting));

    assertThat(journal.job("child"))
        .contains(
            JobRecord.queued(child, "one")
                .withNight("two")
                .withIdentity(RunIdentity.ofNights("one", "two"))
                .withLatestInputs());
  }

  @Test
  void aJobThatDidNotCompleteRemembersItsPodEvenIfItWaitsOrIsChanged() {
    Journal journal = pool.journal();
    Job child = job("child", 10).withNeeds(Map.of("t", "b"));
    journal.submit(night("one", b, child));
    journal.post(Map.of(journal.job("child").orElseThrow(), new JobAssignment(1, 1, 0, List.of())));
    journal.takeOver(1).update("child", child, r -> r.withState(JobRecord.State.FAILED));

    journal.submit(night("two", b, child));
    JobAssignment waiting = journal.job("child").orElseThrow().posting();
    assertThat(waiting.hasPod()).isFalse();
    assertThat(waiting.preferredPod()).isEqualTo(1);

    journal.cancel(List.of("child"));
    journal.submit(night("three", job("child", 11)));
    assertThat(journal.job("child").orElseThrow().posting()).isEqualTo(waiting);
  }

  @Test
  void aNodesInventoryHasEveryUnfinishedJobButOnlyTheOutputsThatItHolds() {
    BlobReferences holdings = keepers.connect().holdings();
    pool.journal().submit(night("one", a, b));
    assertThat(holdings.inventoryOf(0).unfinishedJobs()).containsOnly(a.name(), b.name());

    pool.journal().takeOver(0).update(a.name(), a, record -> completed(record, output));
    assertThat(holdings.inventoryOf(0).files()).isEqualTo(output.files());
    assertThat(holdings.inventoryOf(599).files()).isEmpty();
    assertThat(holdings.inventoryOf(599).unfinishedJobs()).containsOnly(b.name());

    pool.holdings().replaceHolders(file -> List.of(1, 599));
    assertThat(holdings.inventoryOf(0).files()).isEmpty();
    assertThat(holdings.inventoryOf(599).files()).hasSameSizeAs(output.files());
  }

  @Test
  void aJobWhoseTextWasReplacedCannotBeCommitted() {
    pool.journal().submit(night("one", b));
    Attempt attempt = pool.journal().takeOver(0);
    keepers.connect().journal().submit(night("two", job("b", 10)));
    assertThat(attempt.update("b", b, r -> completed(r, output))).isFalse();
    assertThat(pool.journal().job("b").orElseThrow().state()).isEqualTo(QUEUED);
  }

  @Test
  void aSubmissionThatIsRepeatedDoesNotRequeueWhatCompletedMeanwhile() {
    Journal client = keepers.connect(wire).journal();
    client.lastNight();
    Attempt attempt = pool.journal().takeOver(0);
    wire.loseNextReply();
    CompletableFuture<Void> submit =
        CompletableFuture.runAsync(() -> client.submit(night("one", b)));
    await("it is committed", () -> attempt.update("b", b, r -> completed(r, output)));
    submit.join();
    client.submit(night("one", b));
    assertThat(wire.writesStruck).hasValue(1);
    assertThat(client.job("b").orElseThrow().state()).isEqualTo(COMPLETE);
  }

  @Test
  void nightsOfHundredsOfLongJobsAppearAllAtOnce() {
    List<Job> jobs = IntStream.range(100, 700).mapToObj(i -> job("j" + i, 6_000)).toList();
    Journal reader = keepers.connect().journal();
    reader.watch(() -> {});
    CompletableFuture<Void> submits =
        CompletableFuture.runAsync(
            () -> IntStream.range(0, 4).forEach(i -> pool.journal().submit(night("n" + i, jobs))));
    do {
      List<JobRecord> seen = reader.jobs();
      assertThat(seen.size()).isIn(0, 600);
      assertThat(seen.stream().map(JobRecord::night).distinct()).hasSizeLessThan(2);
    } while (!submits.isDone());
    submits.join();
    assertThat(reader.jobs()).map(JobRecord::job).isEqualTo(jobs);
  }

  @Test
  void aWatcherFetchesOnlyWhatChanged() {
    List<Job> jobs = IntStream.range(100, 140).mapToObj(i -> job("j" + i, 4_000)).toList();
    pool.journal().submit(night("one", jobs));
    Attempt attempt = pool.journal().takeOver(0);
    jobs.forEach(job -> attempt.update(job.name(), job, r -> r.withOutput(output)));
    Journal reader = keepers.connect(wire).journal();
    reader.watch(() -> {});
    long first = bytesOnWire(reader::jobs);

    long later =
        bytesOnWire(
            () -> {
              for (Job job : jobs) {
                attempt.update(job.name(), job, r -> r.withProgress("reducing"));
                assertThat(reader.jobs().get(jobs.indexOf(job)).progress()).isEqualTo("reducing");
              }
            });
    assertThat(first).isGreaterThan(150_000);
    assertThat(later / jobs.size()).isLessThan(1_200);
  }

  @Test
  void aWatcherCatchesUpWithWhatHappenedWhileItsSessionWasLost() {
    pool.journal().submit(night("one", b));
    Pool watcher = keepers.connect(wire);
    AtomicReference<List<JobRecord>> seen = new AtomicReference<>(List.of());
    watcher.journal().watch(() -> seen.set(watcher.journal().jobs()));
    watcher.membership().join(keepers.spec.node(0));
    await("it sees the job", () -> !seen.get().isEmpty() && !pool.membership().live().isEmpty());

    wire.silence(true);
    await("its session expires", () -> pool.membership().live().isEmpty());
    Attempt attempt = pool.journal().takeOver(0);
    attempt.update("b", b, r -> r.withState(RUNNING));
    wire.silence(false);
    await("it sees what it missed", () -> seen.get().get(0).state() == RUNNING);
    await("it joins again", () -> !pool.membership().live().isEmpty());
    attempt.update("b", b, r -> completed(r, output));
    await("it sees what follows", () -> seen.get().get(0).state() == COMPLETE);
  }

  @Test
  void holdersThatWereMendedSurviveAnUpdateFromAnOlderRead() {
    pool.journal().submit(night("one", b));
    pool.catalog().commit(Samples.table("t", 3));
    Attempt attempt = pool.journal().takeOver(0);
    attempt.update("b", b, r -> completed(r, output));
    BlobReferences holdings = keepers.connect().holdings();
    StoredFile chunk = Samples.table("t", 3).chunks().get(1);
    assertThat(holdings.replaceHolders(chunk, List.of(1, 2))).isTrue();
    assertThat(holdings.replaceHolders(chunk, List.of(0, 2))).isFalse();
    assertThat(pool.catalog().table("t").orElseThrow().chunks().get(1).holders())
        .containsExactly(1, 2);

    boolean[] raced = {false};
    attempt.update(
        "b",
        b,
        record -> {
          raced[0] = raced[0] || holdings.replaceHolders(output.files().get(0), List.of(1, 2));
          return record.withSeconds(3);
        });
    assertThat(holdersOfFirstFile()).containsExactly(1, 2);
    attempt.update("b", b, record -> record.withOutput(output));
    assertThat(holdersOfFirstFile()).contains(1, 2);
  }

  private List<Integer> holdersOfFirstFile() {
    return pool.journal().job("b").orElseThrow().output().files().get(0).holders();
  }
}
