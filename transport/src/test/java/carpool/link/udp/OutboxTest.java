package carpool.link.udp;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Meter;
import carpool.link.Threads;
import carpool.link.Transmission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutboxTest {
  private static final List<Integer> RECEIVERS = List.of(1);

  private final Semaphore ready = new Semaphore(0);
  private final Outbox outbox = new Outbox(1000, ready::release, Threads.COMPLETIONS);

  @AfterEach
  void close() {
    outbox.close();
  }

  @Test
  void lowerPrioritiesGoFirstAndEqualsInOrder() {
    add(new Numbered(RECEIVERS, 2, 4, 1, 4));
    add(new Numbered(RECEIVERS, 1, 0, 2, 4));
    add(new Numbered(RECEIVERS, 0, 99, 1, 4)).cancel(false);
    add(new Numbered(RECEIVERS, 1, 2, 2, 4));
    Threads.start("outbox", outbox::run);

    assertThat(take(5)).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void anUrgentTransmissionInterruptsAnEndlessOne() {
    Threads.start("outbox", outbox::run);
    add(new Numbered(RECEIVERS, 1, 0, Integer.MAX_VALUE, 1000));
    take(10);

    add(new Numbered(RECEIVERS, 0, -1, 1, 1000));

    assertThat(take(200)).contains(-1);
  }

  @Test
  void aFrameThatCannotBeMadeEndsOnlyItsOwnTransmission() {
    record Unreadable(List<Integer> receivers, int priority, int frameCount)
        implements Transmission {
      @Override
      public byte[] frame(int index) throws IOException {
        throw new IOException("the unit is gone");
      }
    }
    Threads.start("outbox", outbox::run);

    add(new Unreadable(RECEIVERS, 0, 3)).join();
    add(new Numbered(RECEIVERS, 0, 0, 3, 1001)).join();
    add(new Numbered(RECEIVERS, 0, 0, 0, 4)).join();
    CompletableFuture<Void> good = add(new Numbered(RECEIVERS, 0, 7, 1, 4));

    assertThat(take(1)).containsExactly(7);
    good.join();
  }

  private CompletableFuture<Void> add(Transmission transmission) {
    return outbox.add(transmission, new Meter());
  }

  private List<Integer> take(int count) {
    List<Integer> numbers = new ArrayList<>();
    while (numbers.size() < count) {
      Frame frame = outbox.poll();
      if (frame == null) {
        ready.acquireUninterruptibly();
      } else {
        numbers.add(Numbered.numberOf(frame.payload()));
        frame.progress().release();
      }
    }
    return numbers;
  }
}
