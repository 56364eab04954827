package carpool.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriterTest extends OneKeeper {
  @Test
  void aClientThatIsClosedDuringAWriteLeavesNoReceipt() {
    try (Session observer = newSession()) {
      var before = observer.children(Paths.RECEIPTS);
      Pool client = keepers.connect(wire);
      client.lineup().fresh();
      wire.holdWrites(true);
      Night night = Samples.night("one", Samples.job("j", 10));
      new Thread(() -> client.journal().submit(night)).start();
      LocalKeepers.await("the write is under way", () -> wire.writesStruck.get() > 0);

      var closing = CompletableFuture.runAsync(client::close, task -> new Thread(task).start());
      LocalKeepers.sleep(Duration.ofMillis(200));
      wire.holdWrites(false);
      closing.join();

      observer.barrier();
      assertThat(observer.children(Paths.RECEIPTS)).isEqualTo(before);
    }
  }
}
