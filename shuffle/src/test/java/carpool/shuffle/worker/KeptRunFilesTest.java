package carpool.shuffle.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.FetchRuns;
import carpool.shuffle.protocol.KeptRun;
import carpool.shuffle.protocol.ListRuns;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.RunKey;
import carpool.shuffle.protocol.RunRequest;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.SweepStages;
import carpool.shuffle.protocol.WantedRun;
import carpool.shuffle.retention.RunRetention;
import carpool.shuffle.worker.storage.RunStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a node keeps, copies and gives up the files of runs. */
class KeptRunFilesTest {
  private static final Digest FAMILY = new Digest(7, 7);
  private static final Digest OTHER_FAMILY = new Digest(8, 8);
  private static final Digest SLICE = new Digest(9, 9);
  private static final RunKey KEY =
      RunKey.newBuilder().setPartition(3).setSlice(Messages.bytes(SLICE)).build();
  private static final byte[] BYTES = TestNode.randomBytes(700_000, 1);

  @TempDir Path dir;
  private final Map<Integer, TestNode> nodes = new HashMap<>();

  @Test
  void aCopyComesFromTheFirstSourceThatHasItIntact() throws IOException {
    keep(start(1, 1 << 30), FAMILY);
    keep(start(2, 1 << 30), FAMILY);
    start(3, 1 << 30);
    TestNode reader = start(0, 1 << 30);
    Path damaged = fileOn(nodes.get(1), FAMILY);
    Files.write(damaged, TestNode.randomBytes(BYTES.length, 2));

    assertThat(fetch(reader, 4, 3, 1).getLostList()).containsExactly(0);
    assertThat(fileOn(reader, FAMILY)).isNull();
    assertThat(reader.folder.resolve(ShuffleWorker.INCOMING)).isEmptyDirectory();

    assertThat(fetch(reader, 4, 3, 1, 2).getLostList()).isEmpty();
    assertThat(fileOn(reader, FAMILY)).hasBinaryContent(BYTES);
    assertThat(fetch(reader, 2).getPulls()).isZero();
  }

  @Test
  void oneDamagedRunHasTheOthersOfItsPartitionVerified() throws IOException {
    TestNode node = start(0, 1 << 30);
    Digest sound = new Digest(1, 1);
    Digest zeroed = new Digest(2, 2);
    for (Digest slice : List.of(SLICE, sound, zeroed)) {
      keep(node, FAMILY, KEY.toBuilder().setSlice(Messages.bytes(slice)).build());
    }
    Files.write(
        node.local.keptRuns(FAMILY, KEY.getPartition()).get(zeroed), new byte[BYTES.length]);

    node.local.dropDamagedRuns(FAMILY, KEY);

    assertThat(node.local.keptRuns(FAMILY, KEY.getPartition())).containsOnlyKeys(sound);
  }

  @Test
  void theNextDaemonDeletesARunThatAPowerCutEmptied() throws IOException {
    keep(start(0, 1 << 30), FAMILY);
    Path emptied = Files.write(fileOn(nodes.get(0), FAMILY), new byte[0]);

    assertThat(fileOn(start(0, 1 << 30), FAMILY)).isNull();
    assertThat(emptied).doesNotExist();
  }

  @Test
  void aFullNodeRefusesARunAndLeavesNoFile() throws IOException {
    keep(start(1, 1 << 30), FAMILY);
    TestNode full = start(0, BYTES.length - 1);

    assertThatThrownBy(() -> keep(full, FAMILY)).hasRootCauseInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> fetch(full, 1)).hasRootCauseInstanceOf(RefusedException.class);
    assertThat(full.folder.resolve(ShuffleWorker.INCOMING)).isEmptyDirectory();
  }

  @Test
  void theNextDaemonFindsTheRunsAndDeletesThoseThatHaveExpired() throws IOException {
    TestNode first = start(0, 1 << 30);
    keep(first, FAMILY);
    keep(first, OTHER_FAMILY);
    Instant longAgo = Instant.now().minus(RunRetention.MAX_IDLE).minusSeconds(60);
    Files.setLastModifiedTime(fileOn(first, OTHER_FAMILY), FileTime.from(longAgo));
    Path stray = Files.write(fileOn(first, FAMILY).resolveSibling("stray"), BYTES);

    TestNode next = start(0, 1 << 30);
    sweep(next);

    assertThat(fileOn(next, FAMILY)).hasBinaryContent(BYTES);
    assertThat(stray).doesNotExist();
    assertThat(next.folder.resolve(RunStore.FOLDER).resolve(OTHER_FAMILY.hex())).doesNotExist();
    assertThat(next.exchange.cache().evictableBytes()).isEqualTo(BYTES.length);
  }

  @Test
  void runsInUseAreEvictedOnlyWhileTheirShuffleCouldMakeThemAgain() throws IOException {
    TestNode node = start(0, 1 << 30);
    keep(node, FAMILY);
    keep(node, OTHER_FAMILY);
    call(node, Messages.runs(FAMILY, RunRequest.newBuilder().setList(ListRuns.newBuilder())));

    assertThat(node.exchange.cache().evictOldest()).isTrue();
    assertThat(fileOn(node, OTHER_FAMILY)).isNull();
    assertThat(node.exchange.cache().evictOldest()).isFalse();

    node.map(0, new byte[10]);
    assertThat(node.exchange.cache().evictOldest()).isTrue();
    assertThat(fileOn(node, FAMILY)).isNull();
  }

  private TestNode start(int id, long diskBytes) {
    Calls calls =
        (node, request, meter) ->
            nodes.containsKey(node)
                ? nodes.get(node).exchange.handle(request)
                : CompletableFuture.failedFuture(new UnreachableException("it is down"));
    nodes.put(id, new TestNode(id, dir.resolve("node" + id), diskBytes, calls));
    return nodes.get(id);
  }

  private void keep(TestNode node, Digest family) throws IOException {
    keep(node, family, KEY);
  }

  private void keep(TestNode node, Digest family, RunKey key) throws IOException {
    KeptRun run =
        KeptRun.newBuilder()
            .setKey(key)
            .setFirstChunk(KEY.getSlice())
            .setChunks(1)
            .setStage(TestNode.STAGE_ID)
            .setShuffle(TestNode.STAGE_ID)
            .setDigest(Messages.bytes(Digest.of(BYTES)))
            .build();
    node.local.keepRun(family, run, Files.write(Files.createTempFile(dir, "", ""), BYTES), 0);
  }

  private static Path fileOn(TestNode node, Digest family) {
    return node.local.keptRuns(family, KEY.getPartition()).get(SLICE);
  }

  private static FetchResult fetch(TestNode node, Integer... sources) {
    FetchRuns.Builder fetch =
        FetchRuns.newBuilder()
            .addWanted(WantedRun.newBuilder().setKey(KEY).addAllSources(List.of(sources)));
    byte[] answer = call(node, Messages.runs(FAMILY, RunRequest.newBuilder().setFetch(fetch)));
    return Messages.parse(FetchResult.parser(), answer);
  }

  private static void sweep(TestNode node) {
    call(node, Messages.request().setSweepStages(SweepStages.newBuilder().setSequence(1)));
  }

  private static byte[] call(TestNode node, ShuffleRequest.Builder request) {
    return node.exchange.handle(Messages.encode(request)).join();
  }
}
