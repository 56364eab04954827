package carpool.shuffle.worker.storage;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.Eviction;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.SweepStages;
import carpool.shuffle.retention.StageRetention;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageCacheTest {
  private static final long KEEP_MILLIS = 60_000;
  private static final Digest OLD = new Digest(1, 1);
  private static final Digest NEW = new Digest(2, 2);
  private static final Digest RUNNING = new Digest(3, 3);

  private final PieceBudget pieceBudget = new PieceBudget(1_000);
  private Path folder;
  private StageCache cache;
  private long usedBytes;
  private long sequence;

  @BeforeEach
  void holdThreeStages(@TempDir Path dir) throws IOException {
    folder = dir.resolve("stages");
    cache = open();
    for (Digest stage : new Digest[] {NEW, OLD, RUNNING}) {
      cache.findOrCreate(stage).reserve(100);
    }
  }

  @AfterEach
  void close() throws IOException {
    for (StageStore store : cache.all().values()) {
      store.close();
    }
  }

  @Test
  void onlyUnusedStagesAreEvictedForRoomAndTheOldestFirst() {
    assertThat(cache.evictOldest()).isFalse();
    cache.sweep(inUse(NEW, RUNNING), 1_000);
    cache.sweep(inUse(RUNNING), 2_000);
    assertThat(cache.evictableBytes()).isEqualTo(200);

    assertThat(cache.evictOldest()).isTrue();
    assertThat(cache.all()).containsOnlyKeys(NEW, RUNNING);
    assertThat(folder.resolve(OLD.hex())).doesNotExist();
    assertThat(usedBytes).isEqualTo(200);
    assertThat(cache.beginUse(OLD).map(Eviction::getReason)).contains(Eviction.Reason.DISK);
    assertThat(cache.beginUse(OLD)).isEmpty();

    assertThat(cache.beginUse(NEW)).isEmpty();
    assertThat(cache.evictOldest()).isFalse();
  }

  @Test
  void anUnusedStageExpiresWhileOthersAreInUse() {
    cache.sweep(inUse(NEW, RUNNING), 1_000);
    cache.sweep(inUse(RUNNING), 1_000 + KEEP_MILLIS);
    assertThat(cache.all()).hasSize(3);

    cache.sweep(inUse(RUNNING), 2_000 + KEEP_MILLIS);

    assertThat(cache.all()).containsOnlyKeys(NEW, RUNNING);
    assertThat(cache.beginUse(OLD).orElseThrow())
        .extracting(Eviction::getReason, Eviction::getAtMillis)
        .containsExactly(Eviction.Reason.EXPIRED, 2_000 + KEEP_MILLIS);
  }

  @Test
  void theNextDaemonKnowsWhenEachStageWasLastUsed() throws IOException {
    cache.sweep(inUse(RUNNING), 1_000);
    cache.sweep(inUse(RUNNING), 50_000);
    close();
    cache = open();
    cache.recover(OLD);
    cache.recover(RUNNING);

    cache.sweep(inUse(), 70_000);

    assertThat(cache.all()).containsOnlyKeys(RUNNING);
  }

  @Test
  void theNextDaemonTellsOfAnEvictionOnce() throws IOException {
    cache.sweep(inUse(RUNNING), 1_000);
    cache.sweep(inUse(RUNNING), 2_000 + KEEP_MILLIS);
    assertThat(cache.beginUse(NEW)).isPresent();
    close();
    cache = open();

    assertThat(cache.beginUse(NEW)).isEmpty();
    assertThat(cache.beginUse(OLD).orElseThrow())
        .extracting(Eviction::getReason, Eviction::getAtMillis)
        .containsExactly(Eviction.Reason.EXPIRED, 2_000 + KEEP_MILLIS);
  }

  @Test
  void unusedStagesGoBeforeTheListsOfPiecesFillTheHeap() throws IOException {
    cache.sweep(inUse(RUNNING), 1_000);
    Inbox inbox = cache.findOrCreate(RUNNING).inbox();
    inbox.admit(List.of(0), List.of());
    assertThat(cache.all()).hasSize(3);

    pieceBudget.new Account().add(900);
    inbox.admit(List.of(0), List.of());

    assertThat(cache.all()).containsOnlyKeys(RUNNING);
    assertThat(cache.beginUse(OLD).map(Eviction::getReason)).contains(Eviction.Reason.MEMORY);
  }

  @Test
  void aSweepThatWasOvertakenIsIgnored() {
    SweepStages late = inUse();
    cache.sweep(inUse(OLD, NEW, RUNNING), 1_000);
    cache.sweep(late, 2_000);

    assertThat(cache.evictableBytes()).isZero();
  }

  @Test
  void whatALateTaskWritesToADroppedStageIsNotKept() throws IOException {
    cache.drop(OLD);
    cache.drop(NEW);
    cache.beginUse(NEW);
    cache.findOrCreate(OLD).reserve(100);
    cache.findOrCreate(NEW).reserve(100);

    cache.sweep(inUse(), 1_000);

    assertThat(cache.all()).containsOnlyKeys(NEW, RUNNING);
  }

  @Test
  void theNumberOfUnusedStagesIsBounded() throws IOException {
    cache.sweep(inUse(RUNNING), 1_000);
    for (int i = 0; i < StageRetention.MAX_UNUSED_STAGES; i++) {
      cache.findOrCreate(new Digest(9, i)).close();
    }

    cache.sweep(inUse(RUNNING), 2_000);

    assertThat(cache.all()).containsKey(RUNNING).doesNotContainKeys(OLD, NEW);
    assertThat(cache.all()).hasSize(StageRetention.MAX_UNUSED_STAGES + 1);
  }

  private SweepStages inUse(Digest... stages) {
    return SweepStages.newBuilder()
        .setEpoch(1)
        .setSequence(++sequence)
        .setKeepMillis(KEEP_MILLIS)
        .addAllInUse(Stream.of(stages).map(Messages::bytes).toList())
        .build();
  }

  private StageCache open() {
    var budget =
        new DiskBudget() {
          @Override
          public void reserve(long bytes) {
            usedBytes += bytes;
          }

          @Override
          public void release(long bytes) {
            usedBytes -= bytes;
          }
        };
    return new StageCache(FolderSet.of(folder), budget, pieceBudget, evicted -> {});
  }
}
