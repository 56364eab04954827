package carpool.cli.host;

import carpool.link.Threads;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps a command from waiting for ever, without a word, on a disk that hangs. */
public final class HungFolders {
  private static final long TIMEOUT_SECONDS = 30;

  private HungFolders() {}

  /**
   * @throws UserError if the own folder of one of these nodes does not answer, even with an error
   */
  public static void requireNone(List<NodeSpec> nodes) {
    nodes.forEach(
        node -> read(node.dir() + " of node " + node.name(), new NodeFolder(node)::label));
  }

  /**
   * @throws UserError if reading the folder takes too long
   */
  public static <T> T read(String folder, Supplier<T> reading) {
    var answer = CompletableFuture.supplyAsync(reading, read -> Threads.start("read-folder", read));
    if (!answer
        .thenApply(it -> true)
        .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join()) {
      throw new UserError(
          "the folder %s has not answered for %d s, so nothing was changed. Repair or unmount its disk, and run this again."
              .formatted(folder, TIMEOUT_SECONDS));
    }
    return answer.join();
  }
}
