package carpool.shuffle.worker.rounds;

import carpool.shuffle.worker.storage.FileReader;
import carpool.shuffle.worker.storage.Inbox;
import carpool.shuffle.worker.storage.PageBuffer;
import carpool.shuffle.worker.storage.Region;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** One pass of a round on this node: where its bytes are read from and put. Thread-safe. */
final class Pass {
  private final AtomicLong receivedBytes = new AtomicLong();
  private volatile FileReader mapOutputs;

  /** Null unless the pass has been loaded. */
  private volatile PageBuffer buffer;

  private volatile boolean takesFrames = true;

  Pass(FileReader disk) {
    this.mapOutputs = disk;
  }

  /** From now on it works in memory, as far as there is room. */
  void use(PageBuffer memory, Prefetch prefetched) {
    mapOutputs = prefetched;
    buffer = memory;
  }

  FileReader mapOutputs() {
    return mapOutputs;
  }

  /** A place for a unit: in the pass's buffer if it has room, and otherwise in the inbox's file. */
  Region allocate(long length, Inbox inbox) {
    PageBuffer memory = buffer;
    OptionalLong position = memory == null ? OptionalLong.empty() : memory.allocate(length);
    return position.isPresent()
        ? new Region(memory, position.getAsLong(), length)
        : inbox.allocate(length);
  }

  /** Whether another pass has taken its buffer, and with that the units that had arrived. */
  boolean isEvicted() {
    PageBuffer memory = buffer;
    return memory != null && memory.isReleased();
  }

  /** How many bytes of this node's own units have come in frames. */
  long receivedBytes() {
    return receivedBytes.get();
  }

  void addReceived(long bytes) {
    receivedBytes.addAndGet(bytes);
  }

  boolean takesFrames() {
    return takesFrames;
  }

  void refuseFrames() {
    takesFrames = false;
  }
}
