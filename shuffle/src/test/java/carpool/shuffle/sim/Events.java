package carpool.shuffle.sim;

import carpool.link.Digest;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;

/** Simulated time, and the one source of chance. Events that are due together run in order. */
final class Events {
  private record Event(long atMillis, long number, Runnable action) {}

  final Random random;

  private final PriorityQueue<Event> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::number));
  private final Digest.Hasher trace = Digest.hasher();
  private long nowMillis;
  private long scheduled;

  Events(long seed) {
    random = new Random(Digest.hasher().putLong(seed).putString("events").finish().low());
  }

  long nowMillis() {
    return nowMillis;
  }

  long count() {
    return scheduled - queue.size();
  }

  void after(long delayMillis, Runnable action) {
    queue.add(new Event(nowMillis + delayMillis, scheduled++, action));
  }

  void runNext() {
    Event event = queue.remove();
    nowMillis = event.atMillis;
    trace.putLong(nowMillis).putLong(event.number);
    event.action.run();
  }

  boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** A copy with one bit flipped, at or after the position given if there is one. */
  byte[] flipBit(byte[] bytes, int from) {
    byte[] copy = bytes.clone();
    if (from < copy.length) {
      copy[random.nextInt(from, copy.length)] ^= (byte) (1 << random.nextInt(8));
    }
    return copy;
  }

  byte[] traced(byte[] message) {
    trace.put(message, 0, message.length);
    return message;
  }

  /** A digest of every event's time and of every message so far. */
  Digest trace() {
    return trace.finish();
  }
}
