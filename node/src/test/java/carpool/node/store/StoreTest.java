package carpool.node.store;

import static carpool.node.store.Answers.await;
import static carpool.node.store.TestStore.flipBit;
import static carpool.node.store.TestStore.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.CallServer;
import carpool.link.Digest;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.PoolSecret;
import carpool.link.RefusedException;
import carpool.link.TcpCalls;
import carpool.link.Transmission;
import carpool.link.WireReader;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.StoredFile;
import carpool.node.Eventually;
import carpool.node.client.OutgoingBlob;
import carpool.node.client.UploadBatch;
import carpool.node.store.BlobStore.Claimant;
import carpool.shuffle.protocol.DiskBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three stores behind real TLS sockets, without ZooKeeper. */
class StoreTest {
  private static final byte[] BYTES = randomBytes(3 * StoreOp.WINDOW_BYTES + 17, 1);
  private static final Digest DIGEST = Digest.of(BYTES);
  private static PoolSecret secret;

  @TempDir Path dir;
  private final Resources resources = new Resources();
  private final List<TestStore> nodes = new ArrayList<>();
  private final List<StoreService> services = new ArrayList<>();
  private final List<CallServer> servers = new ArrayList<>();
  private TcpCalls calls;
  private StoreClient client;

  @BeforeAll
  static void createSecret(@TempDir Path folder) throws IOException {
    secret = PoolSecret.create(folder.resolve("secret"));
  }

  @BeforeEach
  void startThreeStores() throws IOException {
    calls =
        resources.add(
            new TcpCalls(secret, null, n -> (InetSocketAddress) servers.get(n).address()));
    client = new StoreClient(calls);
    for (int id = 0; id < 3; id++) {
      nodes.add(new TestStore(dir.resolve("node" + id), 20_000_000));
      services.add(nodes.get(id).service(id, calls, resources.threads("copy", 2)));
      InetSocketAddress any = new InetSocketAddress("127.0.0.1", 0);
      servers.add(resources.add(CallServer.tcp(secret, any, services.get(id))));
    }
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void aKeptFileBecomesABlobAndKeepingItAgainChangesNothing() throws IOException {
    TestStore node = nodes.get(0);
    Files.write(node.scratch.resolve("part"), BYTES);
    await(client.keep(0, "part", DIGEST, BYTES.length));
    await(client.keep(0, "part", DIGEST, BYTES.length));

    assertThat(node.file(DIGEST)).hasBinaryContent(BYTES);
    assertThat(node.scratch).isEmptyDirectory();
    assertThat(await(client.stats(0)))
        .usingRecursiveComparison()
        .ignoringFields("volume")
        .isEqualTo(new StoreStats(BYTES.length, 19_000_000 - BYTES.length, 1, 0, true, null));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 2000})
  void aFileThatIsHashedAsItGrowsIsKeptOnlyIfBothHalvesAreRight(int wrongByte) throws IOException {
    TestStore node = nodes.get(0);
    byte[] bytes = BYTES.clone();
    if (wrongByte >= 0) {
      bytes[wrongByte] ^= 1;
    }
    Path file = Files.write(node.scratch.resolve("part"), Arrays.copyOf(bytes, 1000));
    await(client.hashSoFar(0, "part"));
    await(client.hashSoFar(0, "part"));
    Files.write(file, Arrays.copyOfRange(bytes, 1000, bytes.length), StandardOpenOption.APPEND);

    if (wrongByte >= 0) {
      assertRefused(StoreClient.CORRUPT, () -> await(client.keep(0, "part", DIGEST, BYTES.length)));
    } else {
      await(client.keep(0, "part", DIGEST, BYTES.length));
      assertThat(node.file(DIGEST)).hasBinaryContent(BYTES);
    }
  }

  @Test
  void aScratchFileWithAFlippedBitIsRefusedAndLeavesNothing() throws IOException {
    TestStore node = nodes.get(0);
    flipBit(Files.write(node.scratch.resolve("part"), BYTES));

    assertRefused(StoreClient.CORRUPT, () -> await(client.keep(0, "part", DIGEST, BYTES.length)));
    assertThat(node.blobs).isEmptyDirectory();
    assertThat(node.scratch).isEmptyDirectory();
    assertThat(node.disk.usedBytes()).isZero();
  }

  @Test
  void aScratchFileThatWasCutShortIsRefused() throws IOException {
    TestStore node = nodes.get(0);
    Files.write(node.scratch.resolve("part"), Arrays.copyOf(BYTES, BYTES.length / 2));

    assertRefused(StoreClient.CORRUPT, () -> await(client.keep(0, "part", DIGEST, BYTES.length)));
    assertThat(node.blobs).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"../secret", "..", ".", "", "/etc/passwd", "a/../../secret", "a\0", "link"})
  void aHostileNameReachesNothingOutsideScratch(String name) throws IOException {
    TestStore node = nodes.get(0);
    Path outside = Files.write(node.scratch.resolveSibling("secret"), BYTES);
    Files.createSymbolicLink(node.scratch.resolve("link"), outside);

    assertRefused(
        name.equals("link") ? StoreClient.ABSENT : StoreClient.BAD_REQUEST,
        () -> await(client.keep(0, name, DIGEST, BYTES.length)));
    assertThat(outside).hasBinaryContent(BYTES);
    assertThat(node.blobs).isEmptyDirectory();
  }

  @Test
  void aCopyCostsLittleMoreThanItsBytesAndCrossesTheLinkOnce() throws IOException {
    nodes.get(0).put(BYTES, Claimant.ANY);
    List<CompletableFuture<Long>> copies =
        IntStream.range(0, 4).mapToObj(i -> client.copy(1, heldBy(0))).toList();

    assertThat(copies.stream().mapToLong(Answers::await).sum())
        .isBetween((long) BYTES.length, (long) (1.1 * BYTES.length));
    assertThat(nodes.get(1).file(DIGEST)).hasBinaryContent(BYTES);
  }

  @Test
  void aTinyFileIsCopiedForAboutAKilobyte() throws IOException {
    for (int seed = 0; seed < 2; seed++) {
      Digest digest = nodes.get(0).put(randomBytes(400, seed), Claimant.ANY);
      long wireBytes = await(client.copy(1, new StoredFile("tiny", digest, 400, 1, List.of(0))));
      assertThat(wireBytes).isBetween(400L, seed == 0 ? 20_000L : 1_400L);
    }
  }

  @Test
  void anEmptyFileIsABlobLikeAnyOther() throws IOException {
    Digest digest = nodes.get(0).put(new byte[0], Claimant.ANY);
    StoredFile empty = new StoredFile("empty", digest, 0, 0, List.of(0));
    await(client.copy(1, empty));
    client.download(empty.withHolders(List.of(1)), dir.resolve("got"));

    assertThat(dir.resolve("got")).isEmptyFile();
  }

  @Test
  void aDownloadPassesOverADeadHolderAndACorruptOne() throws IOException {
    for (TestStore node : nodes) {
      node.put(BYTES, Claimant.ANY);
    }
    servers.get(0).close();
    flipBit(nodes.get(1).file(DIGEST));
    client.download(heldBy(0, 1, 2), dir.resolve("got"));

    assertThat(dir.resolve("got")).hasBinaryContent(BYTES);
    Eventually.holds(() -> assertThat(nodes.get(1).store.has(DIGEST)).isFalse());
  }

  @Test
  void withNoIntactCopyTheFileIsNamedAndNothingIsWritten() throws IOException {
    nodes.get(0).put(BYTES, Claimant.ANY);
    Files.write(nodes.get(0).file(DIGEST), new byte[100]);
    Path folder = Files.createDirectory(dir.resolve("out"));

    assertThatThrownBy(() -> client.download(heldBy(0, 1), folder.resolve("got")))
        .hasMessageContainingAll("part-7", "node 0", "node 1");
    assertThat(folder).isEmptyDirectory();
    assertRefused(StoreClient.GONE, () -> await(client.copy(2, heldBy(0, 1))));
    assertThat(nodes.get(2).disk.usedBytes()).isZero();
  }

  @Test
  void aCommandIsWorthRetryingOnlyIfAHolderWasOutOfReach() throws IOException {
    ThrowingCallable fetch = () -> client.downloadForCommand(heldBy(0, 1), dir.resolve("got"));
    assertThatThrownBy(fetch).isExactlyInstanceOf(UserError.class);
    servers.get(1).close();
    assertThatThrownBy(fetch).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aNodeSaysWhetherItSeesAStagingFolderButLooksForNothingElse() throws IOException {
    Path staging = Files.createDirectory(dir.resolve(".carpool-staging-1"));
    assertThat(await(client.seesFolder(0, staging))).isTrue();
    assertThat(await(client.seesFolder(0, dir.resolve(".carpool-staging-2")))).isFalse();
    assertRefused(StoreClient.BAD_REQUEST, () -> await(client.seesFolder(0, dir)));
  }

  @Test
  void aCopyReplacesACorruptOneEvenOnAFullDisk() throws IOException {
    nodes.get(0).put(BYTES, Claimant.ANY);
    TestStore node = nodes.get(1);
    node.put(BYTES, Claimant.ANY);
    node.disk.reserve(node.disk.freeBytes());
    flipBit(node.file(DIGEST));
    await(client.copy(1, heldBy(0, 1)));

    assertThat(node.file(DIGEST)).hasBinaryContent(BYTES);
    assertThat(node.disk.freeBytes()).isZero();
  }

  @Test
  void aDiskIsFullByItsDeclaredSizeByItsFreeSpaceOrByAFailedWrite() throws IOException {
    nodes.get(0).put(BYTES, Claimant.ANY);
    nodes.get(1).disk.reserve(18_000_000);
    nodes.get(2).fileSystemFreeBytes.set(2_000_000);
    assertRefused(DiskBudget.FULL, () -> await(client.copy(1, heldBy(0))));
    assertRefused(DiskBudget.FULL, () -> await(client.copy(2, heldBy(0))));

    assertThatThrownBy(() -> Files.write(Path.of("/dev/full"), BYTES))
        .isInstanceOfSatisfying(
            IOException.class,
            e -> assertThat(nodes.get(0).disk.refusal(e).code()).isEqualTo(DiskBudget.FULL));
  }

  @Test
  void aRestartSweepsScratchAndCountsBlobsBeyondTheBudget() throws IOException {
    nodes.get(0).put(BYTES, Claimant.ANY);
    Files.write(nodes.get(0).scratch.resolve("left"), BYTES);
    TestStore restarted = new TestStore(dir.resolve("node0"), 1000);

    assertThat(restarted.scratch).isEmptyDirectory();
    assertThat(restarted.store.verify(DIGEST)).isTrue();
    assertThat(restarted.disk.usedBytes()).isEqualTo(BYTES.length);
  }

  @Test
  void anUploadSendsByCallOnlyTheFramesThatWereLost() {
    Meter byCall = new Meter();
    assertThat(upload(byCall, (index, frame) -> index % 10 == 3 ? null : frame)).isEmpty();

    nodes.forEach(node -> assertThat(node.file(DIGEST)).hasBinaryContent(BYTES));
    assertThat(byCall.bytes()).isBetween(3L * BYTES.length / 11, 3L * BYTES.length / 6);
  }

  @Test
  void framesThatSeveralNodesMissedAreMulticastAgain() {
    Meter byCall = new Meter();
    Set<Integer> lost = new HashSet<>();
    assertThat(upload(byCall, (index, frame) -> index % 10 == 3 && lost.add(index) ? null : frame))
        .isEmpty();

    nodes.forEach(node -> assertThat(node.file(DIGEST)).hasBinaryContent(BYTES));
    assertThat(byCall.bytes()).isLessThan(BYTES.length / 50);
  }

  @Test
  void anUploadWithAFlippedBitIsSentAgain() {
    BiFunction<Integer, byte[], byte[]> flipOne =
        (index, frame) -> {
          frame[frame.length - 1] ^= (byte) (index == 5 ? 1 : 0);
          return frame;
        };
    assertThat(upload(new Meter(), flipOne)).isEmpty();

    nodes.forEach(node -> assertThat(node.file(DIGEST)).hasBinaryContent(BYTES));
  }

  @Test
  void anUploadReportsWhoFailedAndReachesTheRest() {
    servers.get(0).close();
    nodes.get(1).fileSystemFreeBytes.set(0);

    assertThat(upload(new Meter(), (index, frame) -> frame)).containsOnlyKeys(0, 1);
    assertThat(nodes.get(2).file(DIGEST)).hasBinaryContent(BYTES);
  }

  @Test
  void anIdleUploadGivesBackItsSpaceAndALateSenderStillSucceeds() {
    TestStore node = nodes.get(0);
    BiFunction<Integer, byte[], byte[]> stallOnce =
        (index, frame) -> {
          if (index == 5) {
            assertThat(node.disk.usedBytes()).isEqualTo(BYTES.length);
            node.clockNanos.addAndGet(Uploads.IDLE_LIMIT_NANOS + 1);
            Eventually.holds(node.uploads::expire);
            assertThat(node.disk.usedBytes()).isZero();
            assertThat(node.scratch).isEmptyDirectory();
          }
          return frame;
        };
    assertThat(upload(new Meter(), stallOnce)).isEmpty();

    assertThat(node.file(DIGEST)).hasBinaryContent(BYTES);
  }

  /** To all nodes, through a network that may change a frame, or lose it by returning null. */
  private Map<Integer, RuntimeException> upload(
      Meter meter, BiFunction<Integer, byte[], byte[]> network) {
    Frames frames =
        new Frames() {
          @Override
          public int maxPayloadBytes() {
            return 8_000;
          }

          @Override
          public CompletableFuture<Void> send(Transmission transmission, Meter unused) {
            try {
              for (int index = 0; index < transmission.frameCount(); index++) {
                byte[] sent = transmission.frame(index);
                byte[] frame = network.apply(new WireReader(sent, 1 + 8, 5).varint32(), sent);
                if (frame != null) {
                  transmission.receivers().forEach(node -> services.get(node).onFrame(frame));
                }
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            return CompletableFuture.completedFuture(null);
          }
        };
    OutgoingBlob blob = new OutgoingBlob(ByteBuffer.wrap(BYTES), frames, List.of(0, 1, 2));
    List.of(0, 1, 2).forEach(blob::sendTo);
    new UploadBatch(calls, frames, meter, List.of(blob)).send();
    return blob.failures();
  }

  private static StoredFile heldBy(Integer... holders) {
    return new StoredFile("part-7", DIGEST, BYTES.length, 1, List.of(holders));
  }

  private static void assertRefused(int code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(RefusedException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
