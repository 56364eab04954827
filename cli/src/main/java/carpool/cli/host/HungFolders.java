package carpool.cli.host;

import carpool.link.Threads;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps a command from waiting for ever, without a word, on a disk that hangs. */
public final class HungFolders {
  private static final long TIMEOUT_SECONDS = 30;

  private final Set<Integer> hungNodes = ConcurrentHashMap.newKeySet();

  HungFolders() {}

  /**
   * Whether the node's own folder answers, if only with an error. One that hung is not asked again.
   */
  boolean answers(NodeSpec node) {
    if (!hungNodes.contains(node.id()) && !endsInTime(begin(new NodeFolder(node)::label))) {
      hungNodes.add(node.id());
    }
    return !hungNodes.contains(node.id());
  }

  /**
   * @throws UserError if reading the folder takes too long
   */
  public static <T> T read(String folder, Supplier<T> reading) {
    CompletableFuture<T> answer = begin(reading);
    if (!endsInTime(answer)) {
      throw refusal(folder);
    }
    return answer.join();
  }

  static UserError refusal(String folder) {
    return new UserError(
        "the folder %s has not answered for %d s. Repair or unmount its disk, and run this again."
            .formatted(folder, TIMEOUT_SECONDS));
  }

  private static <T> CompletableFuture<T> begin(Supplier<T> reading) {
    return CompletableFuture.supplyAsync(reading, read -> Threads.start("read-folder", read));
  }

  private static boolean endsInTime(CompletableFuture<?> reading) {
    return reading
        .handle((result, failure) -> true)
        .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }
}
