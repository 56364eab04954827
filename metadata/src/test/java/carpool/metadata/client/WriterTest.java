package carpool.metadata.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.LocalKeepers;
import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.Samples;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.Night;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriterTest extends OneKeeper {
  @Test
  void theRefusalOfALargeTransactionHasAdviceForAMultiInsertToo() {
    try (Session session = newSession()) {
      Transaction transaction = new Transaction(session, null, null);
      for (int table = 0; table < 20_000; table++) {
        transaction.add(session.delete(ZnodePaths.of(ZnodePaths.TABLES, "t" + table), -1));
      }

      assertThatThrownBy(() -> transaction.commit(null))
          .hasMessageContainingAll("fewer jobs", "fewer tables in one statement");
    }
  }

  @Test
  void aClientThatIsClosedDuringAWriteLeavesNoReceipt() {
    try (Session observer = newSession()) {
      var before = observer.children(ZnodePaths.RECEIPTS);
      Pool client = keepers.connect(wire);
      client.specStore().fresh();
      wire.holdWrites(true);
      Night night = Samples.night("one", Samples.job("j", 10));
      new Thread(() -> client.journal().submit(night)).start();
      LocalKeepers.await("the write is under way", () -> wire.writesStruck.get() > 0);

      var closing = CompletableFuture.runAsync(client::close, task -> new Thread(task).start());
      LocalKeepers.sleep(Duration.ofMillis(200));
      wire.holdWrites(false);
      closing.join();

      observer.barrier();
      assertThat(observer.children(ZnodePaths.RECEIPTS)).isEqualTo(before);
    }
  }
}
