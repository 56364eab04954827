package carpool.shuffle.worker.rounds;

import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.shuffle.worker.storage.StageStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The rounds that are open on this node, by id. It hands each frame to its round. A list of sizes
 * can outrun the request that opens its round here, so a bounded number of those wait. Thread-safe.
 */
public final class Rounds {
  private static final long MAX_EARLY_BYTES = 4 << 20;
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final Map<Long, Round> open = new LinkedHashMap<>();
  private final Map<Long, List<WireReader>> early = new LinkedHashMap<>();
  private long earlyBytes;

  public void onFrame(byte[] payload) {
    if (payload.length <= FrameFormat.HEADER_BYTES) {
      return;
    }
    WireReader frame = new WireReader(payload);
    frame.u8();
    int kind = frame.u8();
    long id = frame.int64();
    Round round;
    synchronized (this) {
      round = open.get(id);
      if (round == null && kind == FrameFormat.SIZES) {
        hold(id, frame);
      }
    }
    if (round != null) {
      round.receive(kind, frame);
    }
  }

  /** Returns the round that has this id from now on: an earlier one, if it was opened twice. */
  public Round add(long id, Round round) {
    List<WireReader> waiting;
    synchronized (this) {
      if (open.putIfAbsent(id, round) != null) {
        return open.get(id);
      }
      waiting = release(id);
    }
    waiting.forEach(frame -> round.receive(FrameFormat.SIZES, frame));
    return round;
  }

  public synchronized Optional<Round> find(long id) {
    return Optional.ofNullable(open.get(id));
  }

  /** Throws if the round is not open here, as after the daemon has restarted. */
  public Round get(long id) {
    return find(id)
        .orElseThrow(
            () -> new RefusedException(RefusedException.UNEXPECTED, "the round is not open here"));
  }

  /** The ids of a stage's rounds. */
  public synchronized List<Long> of(StageStore stage) {
    return open.keySet().stream().filter(id -> open.get(id).belongsTo(stage)).toList();
  }

  public void close(long id) {
    Round round;
    synchronized (this) {
      round = open.remove(id);
      release(id);
    }
    if (round != null) {
      round.close();
    }
  }

  private void hold(long id, WireReader frame) {
    early.computeIfAbsent(id, key -> new ArrayList<>()).add(frame);
    earlyBytes += heapBytes(frame);
    while (earlyBytes > MAX_EARLY_BYTES) {
      release(early.keySet().iterator().next());
    }
  }

  private List<WireReader> release(long id) {
    List<WireReader> frames = early.containsKey(id) ? early.remove(id) : List.of();
    earlyBytes -= frames.stream().mapToLong(Rounds::heapBytes).sum();
    return frames;
  }

  private static long heapBytes(WireReader frame) {
    return frame.remaining() + FRAME_OVERHEAD_BYTES;
  }
}
