package carpool.node.store;

import carpool.link.MalformedException;
import carpool.link.Threads;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Finds out whether a local path is on a file system that the pool's machines share. A program
 * makes a staging folder with a new name there, and the nodes look for it.
 */
public final class SharedFolders {
  private static final String STAGING_PREFIX = ".carpool-staging-";
  private static final long TIMEOUT_SECONDS = 30;
  private static final long RETRY_MILLIS = 200;

  /** Once two machines have seen the folder, a silent node must not hold up every save for long. */
  private static final long STRAGGLER_SECONDS = 2;

  /** A mount that hangs keeps the threads that look at it. */
  private static final Semaphore LOOKS = new Semaphore(64);

  private SharedFolders() {}

  /**
   * True if the pool has one machine, or if at least two see the folder and no node misses it. A
   * machine whose node has never joined does not count.
   *
   * @param ask has the node with that id look for the folder
   * @param patience for how long to keep asking, so that a brief fault of the network fails no save
   * @throws UserError if too few nodes answer
   */
  public static boolean isShared(
      Path folder,
      PoolSpec pool,
      Supplier<Set<Integer>> live,
      IntFunction<CompletableFuture<Boolean>> ask,
      Duration patience)
      throws InterruptedException {
    List<NodeSpec> nodes = pool.joinedNodes();
    if (nodes.stream().map(NodeSpec::host).distinct().count() < 2) {
      return true;
    }
    long startNanos = System.nanoTime();
    while (true) {
      Set<Integer> up = live.get();
      Optional<Boolean> verdict =
          poll(nodes.stream().filter(n -> up.contains(n.id())).toList(), ask);
      if (verdict.isPresent()) {
        return verdict.get();
      }
      if (System.nanoTime() - startNanos >= patience.toNanos()) {
        throw new UserError(
            "cannot save in %s: no other machine has answered whether it shares that folder. Try again when one is up."
                .formatted(folder.getParent()));
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  /** Empty if too few answer. */
  private static Optional<Boolean> poll(
      List<NodeSpec> nodes, IntFunction<CompletableFuture<Boolean>> ask)
      throws InterruptedException {
    record Answer(String host, Boolean sees) {}
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    for (NodeSpec node : nodes) {
      ask.apply(node.id()).handle((sees, failure) -> answers.add(new Answer(node.host(), sees)));
    }
    Set<String> seenBy = new HashSet<>();
    for (int i = 0; i < nodes.size(); i++) {
      Answer answer =
          answers.poll(seenBy.size() < 2 ? TIMEOUT_SECONDS : STRAGGLER_SECONDS, TimeUnit.SECONDS);
      if (answer == null) {
        break;
      } else if (Boolean.FALSE.equals(answer.sees())) {
        return Optional.of(false);
      } else if (answer.sees() != null) {
        seenBy.add(answer.host());
      }
    }
    return seenBy.size() < 2 ? Optional.empty() : Optional.of(true);
  }

  /** A node's side. It looks for nothing but a staging folder. */
  static CompletableFuture<Boolean> look(String folder) {
    if (!folder.startsWith("/")
        || folder.indexOf(0) >= 0
        || !folder.startsWith(STAGING_PREFIX, folder.lastIndexOf('/') + 1)) {
      throw new MalformedException("not a staging folder");
    }
    if (!LOOKS.tryAcquire()) {
      return CompletableFuture.failedFuture(new IOException("a mount does not answer"));
    }
    return CompletableFuture.supplyAsync(
            () -> sees(Path.of(folder)), look -> Threads.start("shared-folder", look))
        .whenComplete((sees, failure) -> LOOKS.release());
  }

  private static boolean sees(Path folder) {
    if (Files.isDirectory(folder)) {
      return true;
    }
    // NFS remembers that a name was missing until the folder above it is opened again.
    List<Path> parents = new ArrayList<>();
    for (Path parent = folder.getParent(); parent != null; parent = parent.getParent()) {
      parents.add(0, parent);
    }
    for (Path parent : parents) {
      try {
        Files.newDirectoryStream(parent).close();
      } catch (IOException missingOrUnreadable) {
        // The last look decides.
      }
    }
    return Files.isDirectory(folder);
  }
}
