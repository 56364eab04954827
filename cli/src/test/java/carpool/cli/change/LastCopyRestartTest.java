package carpool.cli.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import carpool.cli.text.Progress;
import carpool.coding.Layout;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.TwoNodes;
import carpool.node.client.Uploader;
import carpool.node.store.StoreClient;
import carpool.shuffle.worker.storage.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastCopyRestartTest {
  private static final RollingRestart.Restarter REPORTER =
      node -> {
        throw new UserError(node.name() + " was taken down.");
      };

  @Test
  void aNodeIsRestartedOnlyWhileAnotherHolderHasItsCopy(@TempDir Path dir) throws Exception {
    try (var nodes = new TwoNodes(dir);
        var calls = nodes.pool.newCalls(null);
        var restart = new RollingRestart(nodes.pool, REPORTER, Duration.ZERO, new Progress())) {
      StoredFile chunk = load(nodes.pool);
      List<NodeSpec> sound = List.of(nodes.pool.spec().node(0));
      NodeSpec failed = nodes.pool.spec().node(1);
      assertThatThrownBy(() -> restart.run(sound)).hasMessageContaining("n0 was taken down");

      // The node stays up, but can store nothing while a file has its scratch folder's name.
      Folders.delete(failed.scratch());
      Files.createFile(failed.scratch());
      Files.delete(failed.blob(chunk.digest()));
      StoreClient store = new StoreClient(calls);
      TwoNodes.await(() -> !store.lacking(1, List.of(chunk.digest())).get().isEmpty());

      assertThatThrownBy(() -> restart.run(sound)).hasMessageContainingAll("only n0", "table t");
      assertThatThrownBy(() -> restart.run(List.of(failed)))
          .hasMessageContaining("n1 was taken down");
    }
  }

  @Test
  void aSecondCommandWaitsUntilTheFirstHasDoneWithItsNode(@TempDir Path dir) throws Exception {
    CompletableFuture<Void> began = new CompletableFuture<>();
    CompletableFuture<Void> mayEnd = new CompletableFuture<>();
    RollingRestart.Restarter slow =
        node -> {
          began.complete(null);
          mayEnd.join();
          REPORTER.restart(node);
        };
    try (var nodes = new TwoNodes(dir)) {
      var first = restartInBackground(nodes.pool, 0, slow);
      began.get(90, TimeUnit.SECONDS);
      var second = restartInBackground(nodes.pool, 1, REPORTER);

      assertThatThrownBy(() -> second.get(5, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      mayEnd.complete(null);

      assertThat(first.get(90, TimeUnit.SECONDS)).hasMessageContaining("n0 was taken down");
      assertThat(second.get(90, TimeUnit.SECONDS)).hasMessageContaining("n1 was taken down");
    } finally {
      mayEnd.complete(null);
    }
  }

  @Test
  void aCommandThatLostItsClaimAsItStoppedANodeStillKeepsOthersAway(@TempDir Path dir)
      throws Exception {
    RollingRestart.Restarter vanishing =
        node -> {
          throw new InterruptedException();
        };
    try (var nodes = new TwoNodes(dir)) {
      assertThat(restartInBackground(nodes.pool, 0, vanishing).get())
          .isInstanceOf(InterruptedException.class);

      assertThat(restartInBackground(nodes.pool, 1, REPORTER).get())
          .hasMessageContaining("`carpool restart n0` first");
      assertThat(restartInBackground(nodes.pool, 0, REPORTER).get())
          .hasMessageContaining("n0 was taken down");
      assertThat(restartInBackground(nodes.pool, 1, REPORTER).get())
          .hasMessageContaining("n1 was taken down");
    }
  }

  private static CompletableFuture<Throwable> restartInBackground(
      Pool pool, int node, RollingRestart.Restarter restarter) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (var restart = new RollingRestart(pool, restarter, Duration.ZERO, new Progress())) {
            return catchThrowable(() -> restart.run(List.of(pool.spec().node(node))));
          }
        },
        work -> new Thread(work).start());
  }

  private static StoredFile load(Pool pool) {
    try (Uploader uploader = new Uploader(pool)) {
      StoredFile chunk = uploader.upload("chunk", new byte[100], 1, List.of(0, 1));
      Layout layout =
          Layout.complete(pool.spec().nodes().stream().map(NodeSpec::member).toList(), 2);
      Table table = new Table("t", "{}", List.of(new Segment("s", layout, List.of(chunk))));
      pool.catalog().commit(table, uploader.lease());
      return chunk;
    }
  }
}
