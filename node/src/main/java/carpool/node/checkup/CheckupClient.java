package carpool.node.checkup;

import carpool.link.Calls;
import carpool.link.Meter;
import carpool.metadata.common.Json;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Has nodes test themselves. Results fail as those of {@link Calls} do, or after a minute. */
public record CheckupClient(Calls calls) {
  private static final long TIMEOUT_SECONDS = 60;
  private static final long DISKS_TIMEOUT_SECONDS = 10;

  public CompletableFuture<Machine> machine(int node) {
    return ask(node, Checkup.Op.MACHINE.request(node), Machine.class);
  }

  /** By the node's own clock. It tells one life of the daemon from the next. */
  public CompletableFuture<Long> startedAtMillis(int node) {
    return ask(node, Checkup.Op.STARTED.request(node), Long.class);
  }

  public CompletableFuture<DiskSpeed> disk(int node) {
    return ask(node, Checkup.Op.DISK.request(node), DiskSpeed.class);
  }

  public CompletableFuture<List<DiskStatus>> disks(int node) {
    return ask(node, Checkup.Op.DISKS.request(node), DiskStatus[].class)
        .thenApply(all -> List.of(all))
        .orTimeout(DISKS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  public CompletableFuture<Integer> unknownBlobs(int node) {
    return ask(node, Checkup.Op.UNKNOWN_BLOBS.request(node), Integer.class)
        .orTimeout(DISKS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  public CompletableFuture<FramePath> frames(int from, int to) {
    return ask(from, Checkup.Op.FRAMES.request(to), FramePath.class);
  }

  /** Fills the path for two seconds, with encrypted calls as pulls and copies do. */
  public CompletableFuture<Long> bytesPerSecond(int from, int to) {
    return ask(to, Checkup.Op.RATE.request(from), Long.class);
  }

  private <T> CompletableFuture<T> ask(int node, byte[] request, Class<T> type) {
    return calls
        .call(node, request, new Meter())
        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenApply(answer -> Json.fromBytes(answer, type));
  }
}
