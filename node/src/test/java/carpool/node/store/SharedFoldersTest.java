package carpool.node.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.UnreachableException;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.Changes;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedFoldersTest {
  private static final List<String> HOSTS = List.of("a", "a", "b", "c");
  private static final CompletableFuture<Boolean> LOST =
      failedFuture(new UnreachableException("lost"));

  @Test
  void aFolderIsSharedOnlyIfNoMachineMissesIt() throws InterruptedException {
    assertThat(isShared(HOSTS, node -> completedFuture(true))).isTrue();
    assertThat(isShared(HOSTS, node -> completedFuture(node < 3))).isFalse();
    assertThat(isShared(HOSTS, node -> node < 3 ? completedFuture(true) : LOST)).isTrue();
  }

  @Test
  void oneMachinesWordIsEnoughOnlyIfThePoolHasNoOther() throws InterruptedException {
    assertThat(isShared(List.of("a", "a"), node -> LOST)).isTrue();
    assertThatThrownBy(() -> isShared(HOSTS, node -> node < 2 ? completedFuture(true) : LOST))
        .isInstanceOf(UserError.class);
  }

  @Test
  void aMachineWhoseNodeHasNeverJoinedIsNotWaitedFor() throws InterruptedException {
    assertThat(isShared(List.of("a", "a", "b"), node -> LOST, Duration.ZERO, 2)).isTrue();
  }

  @Test
  void aBriefFaultOfTheNetworkIsWaitedOut() throws InterruptedException {
    var calls = new AtomicInteger();
    IntFunction<CompletableFuture<Boolean>> ask =
        node -> calls.incrementAndGet() <= HOSTS.size() ? LOST : completedFuture(true);
    assertThat(isShared(HOSTS, ask, Duration.ofHours(1))).isTrue();
  }

  private static boolean isShared(List<String> hosts, IntFunction<CompletableFuture<Boolean>> ask)
      throws InterruptedException {
    return isShared(hosts, ask, Duration.ZERO);
  }

  private static boolean isShared(
      List<String> hosts,
      IntFunction<CompletableFuture<Boolean>> ask,
      Duration patience,
      Integer... awaited)
      throws InterruptedException {
    List<NodeSpec> nodes =
        IntStream.range(0, hosts.size())
            .mapToObj(id -> new NodeSpec(id, "n", "mid", 0, hosts.get(id), "", 1, 1, 1, 1, "/"))
            .toList();
    var changes = new Changes(1, 0, List.of(), List.of(awaited), Map.of(), List.of());
    var pool = new PoolSpec("p", nodes, List.of(0), null, "", 0, true, changes, List.of(), null);
    return SharedFolders.isShared(
        Path.of("/data/staging"), pool, () -> Set.of(0, 1, 2, 3), ask, patience);
  }
}
