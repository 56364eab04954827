package carpool.shuffle.worker;

import carpool.link.Frames;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.link.Transmission;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that one {@link Request.Code} gave a node, as frames. A frame is the wave's id and
 * then spans, each a part of one group's tape. A datagram's headers cost about 90 bytes, and a
 * small stage has hundreds of stretches not much longer: so what does not fill a frame shares one.
 */
final class Wave {
  private static final Logger LOG = LoggerFactory.getLogger(Wave.class);

  /** The service and the wave's id. */
  private static final int FRAME_HEADER_BYTES = 1 + Long.BYTES;

  /** The group's number, the offset on its tape and the length. */
  private static final int MAX_SPAN_HEADER_BYTES = 5 + 7 + 3;

  /** Looking further back for room would take a time that grows as the square of the groups. */
  private static final int MAX_OPEN_FRAMES = 32;

  private record Span(int group, long tapeOffset, int length) {}

  private static final class SharedFrame {
    final List<Span> spans = new ArrayList<>();
    final Set<Integer> receivers = new TreeSet<>();
    int bytes;

    long receiversWith(List<Integer> more) {
      return receivers.size() + more.stream().filter(node -> !receivers.contains(node)).count();
    }
  }

  private final long id;
  private final SortedMap<Integer, CodedGroup> groups;

  /**
   * @param groups by number
   */
  Wave(long id, SortedMap<Integer, CodedGroup> groups) {
    this.id = id;
    this.groups = groups;
  }

  /** This node's stretch of every group. */
  List<Transmission> transmissions(int priority, Frames link, OpenFiles files, Meter meter) {
    int room = link.maxPayloadBytes() - FRAME_HEADER_BYTES;
    int spanBytes = room - MAX_SPAN_HEADER_BYTES;
    List<Transmission> all = new ArrayList<>();
    List<SharedFrame> shared = new ArrayList<>();
    for (Map.Entry<Integer, CodedGroup> entry : groups.entrySet()) {
      int number = entry.getKey();
      CodedGroup group = entry.getValue();
      List<Integer> receivers = group.receivers();
      long length = receivers.isEmpty() ? 0 : group.end() - group.start();
      int fullFrames = Math.toIntExact(length / spanBytes);
      int rest = (int) (length % spanBytes);
      if (fullFrames > 0) {
        IntFunction<List<Span>> spans =
            index -> List.of(new Span(number, group.start() + (long) index * spanBytes, spanBytes));
        all.add(transmission(receivers, priority, fullFrames, spans, files, meter));
      }
      if (rest > 0) {
        int bytes = MAX_SPAN_HEADER_BYTES + rest;
        SharedFrame frame = seat(shared, receivers, link.mostReceiversAtOnce(), room - bytes);
        frame.spans.add(new Span(number, group.end() - rest, rest));
        frame.receivers.addAll(receivers);
        frame.bytes += bytes;
      }
    }
    for (SharedFrame frame : shared) {
      List<Integer> receivers = List.copyOf(frame.receivers);
      all.add(transmission(receivers, priority, 1, index -> frame.spans, files, meter));
    }
    return all;
  }

  /** The frame with room that would gain the fewest receivers, or else a new one. */
  private static SharedFrame seat(
      List<SharedFrame> frames, List<Integer> receivers, int mostReceivers, int mostBytes) {
    SharedFrame best = null;
    long fewestGained = Long.MAX_VALUE;
    int first = Math.max(0, frames.size() - MAX_OPEN_FRAMES);
    for (SharedFrame frame : frames.subList(first, frames.size())) {
      long count = frame.receiversWith(receivers);
      long gained = count - frame.receivers.size();
      if (frame.bytes <= mostBytes && count <= mostReceivers && gained < fewestGained) {
        best = frame;
        fewestGained = gained;
      }
    }
    if (best == null) {
      best = new SharedFrame();
      frames.add(best);
    }
    return best;
  }

  private Transmission transmission(
      List<Integer> receivers,
      int priority,
      int frameCount,
      IntFunction<List<Span>> spansByFrame,
      OpenFiles files,
      Meter meter) {
    return new Transmission() {
      @Override
      public List<Integer> receivers() {
        return receivers;
      }

      @Override
      public int priority() {
        return priority;
      }

      @Override
      public int frameCount() {
        return frameCount;
      }

      @Override
      public byte[] frame(int index) throws IOException {
        WireWriter out = new WireWriter().u8(ShuffleWorker.SERVICE).int64(id);
        int codedBytes = 0;
        for (Span span : spansByFrame.apply(index)) {
          byte[] coded = groups.get(span.group).encode(span.tapeOffset, span.length, files);
          out.varint(span.group).varint(span.tapeOffset).bytes(coded);
          codedBytes += coded.length;
        }
        meter.countAsFrameHeader(out.size() - codedBytes);
        return out.toBytes();
      }
    };
  }

  /** Takes a frame's spans, but for other nodes' groups. What can't be used will be pulled. */
  void receive(WireReader spans, OpenFiles files) {
    try {
      while (spans.remaining() > 0) {
        CodedGroup group = groups.get(spans.varint32());
        long tapeOffset = spans.varint();
        if (group == null) {
          spans.skip(spans.varint32());
        } else {
          group.receive(tapeOffset, spans.bytes(), files);
        }
      }
    } catch (IOException | MalformedException e) {
      LOG.debug("Dropped a frame", e);
    }
  }
}
