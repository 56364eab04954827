package carpool.exchange;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands each frame to its group. Frames can outrun the driver's word about their group, so a
 * bounded number wait for it. A frame that can't be used is dropped: its bytes will be pulled.
 */
final class FrameRouter {
  private static final Logger LOG = LoggerFactory.getLogger(FrameRouter.class);
  private static final long MOST_EARLY_BYTES = 16 << 20;
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private record Frame(long tapeOffset, byte[] coded) {
    long heapBytes() {
      return coded.length + FRAME_OVERHEAD_BYTES;
    }
  }

  private record Route(Digest stage, CodedGroup group) {}

  private final OpenFiles files = new OpenFiles();
  private final Map<Long, Route> routes = new HashMap<>();
  private final Map<Long, List<Frame>> early = new LinkedHashMap<>();
  private long earlyBytes;

  void onFrame(byte[] payload) {
    long groupId;
    Frame frame;
    try {
      WireReader in = new WireReader(payload);
      in.u8();
      groupId = in.int64();
      frame = new Frame(in.varint(), in.raw(in.remaining()));
    } catch (MalformedException e) {
      LOG.debug("Dropped a malformed frame", e);
      return;
    }
    Route route;
    synchronized (this) {
      route = routes.get(groupId);
      if (route == null) {
        hold(groupId, frame);
        return;
      }
    }
    deliver(route.group, frame);
  }

  void open(Digest stage, long groupId, CodedGroup group) {
    List<Frame> waiting;
    synchronized (this) {
      routes.put(groupId, new Route(stage, group));
      waiting = release(groupId);
    }
    waiting.forEach(frame -> deliver(group, frame));
  }

  synchronized void close(Digest stage) {
    routes.values().removeIf(route -> route.stage.equals(stage));
    files.close();
  }

  private void hold(long groupId, Frame frame) {
    early.computeIfAbsent(groupId, id -> new ArrayList<>()).add(frame);
    earlyBytes += frame.heapBytes();
    while (earlyBytes > MOST_EARLY_BYTES) {
      release(early.keySet().iterator().next());
    }
  }

  private List<Frame> release(long groupId) {
    List<Frame> frames = early.containsKey(groupId) ? early.remove(groupId) : List.of();
    earlyBytes -= frames.stream().mapToLong(Frame::heapBytes).sum();
    return frames;
  }

  private void deliver(CodedGroup group, Frame frame) {
    try {
      group.receive(frame.tapeOffset, frame.coded, files);
    } catch (IOException | MalformedException e) {
      LOG.debug("Dropped a frame", e);
    }
  }
}
