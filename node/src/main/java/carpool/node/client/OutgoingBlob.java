package carpool.node.client;

import carpool.link.Digest;
import carpool.link.Frames;
import carpool.link.Transmission;
import carpool.link.WireWriter;
import carpool.node.store.Gap;
import carpool.node.store.Offer;
import carpool.node.store.Reply;
import carpool.node.store.StoreOp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A blob on its way from a client, and how far it has got: each node that it is meant for is still
 * lacking frames, has stored it, or has failed. It does no I/O. Not thread-safe.
 */
public final class OutgoingBlob {
  /** The service, the upload and the longest index. */
  private static final int FRAME_HEADER_BYTES = 1 + 8 + 5;

  private final ByteBuffer bytes;
  private final Offer offer;
  private final Map<Integer, BitSet> lacking = new TreeMap<>();
  private final List<Integer> stored = new ArrayList<>();
  private final Map<Integer, RuntimeException> failures = new TreeMap<>();

  /**
   * @param audience the most nodes that one frame will name
   */
  public OutgoingBlob(ByteBuffer bytes, Frames frames, List<Integer> audience) {
    this.bytes = bytes.slice();
    int frameBytes = frames.maxPayloadBytes(audience) - FRAME_HEADER_BYTES;
    this.offer = new Offer(digestOf(this.bytes), bytes.remaining(), frameBytes);
  }

  Offer offer() {
    return offer;
  }

  List<Integer> lacking() {
    return List.copyOf(lacking.keySet());
  }

  List<Integer> stored() {
    return List.copyOf(stored);
  }

  public Map<Integer, RuntimeException> failures() {
    return failures;
  }

  public void sendTo(int node) {
    note(node, Reply.wanting(List.of(new Gap(0, offer.frameCount()))));
  }

  void note(int node, Reply reply) {
    if (reply.refusal() != null) {
      noteFailure(node, reply.refusal());
    } else if (reply.gaps().isEmpty()) {
      noteStored(node);
    } else {
      BitSet frames = new BitSet();
      for (Gap gap : reply.gaps()) {
        int end = (int) Math.min(offer.frameCount(), (long) gap.firstFrame() + gap.frames());
        frames.set(Math.min(gap.firstFrame(), end), end);
      }
      lacking.put(node, frames);
    }
  }

  void noteStored(int node) {
    lacking.remove(node);
    stored.add(node);
  }

  void noteFailure(int node, RuntimeException failure) {
    lacking.remove(node);
    failures.put(node, failure);
  }

  int framesLacking(int node) {
    return lacking.containsKey(node) ? lacking.get(node).cardinality() : 0;
  }

  /** The frames that any node lacks, for those nodes. */
  Optional<Transmission> allFrames() {
    BitSet wanted = new BitSet();
    lacking.values().forEach(wanted::or);
    return transmission(wanted);
  }

  /** The frames that several nodes lack, for those nodes. */
  Optional<Transmission> sharedFrames() {
    BitSet seen = new BitSet();
    BitSet shared = new BitSet();
    for (BitSet frames : lacking.values()) {
      frames.stream().filter(seen::get).forEach(shared::set);
      seen.or(frames);
    }
    return transmission(shared);
  }

  /** What the node lacks, in stretches that each fit a call. */
  List<Gap> windows(int node) {
    int mostFrames = Math.max(1, StoreOp.WINDOW_BYTES / offer.frameBytes());
    BitSet frames = lacking.get(node);
    List<Gap> windows = new ArrayList<>();
    for (int first = frames.nextSetBit(0); first >= 0; ) {
      int count = Math.min(mostFrames, frames.nextClearBit(first) - first);
      windows.add(new Gap(first, count));
      first = frames.nextSetBit(first + count);
    }
    return windows;
  }

  byte[] fill(Gap window) {
    return withFrames(StoreOp.FILL.request(), window.firstFrame(), window.frames());
  }

  private Optional<Transmission> transmission(BitSet frames) {
    List<Integer> receivers =
        lacking.keySet().stream().filter(node -> lacking.get(node).intersects(frames)).toList();
    int[] indices = frames.stream().toArray();
    if (receivers.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Transmission() {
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
            return indices.length;
          }

          @Override
          public byte[] frame(int index) {
            return withFrames(new WireWriter().u8(StoreOp.SERVICE), indices[index], 1);
          }
        });
  }

  private byte[] withFrames(WireWriter header, int first, int count) {
    int offset = first * offer.frameBytes();
    int length = Math.min(count * offer.frameBytes(), bytes.limit() - offset);
    byte[] frames = new byte[length];
    bytes.get(offset, frames);
    return header.int64(offer.upload()).varint(first).raw(frames, 0, length).toBytes();
  }

  private static Digest digestOf(ByteBuffer bytes) {
    if (bytes.hasArray()) {
      return Digest.of(bytes.array(), bytes.arrayOffset(), bytes.limit());
    }
    Digest.Hasher hasher = Digest.hasher();
    byte[] block = new byte[1 << 16];
    for (int offset = 0; offset < bytes.limit(); offset += block.length) {
      int length = Math.min(block.length, bytes.limit() - offset);
      bytes.get(offset, block, 0, length);
      hasher.put(block, 0, length);
    }
    return hasher.finish();
  }
}
