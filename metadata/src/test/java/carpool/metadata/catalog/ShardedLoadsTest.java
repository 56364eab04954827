package carpool.metadata.catalog;

import static carpool.metadata.Samples.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.Samples;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardedLoadsTest extends OneKeeper {
  @Test
  void twoHundredShardsCommitAtOnceAndMakeOneSegmentInTheirOrder() throws Exception {
    List<Pool> clients = List.of(pool, keepers.connect(), keepers.connect(), keepers.connect());
    List<Segment> shards = IntStream.range(0, 200).mapToObj(i -> shard(i, 225)).toList();
    List<Callable<Boolean>> loaders =
        IntStream.range(0, 200)
            .<Callable<Boolean>>mapToObj(
                i ->
                    () ->
                        load(
                            clients.get(i % 4),
                            proposal("a", 200, true),
                            199 - i,
                            shards.get(199 - i)))
            .toList();
    ExecutorService threads = Executors.newCachedThreadPool();
    int completions = 0;
    for (Future<Boolean> completed : threads.invokeAll(loaders)) {
      completions += completed.get() ? 1 : 0;
    }
    threads.shutdown();

    assertThat(completions).isOne();
    Table table = keepers.connect().catalog().table("t").orElseThrow();
    assertThat(table.segments()).hasSize(1);
    assertThat(table.chunks().stream().map(StoredFile::digest).toList())
        .isEqualTo(
            shards.stream().flatMap(it -> it.chunks().stream()).map(StoredFile::digest).toList());
    assertThat(pool.holdings().tables()).containsExactly(table);
    assertThat(pool.shardedLoads().unfinished()).isEmpty();
    assertThat(pool.shardedLoads().join(proposal("a", 200, true))).isEmpty();
  }

  @Test
  void aStoredShardIsKeptAndRepairedButNotReadAndCanBeStoredAgain() {
    pool.catalog().commit(Samples.table("t", 1));
    load(pool, proposal("a", 2, false), 1, shard(7, 600));
    assertThat(pool.holdings().inventory().files()).hasSize(1 + 600);
    load(pool, proposal("a", 2, false), 1, shard(1, 3));
    assertThat(pool.catalog().tables()).containsExactly(Samples.table("t", 1));
    assertThat(pool.holdings().inventory().files()).hasSize(1 + 3);

    StoredFile chunk = shard(1, 3).chunks().get(2);
    assertThat(pool.holdings().replaceHolders(chunk, List.of(4, 5))).isTrue();
    assertThat(load(pool, proposal("a", 2, false), 0, shard(0, 2))).isTrue();
    List<StoredFile> chunks = pool.catalog().table("t").orElseThrow().chunks();
    assertThat(chunks).hasSize(5);
    assertThat(chunks.get(4).holders()).containsExactly(4, 5);
  }

  @Test
  void shardsAndAppendsMustAgreeOnHeadingsAndUnits() {
    var usual = new FileConventions(Map.of("a", "sender"), Map.of("waits", "s"));
    List<FileConventions> others =
        List.of(
            new FileConventions(Map.of("a", "receiver"), Map.of()),
            new FileConventions(Map.of(), Map.of("waits", "us")));
    ShardedLoads loads = pool.shardedLoads();
    ShardedLoad load = loads.join(proposal("a", 2, false)).orElseThrow();
    try (Lease lease = pool.catalog().lease()) {
      loads.store(load, 0, shard(0, 1), LoadHistory.of(List.of(), usual), lease);
      for (FileConventions other : others) {
        loads.store(load, 1, shard(1, 1), LoadHistory.of(List.of(), other), lease);
        assertThatThrownBy(() -> loads.complete(load)).hasMessageContaining("shard 1");
      }
      loads.store(load, 1, shard(1, 1), LoadHistory.EMPTY, lease);
      assertThat(loads.complete(load)).isPresent();

      pool.catalog().expireSegments("t", pool.catalog().table("t").orElseThrow().segmentIds());
      for (FileConventions other : others) {
        Table addition =
            new Table("t", SCHEMA, List.of(shard(2, 1)))
                .withHistory(LoadHistory.of(List.of(), other));
        assertThatThrownBy(() -> pool.catalog().append(addition, lease))
            .hasMessageContaining("earlier files");
        pool.catalog().commit(addition, lease);
        pool.catalog().commit(addition.withHistory(LoadHistory.of(List.of(), usual)), lease);
      }
    }
  }

  @Test
  void theShardsOfTwoLoadsNeverMix() {
    load(pool, proposal("monday", 2, true), 0, shard(0, 1));
    assertThat(load(pool, proposal("tuesday", 2, true), 1, shard(1, 1))).isFalse();
    assertThatThrownBy(() -> pool.shardedLoads().join(proposal("monday", 3, false)))
        .hasMessageContaining("2 shards and --append");

    ShardedLoad dropped = pool.shardedLoads().unfinished("t", "monday").orElseThrow();
    assertThat(pool.shardedLoads().drop("t", "monday")).isTrue();
    assertThat(load(pool, proposal("monday", 2, true), 1, shard(2, 1))).isFalse();
    try (Lease lease = pool.catalog().lease()) {
      assertThat(pool.shardedLoads().store(dropped, 0, shard(0, 1), LoadHistory.EMPTY, lease))
          .isFalse();
    }
    assertThat(pool.catalog().tables()).isEmpty();
    assertThat(pool.holdings().inventory().files()).hasSize(2);
  }

  @Test
  void shardsThatShareAFileAreNotCommitted() {
    load(pool, proposal("a", 2, false), 0, shard(5, 1));
    assertThatThrownBy(() -> load(pool, proposal("a", 2, false), 1, shard(5, 1)))
        .hasMessageContaining("shards 0 and 1 of load a were given the same file");
    assertThat(pool.catalog().tables()).isEmpty();
  }

  @Test
  void filesAreComparedByTheirContentAndNotByTheirPaths() {
    load(pool, proposal("linked", 2, false), 0, shardOf(1, 7L));
    assertThatThrownBy(() -> load(pool, proposal("linked", 2, false), 1, shardOf(2, 8L, 7L)))
        .hasMessageContaining("the same file");

    load(pool, proposal("a", 2, false), 0, shardOf(1, 7L));
    assertThat(load(pool, proposal("a", 2, false), 1, shardOf(1, 8L))).isTrue();
  }

  /** Returns whether this shard completed the load. */
  /**
   * Shards run in any order and any number of times, and may be killed after each of their steps.
   * tools/load-sequences does the like with real files and processes.
   */
  @Test
  void inRandomSequencesWithKillsEachShardsRowsAreThereOnce() {
    var random = new Random(7);
    ShardedLoads loads = pool.shardedLoads();
    Map<Integer, Set<Integer>> stored = new HashMap<>();
    Set<Integer> finished = new HashSet<>();
    List<Integer> inTable = new ArrayList<>();
    int completions = 0;
    for (int step = 0; step < 600; step++) {
      int number = step / 40 + random.nextInt(3);
      String id = "load" + number;
      Optional<String> segment =
          pool.catalog().table("t").stream()
              .flatMap(table -> table.segments().stream())
              .filter(it -> it.load().shards().loadId().equals(id))
              .map(Segment::id)
              .findAny();
      switch (random.nextInt(25)) {
        case 0 -> {
          assertThat(loads.drop("t", id)).isEqualTo(stored.remove(number) != null);
        }
        case 1 -> {
          segment.ifPresent(it -> pool.catalog().expireSegments("t", Set.of(it)));
          inTable.remove(Integer.valueOf(number));
        }
        case 2 -> {
          pool.catalog()
              .changeSegments(
                  "t",
                  all -> all.stream().filter(it -> !it.id().equals(segment.orElse(""))).toList());
          if (inTable.remove(Integer.valueOf(number))) {
            finished.remove(number);
          }
        }
        case 3 -> {
          pool.catalog().commit(new Table("t", SCHEMA, List.of()));
          inTable.clear();
        }
        default -> {
          int index = random.nextInt(3);
          int stepsBeforeKill = 1 + random.nextInt(4);
          Optional<ShardedLoad> load = loads.join(proposal(id, 3, true));
          assertThat(load.isEmpty()).as("step %d", step).isEqualTo(finished.contains(number));
          if (load.isPresent()) {
            Set<Integer> shards = stored.computeIfAbsent(number, it -> new HashSet<>());
            if (stepsBeforeKill > 1) {
              try (Lease lease = pool.catalog().lease()) {
                loads.store(
                    load.get(), index, shardOfLoad(number, index), LoadHistory.EMPTY, lease);
              }
              shards.add(index);
            }
            if (stepsBeforeKill > 2) {
              assertThat(loads.complete(load.get()).isPresent()).isEqualTo(shards.size() == 3);
            }
            if (stepsBeforeKill > 2 && shards.size() == 3) {
              stored.remove(number);
              finished.add(number);
              inTable.add(number);
              completions++;
            }
          }
        }
      }
      Stream<Segment> expected =
          inTable.stream().flatMap(it -> Stream.of(0, 1, 2).map(index -> shardOfLoad(it, index)));
      assertThat(pool.catalog().table("t").map(Table::chunks).orElse(List.of()))
          .as("step %d", step)
          .map(StoredFile::digest)
          .containsExactlyElementsOf(expected.map(it -> it.chunks().get(0).digest()).toList());
    }
    assertThat(completions).isGreaterThan(10);
  }

  private static Segment shardOfLoad(int number, int index) {
    long file = 3L * number + index;
    return shardOf(file, file);
  }

  private static boolean load(Pool client, ShardedLoad proposal, int index, Segment shard) {
    ShardedLoads loads = client.shardedLoads();
    ShardedLoad load = loads.join(proposal).orElseThrow();
    try (Lease lease = client.catalog().lease()) {
      assertThat(loads.store(load, index, shard, LoadHistory.EMPTY, lease)).isTrue();
    }
    return loads.complete(load).isPresent();
  }

  private static ShardedLoad proposal(String id, int shards, boolean append) {
    String key = UUID.randomUUID().toString();
    return new ShardedLoad(
        "t", id, key, shards, append, Map.of(), SCHEMA, TableDefinition.PLAIN, null);
  }

  /** As an earlier release stored it, without digests. */
  private static Segment shard(long file, int chunks) {
    return shard(file, chunks, Map.of());
  }

  private static Segment shardOf(long path, Long... digests) {
    return shard(path, 1, Map.of(0, new ShardFiles.Contents(path, List.of(digests), null)));
  }

  private static Segment shard(long file, int chunks, Map<Integer, ShardFiles.Contents> contents) {
    var files = new ShardFiles("a", List.of(List.of(file)), contents);
    return Samples.wideSegment("shard " + file, chunks).withLoad(new LoadRecord(1, null, files));
  }
}
