package carpool.shuffle.worker;

import carpool.shuffle.protocol.MapReport;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Hands a task's finished map outputs to its daemon several at a time, since a call costs as much
 * as mapping a small chunk. The task may report them once {@link #close} has returned. Thread-safe.
 */
public final class OutputHandover implements Closeable {
  private final Consumer<List<MapOutputWriter>> daemon;
  private final Executor soon;
  private final List<MapOutputWriter> waiting = new ArrayList<>();
  private RuntimeException failure;
  private boolean hasThrown;

  /**
   * @param soon runs a task after the longest time that an output may wait
   */
  OutputHandover(Consumer<List<MapOutputWriter>> daemon, Executor soon) {
    this.daemon = daemon;
    this.soon = soon;
  }

  /** Completes the output, and takes over its file. Throws if the daemon refused an earlier one. */
  public MapReport add(int input, MapOutputWriter output, int maxRidingBytes) throws IOException {
    MapReport report = output.finish(input).withRows(output.rowsUpTo(maxRidingBytes));
    synchronized (this) {
      throwIfFailed();
      if (waiting.isEmpty()) {
        soon.execute(this::handOver);
      }
      waiting.add(output);
      output.detach();
    }
    return report;
  }

  private synchronized void handOver() {
    try {
      if (failure == null && !waiting.isEmpty()) {
        daemon.accept(waiting);
        waiting.clear();
      }
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  /** Only once, since an exception cannot suppress itself. */
  private void throwIfFailed() {
    if (failure != null && !hasThrown) {
      hasThrown = true;
      throw failure;
    }
  }

  /** Hands over the rest, or else deletes them and throws. */
  @Override
  public synchronized void close() throws IOException {
    handOver();
    for (MapOutputWriter refused : waiting) {
      refused.deleteFile();
    }
    throwIfFailed();
  }
}
