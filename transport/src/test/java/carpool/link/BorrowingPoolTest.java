package carpool.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BorrowingPoolTest {
  private final ExecutorService pool = Threads.pool("test", 4);

  @Test
  void tasksThatBlockGetAllTheThreadsAndNoMore() throws Exception {
    CyclicBarrier allFour = new CyclicBarrier(4);
    AtomicInteger running = new AtomicInteger();
    Callable<Integer> task =
        () -> {
          int atOnce = running.incrementAndGet();
          allFour.await(1, TimeUnit.MINUTES);
          running.decrementAndGet();
          return atOnce;
        };

    for (Future<Integer> atOnce : pool.invokeAll(Collections.nCopies(4_000, task))) {
      assertThat(atOnce.get()).isLessThanOrEqualTo(4);
    }
  }

  @Test
  void noTaskIsLostWhileTheHostHasNoThreadToSpare() throws Exception {
    AtomicInteger asked = new AtomicInteger();
    Executor grudging =
        work -> {
          if (asked.incrementAndGet() % 2 == 1) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          Threads.start("lent", work);
        };
    CyclicBarrier both = new CyclicBarrier(2);
    Callable<Integer> task = () -> both.await(1, TimeUnit.MINUTES);

    var results = new BorrowingPool("test", 2, grudging).invokeAll(Collections.nCopies(2, task));

    assertThat(results.get(0).get() + results.get(1).get()).isEqualTo(1);
  }

  @Test
  void shuttingDownNowInterruptsATask() throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    pool.submit(
        () -> {
          started.countDown();
          return new CountDownLatch(1).await(1, TimeUnit.HOURS);
        });
    started.await();

    pool.shutdownNow();

    assertThat(pool.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
  }
}
