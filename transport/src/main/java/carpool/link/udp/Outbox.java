package carpool.link.udp;

import carpool.link.Frames;
import carpool.link.Header;
import carpool.link.Meter;
import carpool.link.Transmission;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds transmissions in order of priority, and makes their frames just ahead of the sender. It has
 * a thread of its own, because making a frame reads the disk. Thread-safe.
 */
final class Outbox {
  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);

  /** Also the most that an urgent transmission waits behind. */
  private static final int READY_BYTES = 128 << 10;

  /** What an empty frame counts for, so that the number of ready frames is bounded too. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private static final class Entry {
    final Transmission transmission;
    final List<Integer> receivers;
    final Progress progress;
    final int priority;
    final int frameCount;
    long arrival;
    int framesMade;

    Entry(Transmission transmission, Progress progress) {
      this.transmission = transmission;
      receivers = List.copyOf(transmission.receivers());
      this.progress = progress;
      priority = transmission.priority();
      frameCount = transmission.frameCount();
    }
  }

  private final int maxPayloadBytes;
  private final Runnable onReady;
  private final Executor completions;
  private final Set<CompletableFuture<Void>> unfinished = ConcurrentHashMap.newKeySet();
  private final Queue<Entry> entries =
      new PriorityQueue<>(
          Comparator.<Entry>comparingInt(entry -> entry.priority)
              .thenComparingLong(entry -> entry.arrival));
  private final Queue<Frame> ready = new ArrayDeque<>();
  private int readyBytes;
  private long arrivals;
  private boolean closed;

  /**
   * @param onReady told when {@link #poll} has a frame again
   * @param completions completes the results of {@link #add}
   */
  Outbox(int maxPayloadBytes, Runnable onReady, Executor completions) {
    this.completions = completions;
    this.maxPayloadBytes = maxPayloadBytes;
    this.onReady = onReady;
  }

  /** As {@link Frames#send}. */
  CompletableFuture<Void> add(Transmission transmission, Meter meter) {
    Entry entry = new Entry(transmission, new Progress(meter, completions));
    if (entry.receivers.stream().anyMatch(node -> node < 0 || node > Header.MAX_NODE)) {
      throw new IllegalArgumentException("a frame cannot name the receivers " + entry.receivers);
    }
    CompletableFuture<Void> result = entry.progress.result;
    synchronized (this) {
      if (closed || entry.frameCount <= 0 || entry.receivers.isEmpty()) {
        return CompletableFuture.completedFuture(null);
      }
      entry.arrival = arrivals++;
      entries.add(entry);
      unfinished.add(result);
      if (readyBytes < READY_BYTES / 2) {
        notifyAll();
      }
    }
    result.whenComplete((done, cancelled) -> unfinished.remove(result));
    return result;
  }

  /** Null if no frame is ready. */
  synchronized Frame poll() {
    Frame frame = ready.poll();
    if (frame != null) {
      readyBytes -= weight(frame);
      if (readyBytes < READY_BYTES / 2 && !entries.isEmpty()) {
        notifyAll();
      }
    }
    return frame;
  }

  /** Makes frames until closed. */
  void run() {
    try {
      for (Entry entry = awaitWork(); entry != null; entry = awaitWork()) {
        if (!entry.progress.isAbandoned() && makeFrame(entry)) {
          requeue(entry);
        } else {
          entry.progress.release();
        }
      }
    } catch (InterruptedException e) {
      close();
    }
  }

  /** Gives up every transmission, also those whose frames are in flight. */
  void close() {
    synchronized (this) {
      closed = true;
      entries.clear();
      notifyAll();
    }
    unfinished.forEach(result -> result.complete(null));
  }

  private synchronized Entry awaitWork() throws InterruptedException {
    while (!closed && (entries.isEmpty() || readyBytes >= READY_BYTES)) {
      wait();
    }
    return closed ? null : entries.remove();
  }

  private synchronized void requeue(Entry entry) {
    entries.add(entry);
  }

  /** Returns whether the transmission has more. */
  private boolean makeFrame(Entry entry) {
    try {
      byte[] payload = entry.transmission.frame(entry.framesMade++);
      if (payload.length > maxPayloadBytes) {
        throw new IllegalArgumentException("a frame of " + payload.length + " bytes is too long");
      }
      offer(new Frame(entry.progress, entry.receivers, payload));
      return entry.framesMade < entry.frameCount;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Giving up a transmission to {}: {}", entry.receivers, e.toString());
      return false;
    }
  }

  private synchronized void offer(Frame frame) {
    frame.progress().hold();
    ready.add(frame);
    readyBytes += weight(frame);
    if (ready.size() == 1 && !closed) {
      onReady.run();
    }
  }

  private static int weight(Frame frame) {
    return frame.payload().length + FRAME_OVERHEAD_BYTES;
  }
}
