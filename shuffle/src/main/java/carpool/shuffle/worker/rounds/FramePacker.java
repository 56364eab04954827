package carpool.shuffle.worker.rounds;

import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.Transmission;
import carpool.link.WireWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Turns records into transmissions. A datagram's headers cost about 100 bytes, and many records are
 * not much longer, so a record that does not fill a frame shares one with others. Not thread-safe.
 *
 * <p>Without multicast, a small record is copied into a frame for each of its receivers. On a wide
 * pod hardly two records have the same receivers, so each would otherwise take four datagrams.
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

    /** The part of {@link #bytes} that repeats a record which is also in another node's frame. */
    int extraCopyBytes;
  }

  /** A record that is in several frames, and is encoded only for the first that is made. */
  private static final class CopiedRecord implements Record {
    private final Record record;
    private byte[] bytes;
    private int rowBytes;

    CopiedRecord(Record record) {
      this.record = record;
    }

    @Override
    public synchronized int writeTo(WireWriter frame) throws IOException {
      if (bytes == null) {
        WireWriter out = new WireWriter();
        rowBytes = record.writeTo(out);
        bytes = out.toBytes();
      }
      frame.raw(bytes, 0, bytes.length);
      return rowBytes;
    }
  }

  private final Frames link;
  private final int kind;
  private final long round;
  private final int priority;
  private final Meter meter;
  private final List<OpenFrame> open = new ArrayList<>();
  private final Map<Integer, OpenFrame> openByReceiver = new LinkedHashMap<>();
  private final Queue<Packed> ready = new ArrayDeque<>();

  /**
   * @param kind of the records, from {@link FrameFormat}
   * @param meter is told all that is sent, and which bytes are headers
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
      ready.add(new Packed(receivers, count, 0, index -> List.of(records.apply(index))));
    }
  }

  /** Adds a record of at most this many bytes to the frame that gains the fewest receivers. */
  void add(List<Integer> receivers, int bytes, Record record) {
    if (!link.usesMulticast() && bytes <= room(receivers) / 2) {
      addCopies(receivers, bytes, new CopiedRecord(record));
      return;
    }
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

  private void addCopies(List<Integer> receivers, int bytes, Record record) {
    for (int i = 0; i < receivers.size(); i++) {
      Integer receiver = receivers.get(i);
      OpenFrame frame = openByReceiver.get(receiver);
      if (frame == null || frame.bytes + bytes > room(frame.receivers)) {
        if (frame != null) {
          close(frame);
        }
        frame = new OpenFrame();
        frame.receivers = List.of(receiver);
        openByReceiver.put(receiver, frame);
      }
      frame.records.add(record);
      frame.bytes += bytes;
      frame.extraCopyBytes += i == 0 ? 0 : bytes;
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
    openByReceiver.values().forEach(this::close);
    openByReceiver.clear();
  }

  private void close(OpenFrame frame) {
    double extraCopyShare = frame.extraCopyBytes / (double) Math.max(1, frame.bytes);
    ready.add(new Packed(frame.receivers, 1, extraCopyShare, index -> frame.records));
  }

  /** Null if none is ready. */
  Packed poll() {
    return ready.poll();
  }

  final class Packed implements Transmission {
    private final List<Integer> receivers;
    private final int frameCount;
    private final double extraCopyShare;
    private final IntFunction<List<Record>> recordsByFrame;

    private Packed(
        List<Integer> receivers,
        int frameCount,
        double extraCopyShare,
        IntFunction<List<Record>> recordsByFrame) {
      this.receivers = receivers;
      this.frameCount = frameCount;
      this.extraCopyShare = extraCopyShare;
      this.recordsByFrame = recordsByFrame;
    }

    /** Sends it. Copies of records count as extra, with their share of all that the frame cost. */
    CompletableFuture<Void> send() {
      if (extraCopyShare == 0) {
        return link.send(this, meter);
      }
      Meter own = new Meter(meter);
      return link.send(this, own)
          .whenComplete(
              (sent, cancelled) -> {
                meter.countAsFrameHeader(own.frameHeaderBytes());
                meter.countAsExtraCopy((long) (own.bytes() * extraCopyShare));
              });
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
