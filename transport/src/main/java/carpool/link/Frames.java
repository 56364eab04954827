package carpool.link;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Best-effort multicast. A frame crosses the link once for all of its receivers, and may be lost,
 * reordered or duplicated. Thread-safe.
 */
public interface Frames {
  /** The most that one frame can carry. */
  int maxPayloadBytes();

  /** False if each receiver of a frame is sent a datagram of its own. */
  default boolean usesMulticast() {
    return true;
  }

  /** Up to this many receivers cost the link no more than one does. */
  default int mostReceiversAtOnce() {
    return 1;
  }

  /**
   * The block of nodes that this one is in. A frame whose receivers lie in at most two blocks is
   * heard only by those blocks, so a sender should not let frames for other blocks share it. The
   * answer can change when the pool gains or loses nodes, and two nodes may then disagree.
   */
  default int blockOf(int node) {
    return 0;
  }

  /**
   * Runs a short task once the handler has been given the frames that have reached this node. On a
   * busy machine that can be long after their senders were done.
   */
  default void afterArrivals(Runnable task) {
    task.run();
  }

  /** The most that fits one packet to these receivers, or to some of them: a crowd takes room. */
  default int maxPayloadBytes(List<Integer> receivers) {
    return maxPayloadBytes() - Header.excessBytes(receivers);
  }

  /**
   * Queues a transmission, without blocking. The result always completes normally, once every frame
   * was acknowledged or given up. That is no promise of delivery: receivers must pull what they
   * miss. Cancelling the result stops the transmission.
   *
   * @param meter is given the wire bytes of the frames, their repairs and their acknowledgements
   */
  CompletableFuture<Void> send(Transmission transmission, Meter meter);
}
