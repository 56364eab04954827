package carpool.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriterTest extends OneKeeper {
  @Test
  void theRefusalOfALargeTransactionHasAdviceForAMultiInsertToo() {
    try (Session session = newSession()) {
      Transaction transaction = new Transaction(session, null, null);
      for (int table = 0; table < 20_000; table++) {
        transaction.add(session.delete(Paths.of(Paths.TABLES, "t" + table), -1));
      }

      assertThatThrownBy(() -> transaction.commit(null))
          .hasMessageContainingAll("fewer jobs", "fewer tables in one statement");
    }
  }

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
