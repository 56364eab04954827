package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.link.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands each frame to its wave. Frames can outrun the driver's word about their wave, so a bounded
 * number wait for it. A frame that can't be used is dropped: its bytes will be pulled.
 */
final class FrameRouter {
  private static final long MAX_EARLY_BYTES = 16 << 20;
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private record Route(Digest stage, Wave wave) {}

  private final OpenFiles files = new OpenFiles();
  private final Map<Long, Route> routes = new HashMap<>();
  private final Map<Long, List<WireReader>> early = new LinkedHashMap<>();
  private long earlyBytes;

  void onFrame(byte[] payload) {
    if (payload.length <= 1 + Long.BYTES) {
      return;
    }
    WireReader frame = new WireReader(payload);
    frame.u8();
    long waveId = frame.int64();
    Route route;
    synchronized (this) {
      route = routes.get(waveId);
      if (route == null) {
        hold(waveId, frame);
        return;
      }
    }
    route.wave.receive(frame, files);
  }

  void open(Digest stage, long waveId, Wave wave) {
    List<WireReader> waiting;
    synchronized (this) {
      routes.put(waveId, new Route(stage, wave));
      waiting = release(waveId);
    }
    waiting.forEach(frame -> wave.receive(frame, files));
  }

  synchronized void close(Digest stage) {
    routes.values().removeIf(route -> route.stage.equals(stage));
    files.close();
  }

  private void hold(long waveId, WireReader frame) {
    early.computeIfAbsent(waveId, id -> new ArrayList<>()).add(frame);
    earlyBytes += heapBytes(frame);
    while (earlyBytes > MAX_EARLY_BYTES) {
      release(early.keySet().iterator().next());
    }
  }

  private List<WireReader> release(long waveId) {
    List<WireReader> frames = early.containsKey(waveId) ? early.remove(waveId) : List.of();
    earlyBytes -= frames.stream().mapToLong(FrameRouter::heapBytes).sum();
    return frames;
  }

  private static long heapBytes(WireReader frame) {
    return frame.remaining() + FRAME_OVERHEAD_BYTES;
  }
}
