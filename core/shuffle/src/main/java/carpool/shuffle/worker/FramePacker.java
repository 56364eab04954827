package carpool.shuffle.worker;

import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.Transmission;
import carpool.link.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;

/**
 * Turns records into transmissions. A datagram's headers cost about 100 bytes, and many records are
 * not much longer, so a record that does not fill a frame shares one with others. Not thread-safe.
 */
final class FramePacker {
  /** Looking further back for room would take a time that grows as the square of the records. */
  private static final int MAX_OPEN_FRAMES = 32;

  /** A multicast address reaches this many blocks of nodes. See {@link Frames#blockOf}. */
  private static final int BLOCKS_OF_AN_ADDRESS = 2;

  /** It is written only when the link has room for its frame, since that may read the disk. */
  interface Record {
    /** Returns how many of the bytes that it wrote are rows, and not headers. */
    int writeTo(WireWriter frame) throws IOException;
  }

  private static final class OpenFrame {
    final List<Record> records = new ArrayList<>();
    List<Integer> receivers = List.of();
    int bytes;
  }

  private final Frames link;
  private final int kind;
  private final long round;
  private final int priority;
  private final Meter meter;
  private final List<OpenFrame> open = new ArrayList<>();
  private final Queue<Transmission> ready = new ArrayDeque<>();

  /**
   * @param kind of the records, from {@link FrameFormat}
   * @param meter is told which bytes are headers
   */
  FramePacker(Frames link, int kind, long round, int priority, Meter meter) {
    this.link = link;
    this.kind = kind;
    this.round = round;
    this.priority = priority;
    this.meter = meter;
  }

  /** How many bytes of records fit in one frame to these receivers. */
  int room(List<Integer> receivers) {
    return link.maxPayloadBytes(receivers) - FrameFormat.HEADER_BYTES;
  }

  /** Adds records that each fill a frame. */
  void addFull(List<Integer> receivers, int count, IntFunction<Record> records) {
    if (count > 0) {
      ready.add(new Packed(receivers, count, index -> List.of(records.apply(index))));
    }
  }

  /** Adds a record of at most this many bytes to the frame that gains the fewest receivers. */
  void add(List<Integer> receivers, int bytes, Record record) {
    OpenFrame best = null;
    List<Integer> bestReceivers = receivers;
    int fewestGained = Integer.MAX_VALUE;
    int maxBytes = room(receivers) - bytes;
    for (int i = open.size() - 1; i >= 0 && fewestGained > 0; i--) {
      OpenFrame frame = open.get(i);
      if (frame.bytes <= maxBytes) {
        List<Integer> union = union(frame.receivers, receivers);
        int gained = union.size() - frame.receivers.size();
        boolean isSame = gained == 0 && union.size() == receivers.size();
        if (gained < fewestGained && (isSame || costsOneDatagram(union))) {
          best = frame;
          bestReceivers = union;
          fewestGained = gained;
        }
      }
    }
    if (best == null) {
      best = new OpenFrame();
      open.add(best);
    }
    best.records.add(record);
    best.receivers = bestReceivers;
    best.bytes += bytes;
    if (open.size() > MAX_OPEN_FRAMES) {
      close(open.remove(0));
    }
  }

  private static List<Integer> union(List<Integer> some, List<Integer> others) {
    List<Integer> union = new ArrayList<>(some);
    for (Integer other : others) {
      if (!some.contains(other)) {
        union.add(other);
      }
    }
    return union;
  }

  private boolean costsOneDatagram(List<Integer> receivers) {
    return receivers.size() <= link.mostReceiversAtOnce()
        && receivers.stream().mapToInt(link::blockOf).distinct().count() <= BLOCKS_OF_AN_ADDRESS;
  }

  /** No more records will come, so the frames that are not full are ready too. */
  void flush() {
    open.forEach(this::close);
    open.clear();
  }

  private void close(OpenFrame frame) {
    ready.add(new Packed(frame.receivers, 1, index -> frame.records));
  }

  /** Null if none is ready. */
  Transmission poll() {
    return ready.poll();
  }

  private final class Packed implements Transmission {
    private final List<Integer> receivers;
    private final int frameCount;
    private final IntFunction<List<Record>> recordsByFrame;

    Packed(List<Integer> receivers, int frameCount, IntFunction<List<Record>> recordsByFrame) {
      this.receivers = receivers;
      this.frameCount = frameCount;
      this.recordsByFrame = recordsByFrame;
    }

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
      WireWriter out = FrameFormat.begin(kind, round, link.maxPayloadBytes());
      int rowBytes = 0;
      for (Record record : recordsByFrame.apply(index)) {
        rowBytes += record.writeTo(out);
      }
      meter.countAsFrameHeader(out.size() - rowBytes);
      return out.toBytes();
    }
  }
}
