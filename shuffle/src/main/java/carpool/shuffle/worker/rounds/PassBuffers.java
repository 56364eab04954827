package carpool.shuffle.worker.rounds;

import carpool.shuffle.protocol.Messages;
import carpool.shuffle.worker.storage.PageBuffer;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A daemon's memory for passes, in {@link Messages#PASS_SLOTS} equal slots. The driver says which
 * slot a pass is to use, and that takes the slot from any earlier pass. So a pass that was
 * abandoned can never keep another from its memory. Thread-safe.
 */
public final class PassBuffers {
  private static final class Slot {
    PageBuffer buffer;

    /** An idle daemon gives these back at its next full collection. */
    WeakReference<List<byte[]>> sparePages = new WeakReference<>(null);
  }

  private final long slotBytes;
  private final List<Slot> slots = Stream.generate(Slot::new).limit(Messages.PASS_SLOTS).toList();

  public PassBuffers(long bytes) {
    this.slotBytes = bytes / Messages.PASS_SLOTS;
  }

  long slotBytes() {
    return slotBytes;
  }

  synchronized PageBuffer take(int number) {
    Slot slot = slots.get(Messages.below(slots.size(), number));
    List<byte[]> pages = slot.buffer == null ? slot.sparePages.get() : slot.buffer.release();
    slot.buffer = new PageBuffer(slotBytes, Objects.requireNonNullElseGet(pages, ArrayList::new));
    return slot.buffer;
  }

  /** Does nothing if another pass has taken the buffer's slot. */
  synchronized void release(PageBuffer buffer) {
    for (Slot slot : slots) {
      if (slot.buffer == buffer) {
        slot.sparePages = new WeakReference<>(buffer.release());
        slot.buffer = null;
      }
    }
  }
}
