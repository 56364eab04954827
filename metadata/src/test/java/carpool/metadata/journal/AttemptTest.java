package carpool.metadata.journal;

import static carpool.metadata.LocalKeepers.await;
import static carpool.metadata.Samples.bytes;
import static carpool.metadata.Samples.completed;
import static carpool.metadata.Samples.files;
import static carpool.metadata.Samples.job;
import static carpool.metadata.Samples.night;
import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.Samples;
import carpool.metadata.catalog.Catalog;
import carpool.metadata.catalog.Lease;
import carpool.metadata.catalog.ReplacedSegments;
import carpool.metadata.catalog.Table;
import carpool.metadata.client.FencedException;
import carpool.metadata.client.Session;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.FencingToken;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.membership.DriverAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AttemptTest extends OneKeeper {
  private final Job job = job("j", 100);
  private final Output output = new Output("f", files("out", 20));

  @Test
  void aDeposedAttemptCanWriteNothing() {
    pool.journal().submit(night("one", job));
    Attempt old = pool.journal().takeOver(0);
    old.decide("kept", bytes(1, 10));
    old.publishDriver(new DriverAddress(old.epoch(), 0, "old", true));
    Attempt otherPods = pool.journal().takeOver(1);
    Attempt current = keepers.connect().journal().takeOver(0);

    List<Runnable> writes =
        List.of(
            () -> old.update("j", job, r -> completed(r, output)),
            () -> old.update("j", job, r -> r),
            () -> old.decide("small", bytes(2, 10)),
            () -> old.decide("large", bytes(3, 2 << 20)),
            () -> old.forget("kept"),
            () -> old.publishDriver(new DriverAddress(old.epoch(), 0, "old", true)));
    writes.forEach(write -> assertThatThrownBy(write::run).isInstanceOf(FencedException.class));

    assertThat(List.of(old.isCurrent(), current.isCurrent(), otherPods.isCurrent()))
        .containsExactly(false, true, true);
    assertThat(current.epoch()).isEqualTo(old.epoch() + 1);
    assertThat(current.decidedKeys()).containsExactly("kept");
    assertThat(pool.membership().driver(0)).isEmpty();
    assertThat(pool.journal().job("j")).contains(JobRecord.queued(job, "one"));
  }

  @Test
  void aRunCompletesForANightThatJoinedItButNotForOneThatStartedItAnew() {
    Journal journal = pool.journal();
    Attempt driver = journal.takeOver(0);
    journal.submit(night("one", job));
    JobRecord cancelled = journal.job("j").orElseThrow();
    journal.cancel(List.of("j"));
    journal.submit(night("two", job));
    assertThat(driver.update(cancelled, r -> completed(r, output))).isFalse();

    JobRecord overtaken = journal.job("j").orElseThrow();
    journal.submit(new Night("again", List.of(job), 0, true, true, 0));
    assertThat(driver.update(overtaken, r -> completed(r, output))).isFalse();

    JobRecord joined = journal.job("j").orElseThrow();
    journal.submit(night("four", job));
    assertThat(driver.update(joined, r -> completed(r, output))).isTrue();
  }

  /** A stage over 60 TB in 28 appends has so many inputs, and each has a checksum of 16 bytes. */
  @Test
  void theChecksumsOfTheLargestPlannedStageReachTheNextDriver() {
    byte[] checksums = bytes(1, 28 * 44_850 * 16);
    pool.journal().takeOver(0).decide("stage", checksums);

    assertThat(keepers.connect().journal().takeOver(0).decided("stage")).hasValue(checksums);
  }

  @Test
  void aPodCannotWriteAJobThatWasMovedAndAStaleLeaderCannotMoveItBack() {
    pool.journal().submit(night("one", job));
    Attempt first = pool.journal().takeOver(0);
    Attempt second = pool.journal().takeOver(1);
    JobRecord unposted = pool.journal().job("j").orElseThrow();
    pool.journal().post(Map.of(unposted, new JobAssignment(0, 1, 0, List.of())));
    JobRecord posted = pool.journal().job("j").orElseThrow();

    pool.journal().post(Map.of(posted, new JobAssignment(1, 2, 0, List.of(0))));
    pool.journal().post(Map.of(unposted, new JobAssignment(0, 3, 0, List.of())));

    assertThat(first.update("j", job, r -> completed(r, output))).isFalse();
    assertThat(second.update("j", job, r -> completed(r, output))).isTrue();
  }

  @Test
  void aProgramOutlastsItsDriverButChangesNoTableOnceItIsRevokedMovedOrCancelled() {
    pool.journal().submit(night("one", job));
    Catalog revoked = catalogOfAProgramIn(0, "revoked");
    Attempt next = pool.journal().takeOver(0);
    revoked.commit(table("t", 1));
    next.update("j", job, now -> now.withProgram(now.program().revokeTry()));
    assertChangesNothing(revoked, UserError.class);

    Catalog replaced = catalogOfAProgramIn(0, "replaced");
    Catalog moved = catalogOfAProgramIn(0, "moved");
    assertChangesNothing(replaced, UserError.class);

    JobRecord record = pool.journal().job("j").orElseThrow();
    pool.journal().post(Map.of(record, new JobAssignment(1, 1, 0, List.of())));
    assertChangesNothing(moved, UserError.class);

    Catalog cancelled = catalogOfAProgramIn(1, "cancelled");
    cancelled.commit(table("t", 2));
    pool.journal().cancel(List.of("j"));
    assertChangesNothing(cancelled, UserError.class);
    assertThat(pool.catalog().tables()).containsExactly(table("t", 2));
  }

  @Test
  void aTrysLeaseOutlastsItsSessionAndItsDriverButNotTheTry() {
    pool.journal().submit(night("one", job));
    catalogOfAProgramIn(0, "try");
    try (Pool program = keepers.connect()) {
      program.catalog().under(new FencingToken(0, "j", "try")).leaseOfTry();
    }
    pool.journal().takeOver(0);

    pool.catalog().endLeasesOfEndedTries();
    assertThat(pool.catalog().leases()).hasSize(1);

    pool.journal().cancel(List.of("j"));
    pool.catalog().endLeasesOfEndedTries();
    assertThat(pool.catalog().leases()).isEmpty();
  }

  private Catalog catalogOfAProgramIn(int pod, String tryId) {
    JobRecord record = pool.journal().job("j").orElseThrow();
    pool.journal().post(Map.of(record, new JobAssignment(pod, 1, 0, List.of())));
    Attempt attempt = pool.journal().takeOver(pod);
    var site = new ProgramState.Site(pod, 0);
    attempt.update("j", job, now -> now.withProgram(now.program().beginTry(tryId, site)));
    return pool.catalog().under(attempt.mandate("j", tryId));
  }

  private void assertChangesNothing(Catalog catalog, Class<?> refusal) {
    List<Table> before = pool.catalog().tables();
    try (Lease lease = catalog.lease()) {
      List<Runnable> changes =
          List.of(
              () ->
                  catalog.append(
                      new Table("t", Samples.SCHEMA, List.of(Samples.segment("again", 1))),
                      ReplacedSegments.NONE,
                      lease),
              () -> catalog.commit(table("t", 3), lease),
              () -> catalog.commit(table("t", 3)),
              () -> catalog.drop("t"));
      changes.forEach(change -> assertThatThrownBy(change::run).isInstanceOf(refusal));
    }
    assertThat(pool.catalog().tables()).isEqualTo(before);
  }

  @Test
  void aCommitThatWasUnderWayAtTheTakeoverIsRefused() {
    pool.journal().submit(night("one", job));
    Attempt old = keepers.connect(wire).journal().takeOver(0);
    wire.holdWrites(true);
    CompletableFuture<Boolean> commit =
        CompletableFuture.supplyAsync(() -> old.update("j", job, r -> completed(r, output)));
    await("the commit is on the wire", () -> wire.writesStruck.get() > 0);
    pool.journal().takeOver(0);
    wire.holdWrites(false);

    assertThatThrownBy(commit::join).hasCauseInstanceOf(FencedException.class);
    assertThat(pool.journal().job("j")).contains(JobRecord.queued(job, "one"));
  }

  @Test
  void anUpdateWhoseReplyIsLostAppliesOnce() {
    pool.journal().submit(night("one", job));
    Attempt attempt = keepers.connect(wire).journal().takeOver(0);
    wire.loseNextReply();
    assertThat(attempt.update("j", job, r -> r.withSeconds(r.seconds() + 1))).isTrue();
    assertThat(wire.writesStruck).hasValue(1);
    assertThat(pool.journal().job("j").orElseThrow().seconds()).isEqualTo(1);
  }

  @Test
  void ofRivalDecisionsOfAnySizeAllLearnTheSameOne() {
    Attempt attempt = pool.journal().takeOver(0);
    String key = "roots/../é 1";
    for (int size : new int[] {0, 100, 3 << 20}) {
      List<byte[]> winners =
          IntStream.range(0, 4)
              .parallel()
              .mapToObj(i -> attempt.decide(key, bytes(i, size)))
              .toList();
      byte[] decided = attempt.decided(key).orElseThrow();
      assertThat(decided).hasSize(size);
      assertThat(winners).allSatisfy(winner -> assertThat(winner).isEqualTo(decided));
      assertThat(attempt.decidedKeys()).containsExactly(key);
      attempt.forget(key);
      assertThat(attempt.decided(key)).isEmpty();
    }
    try (Session session = newSession()) {
      assertThat(session.children(ZnodePaths.PARTS)).isEmpty();
    }
  }
}
