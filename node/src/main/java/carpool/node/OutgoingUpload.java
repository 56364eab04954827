package carpool.node;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.Transmission;
import carpool.link.UnreachableException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * Sends one blob to some nodes: tells them to expect it, multicasts it once, then asks each what it
 * missed and sends that by call. Used once, by one thread.
 */
final class OutgoingUpload {
  /** The service, the upload and the longest index. */
  private static final int FRAME_HEADER_BYTES = 1 + 8 + 5;

  private static final int FILLS_IN_FLIGHT = 8;
  private static final long SETTLE_NANOS = 20_000_000;

  private final long id = ThreadLocalRandom.current().nextLong();
  private final Calls calls;
  private final Frames frames;
  private final Meter meter;
  private final byte[] bytes;
  private final Digest digest;
  private final int frameBytes;
  private final int frameCount;
  private final Map<Integer, RuntimeException> failures = new TreeMap<>();

  OutgoingUpload(Calls calls, Frames frames, Meter meter, byte[] bytes, Digest digest) {
    this.calls = calls;
    this.frames = frames;
    this.meter = meter;
    this.bytes = bytes;
    this.digest = digest;
    this.frameBytes = frames.maxPayloadBytes() - FRAME_HEADER_BYTES;
    this.frameCount = (int) ((bytes.length + (long) frameBytes - 1) / frameBytes);
  }

  /** Blocks until each node has synced the blob or failed, and returns the failures. */
  Map<Integer, RuntimeException> sendTo(List<Integer> nodes) {
    Map<Integer, CompletableFuture<byte[]>> expecting = callAll(nodes, expect());
    List<Integer> lacking =
        nodes.stream().filter(node -> lacksBlob(node, expecting.get(node))).toList();
    if (!lacking.isEmpty()) {
      frames.send(new Multicast(lacking), meter).join();
      Map<Integer, CompletableFuture<byte[]>> finishing = callAll(lacking, finish());
      lacking.forEach(node -> attempt(node, n -> mend(n, finishing.get(n))));
    }
    return failures;
  }

  private boolean lacksBlob(int node, CompletableFuture<byte[]> expecting) {
    attempt(node, n -> Answers.await(expecting));
    return !failures.containsKey(node) && !new WireReader(expecting.join()).bool();
  }

  private void attempt(int node, IntConsumer step) {
    try {
      step.accept(node);
    } catch (RefusedException | UnreachableException e) {
      failures.put(node, e);
    }
  }

  private void mend(int node, CompletableFuture<byte[]> firstAnswer) {
    // Enough to send it all again after a restart, and once more after a wrong digest.
    long framesAllowed = 3L * frameCount;
    List<Gap> gaps = settle(node, gaps(node, firstAnswer));
    while (!gaps.isEmpty()) {
      framesAllowed -= frames(gaps);
      if (framesAllowed < 0) {
        throw new RefusedException(StoreClient.CORRUPT, "it keeps losing or corrupting the bytes");
      }
      fill(node, gaps);
      gaps = gaps(node, calls.call(node, finish(), meter));
    }
  }

  /** Frames are acknowledged before they are stored, so a gap may close by itself. */
  private List<Gap> settle(int node, List<Gap> reported) {
    List<Gap> gaps = reported;
    long before = Long.MAX_VALUE;
    while (!gaps.isEmpty() && frames(gaps) < before) {
      before = frames(gaps);
      LockSupport.parkNanos(SETTLE_NANOS);
      gaps = gaps(node, calls.call(node, finish(), meter));
    }
    return gaps;
  }

  private static long frames(List<Gap> gaps) {
    return gaps.stream().mapToLong(gap -> Math.max(1, gap.frames())).sum();
  }

  private List<Gap> gaps(int node, CompletableFuture<byte[]> finishing) {
    try {
      return new WireReader(Answers.await(finishing)).list(Gap::read);
    } catch (RefusedException e) {
      if (e.code() != StoreClient.ABSENT) {
        throw e;
      }
      // The node restarted, or gave up waiting for frames that were queued behind others.
      boolean stored = new WireReader(Answers.await(calls.call(node, expect(), meter))).bool();
      return stored ? List.of() : List.of(new Gap(0, frameCount));
    }
  }

  private void fill(int node, List<Gap> gaps) {
    int framesAWindow = Math.max(1, StoreOp.WINDOW_BYTES / frameBytes);
    Queue<CompletableFuture<byte[]>> inFlight = new ArrayDeque<>();
    for (Gap gap : gaps) {
      int end = (int) Math.min(frameCount, (long) gap.firstFrame() + gap.frames());
      for (int first = gap.firstFrame(); first < end; first += framesAWindow) {
        if (inFlight.size() == FILLS_IN_FLIGHT) {
          Answers.await(inFlight.remove());
        }
        int count = Math.min(framesAWindow, end - first);
        inFlight.add(calls.call(node, withFrames(StoreOp.FILL.request(), first, count), meter));
      }
    }
    inFlight.forEach(Answers::await);
  }

  private byte[] withFrames(WireWriter header, int first, int count) {
    int offset = first * frameBytes;
    int length = Math.min(count * frameBytes, bytes.length - offset);
    return header.int64(id).varint(first).raw(bytes, offset, length).toBytes();
  }

  private byte[] expect() {
    WireWriter request = StoreOp.EXPECT.request().int64(id).digest(digest);
    return request.varint(bytes.length).varint(frameBytes).toBytes();
  }

  private byte[] finish() {
    return StoreOp.FINISH.request().int64(id).toBytes();
  }

  private Map<Integer, CompletableFuture<byte[]>> callAll(List<Integer> nodes, byte[] request) {
    Map<Integer, CompletableFuture<byte[]>> answers = new HashMap<>();
    nodes.forEach(node -> answers.put(node, calls.call(node, request, meter)));
    return answers;
  }

  private final class Multicast implements Transmission {
    private final List<Integer> receivers;

    Multicast(List<Integer> receivers) {
      this.receivers = receivers;
    }

    @Override
    public List<Integer> receivers() {
      return receivers;
    }

    @Override
    public int priority() {
      return 0;
    }

    @Override
    public int frameCount() {
      return frameCount;
    }

    @Override
    public byte[] frame(int index) {
      return withFrames(new WireWriter().u8(StoreOp.SERVICE), index, 1);
    }
  }
}
