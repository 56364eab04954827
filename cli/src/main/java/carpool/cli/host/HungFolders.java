package carpool.cli.host;

import carpool.link.Threads;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps a command from waiting for ever, without a word, on a disk that hangs. */
final class HungFolders {
  private static final long TIMEOUT_SECONDS = 30;

  private HungFolders() {}

  /**
   * @throws UserError if the own folder of one of these nodes does not answer, even with an error
   */
  static void requireNone(List<NodeSpec> nodes) {
    for (NodeSpec node : nodes) {
      boolean answers =
          CompletableFuture.supplyAsync(
                  new NodeFolder(node)::label, read -> Threads.start("read-label", read))
              .thenApply(label -> true)
              .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .join();
      if (!answers) {
        throw new UserError(
            "the folder %s of node %s has not answered for %d s, so nothing was changed. Repair or unmount its disk, and run this again."
                .formatted(node.dir(), node.name(), TIMEOUT_SECONDS));
      }
    }
  }
}
