package carpool.shuffle.worker.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Calls;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.worker.storage.PageBuffer;
import carpool.shuffle.worker.storage.Region;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GapFetcherTest {
  private static final int NODES = 20;

  @Test
  void nodesThatFetchFromAllOthersAskEachSourceEquallyOftenAtFirst() {
    List<Integer> asked = new ArrayList<>();
    Calls unanswered =
        (source, request, meter) -> {
          asked.add(source);
          return new CompletableFuture<>();
        };

    for (int node = 0; node < NODES; node++) {
      GapFetcher<Long> fetcher =
          new GapFetcher<>(
              new PullQueue(node, unanswered, Runnable::run), ranges -> Messages.request());
      for (int source = 0; source < NODES; source++) {
        if (source != node) {
          fetcher.want(source, new Region((PageBuffer) null, 0, 100), Region.Gap::offset);
        }
      }
      fetcher.fetch();
    }

    assertThat(IntStream.range(0, NODES).map(it -> Collections.frequency(asked, it)))
        .containsOnly(Messages.MAX_FETCH_SOURCES);
  }
}
