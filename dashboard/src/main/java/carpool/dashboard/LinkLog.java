package carpool.dashboard;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One node's running totals of {@link LinkUse} over time. Its size is bounded: old samples grow
 * sparser, which loses detail but no bytes. It owns no clock. Thread-safe.
 */
public final class LinkLog {
  static final int MAX_SAMPLES = 2048;

  private final NavigableMap<Long, LinkUse> totals = new TreeMap<>();

  /**
   * @throws MalformedException unless the bytes came from {@link #encode}
   */
  public static LinkLog decode(byte[] bytes) {
    LinkLog log = new LinkLog();
    for (WireReader in = new WireReader(bytes); in.remaining() > 0; ) {
      log.add(in.varint(), LinkUse.read(in));
    }
    return log;
  }

  public synchronized byte[] encode() {
    WireWriter out = new WireWriter();
    totals.forEach((millis, total) -> total.write(out.varint(millis)));
    return out.toBytes();
  }

  /** Ignores a sample that is not the newest, as after the clock was set back. */
  public synchronized void add(long millis, LinkUse total) {
    if (millis <= latestMillis()) {
      return;
    }
    // The two ends of an idle stretch say all there is to say of it.
    var previous = totals.lowerEntry(latestMillis());
    if (previous != null && total.equals(previous.getValue()) && total.equals(latest())) {
      totals.pollLastEntry();
    }
    totals.put(millis, total);
    if (totals.size() > MAX_SAMPLES) {
      List<Long> times = List.copyOf(totals.keySet());
      for (int i = 1; i < MAX_SAMPLES / 2; i += 2) {
        totals.remove(times.get(i));
      }
    }
  }

  public synchronized LinkUse latest() {
    return totals.isEmpty() ? LinkUse.NONE : totals.lastEntry().getValue();
  }

  /** -1 while there are no samples. */
  synchronized long latestMillis() {
    return totals.isEmpty() ? -1 : totals.lastKey();
  }

  /** Interpolated between samples, and level before the first and after the last. */
  synchronized LinkUse at(long millis) {
    var before = totals.floorEntry(millis);
    var after = totals.higherEntry(millis);
    if (after == null) {
      return latest();
    }
    if (before == null) {
      return after.getValue();
    }
    double part = (millis - before.getKey()) / (double) (after.getKey() - before.getKey());
    return before.getValue().plus(after.getValue().since(before.getValue()).times(part));
  }
}
