package carpool.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.link.WireWriter;
import carpool.node.daemon.Services;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mutates valid requests and frames. {@code -Dcarpool.fuzz.inputs} says how many. */
class StoreFuzzTest {
  private static final int INPUTS = Integer.getInteger("carpool.fuzz.inputs", 20_000);
  private static final long MAX_ALLOCATED_BYTES = 4 << 20;
  private static final int ANSWERED = -1;

  private final Random random = new Random(20);

  @Test
  void everyInputIsAnsweredOrRefusedAndHarmsNothing(@TempDir Path dir) throws IOException {
    TestStore node = new TestStore(dir.resolve("node"), 1 << 26);
    Path outside = Files.writeString(dir.resolve("outside"), "untouched");
    byte[] blob = TestStore.randomBytes(600, 1);
    Digest digest = node.put(blob, BlobStore.Claimant.ANY);
    Calls lyingPeer = (peer, request, meter) -> CompletableFuture.completedFuture(new byte[0]);
    Services services = new Services();
    services.add(StoreOp.SERVICE, node.service(0, lyingPeer, Runnable::run));
    List<byte[]> seeds = seeds(digest);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Set<Integer> outcomes = new TreeSet<>();

    for (int i = 0; i < INPUTS; i++) {
      byte[] input = mutate(seeds.get(random.nextInt(seeds.size())));
      long before = threads.getCurrentThreadAllocatedBytes();
      services.onFrame(input);
      Throwable failure = services.handle(input).handle((answer, e) -> e).join();
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;
      assertThat(allocatedBytes).isLessThan(MAX_ALLOCATED_BYTES);
      if (failure != null) {
        assertThat(failure).as("input %d", i).isInstanceOf(RefusedException.class);
      }
      outcomes.add(failure == null ? ANSWERED : ((RefusedException) failure).code());
      if (i % 5_000 == 0) {
        node.clockNanos.addAndGet(Uploads.IDLE_LIMIT_NANOS + 1);
        node.uploads.expire();
      }
    }

    node.uploads.close();
    assertThat(outcomes)
        .contains(ANSWERED, StoreClient.BAD_REQUEST, StoreClient.ABSENT, StoreClient.GONE)
        .doesNotContain(StoreClient.DISK_ERROR);
    assertThat(outside).hasContent("untouched");
    assertThat(node.file(digest)).hasBinaryContent(blob);
    assertThat(node.scratch).isEmptyDirectory();
    assertThat(node.store.list()).allMatch(stored -> node.store.verify(stored.digest()));
    assertThat(node.disk.usedBytes())
        .isEqualTo(node.store.list().stream().mapToLong(BlobStore.Blob::bytes).sum());
  }

  private static List<byte[]> seeds(Digest stored) {
    byte[] upload = TestStore.randomBytes(24, 2);
    Digest other = Digest.of(upload);
    Offer right = new Offer(other, 24, 8);
    Offer wrong = new Offer(new Digest(3, 4), 24, 8);
    return List.of(
            StoreOp.READ.request().digest(stored).varint(10).varint(300),
            StoreOp.VERIFY.request().digest(other),
            StoreOp.KEEP.request().string("../../outside").digest(other).varint(9),
            StoreOp.KEEP.request().string("part-1").digest(other).varint(9),
            StoreOp.COPY.request().digest(new Digest(1, 2)).varint(700).ints(List.of(1, 2)),
            StoreOp.OFFER.request().list(List.of(wrong), Offer::write),
            StoreOp.OFFER.request().list(List.of(right, wrong), Offer::write),
            StoreOp.FILL.request().int64(wrong.upload()).varint(1).raw(upload, 8, 16),
            StoreOp.FILL.request().int64(right.upload()).varint(0).raw(upload, 0, 24),
            new WireWriter().u8(StoreOp.SERVICE).int64(wrong.upload()).varint(0).raw(upload, 0, 8),
            StoreOp.LACKING.request().list(List.of(stored, other), WireWriter::digest),
            StoreOp.STATS.request())
        .stream()
        .map(WireWriter::toBytes)
        .toList();
  }

  private byte[] mutate(byte[] seed) {
    byte[] input = seed.clone();
    for (int changes = random.nextInt(4); changes > 0 && input.length > 0; changes--) {
      int at = random.nextInt(input.length);
      switch (random.nextInt(4)) {
        case 0 -> input[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> input[at] = (byte) random.nextInt();
        case 2 -> input = Arrays.copyOf(input, random.nextInt(input.length + 8));
        default ->
            input =
                new WireWriter()
                    .raw(input, 0, at)
                    .varint(random.nextLong() >>> 1 + random.nextInt(63))
                    .raw(input, at + 1, input.length - at - 1)
                    .toBytes();
      }
    }
    return input;
  }
}
