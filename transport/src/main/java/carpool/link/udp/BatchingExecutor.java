package carpool.link.udp;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Collects the tasks of one I/O thread, and hands them on together. Waking a thread for each frame
 * would take more processor time than encrypting the frame does.
 */
final class BatchingExecutor implements Executor {
  private final BooleanSupplier isIoThread;
  private final Executor workers;
  private List<Runnable> batch = new ArrayList<>();

  BatchingExecutor(BooleanSupplier isIoThread, Executor workers) {
    this.isIoThread = isIoThread;
    this.workers = workers;
  }

  /** A task from any other thread is handed on at once. */
  @Override
  public void execute(Runnable task) {
    if (isIoThread.getAsBoolean()) {
      batch.add(task);
    } else {
      workers.execute(task);
    }
  }

  /** Call on the I/O thread, before it waits. */
  void flush() {
    if (!batch.isEmpty()) {
      List<Runnable> tasks = batch;
      batch = new ArrayList<>();
      workers.execute(() -> tasks.forEach(Runnable::run));
    }
  }
}
