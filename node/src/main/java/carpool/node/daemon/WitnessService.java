package carpool.node.daemon;

import carpool.link.CallHandler;
import carpool.link.RefusedException;
import carpool.metadata.client.Witnesses;
import carpool.metadata.common.UnavailableException;
import carpool.node.store.StoreClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Answers {@link Witnesses} with a stamp that is raised after their request has arrived. Requests
 * that arrive while one stamp is being written share the next.
 */
final class WitnessService implements CallHandler {
  private final BooleanSupplier stamper;
  private final Executor thread;
  private CompletableFuture<byte[]> next;

  /**
   * @param stamper raises the stamp, and returns whether the new one is on the disk
   */
  WitnessService(BooleanSupplier stamper, Executor thread) {
    this.stamper = stamper;
    this.thread = thread;
  }

  @Override
  public synchronized CompletableFuture<byte[]> handle(byte[] request) {
    if (next == null) {
      next = CompletableFuture.supplyAsync(this::stamp, thread);
    }
    return next;
  }

  private byte[] stamp() {
    synchronized (this) {
      next = null;
    }
    try {
      if (stamper.getAsBoolean()) {
        return new byte[0];
      }
      throw new RefusedException(StoreClient.DISK_ERROR, "the node cannot write its stamp");
    } catch (UnavailableException e) {
      throw new RefusedException(StoreClient.GONE, e.getMessage());
    }
  }
}
