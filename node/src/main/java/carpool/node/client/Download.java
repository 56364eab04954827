package carpool.node.client;

import carpool.link.RefusedException;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Fetches an output's files, several at a time, each from any holder that has it intact.
 *
 * @param live these are asked first: a machine that is gone refuses nothing, and must be waited for
 */
public record Download(
    PoolSpec spec, Set<Integer> live, StoreClient store, Consumer<String> progress) {
  private static final int FILES_AT_ONCE = 8;

  /** Takes a file as soon as it is whole and verified. Called from several threads. */
  public interface Arrival {
    void accept(Path file) throws IOException;
  }

  /**
   * Nothing is written to the folder after this has returned or thrown.
   *
   * @throws UserError that names a file of which no copy could be had. It is an {@link
   *     UnavailableException} if a holder was merely out of reach.
   */
  public void into(Path folder, List<StoredFile> files, Arrival arrival)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(FILES_AT_ONCE);
    try {
      List<Future<Path>> fetches =
          files.stream().map(file -> threads.submit(() -> fetch(file, folder, arrival))).toList();
      for (int i = 0; i < fetches.size(); i++) {
        progress.accept("fetching file " + (i + 1) + " of " + files.size());
        fetches.get(i).get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      }
      throw new IOException(e.getCause());
    } finally {
      threads.shutdownNow();
      threads.awaitTermination(1, TimeUnit.MINUTES);
    }
  }

  private Path fetch(StoredFile file, Path folder, Arrival arrival) throws IOException {
    Path target = folder.resolve(file.name()).normalize();
    if (!target.getParent().startsWith(folder)) {
      throw new IOException("the journal names a file outside the output's folder: " + file.name());
    }
    Files.createDirectories(target.getParent());
    try {
      Comparator<Integer> liveFirst = Comparator.comparing(node -> !live.contains(node));
      // One that has left the pool will not come back.
      List<Integer> holders =
          file.holders().stream()
              .filter(id -> spec.nodes().contains(spec.node(id)))
              .sorted(liveFirst)
              .toList();
      store.downloadPatiently(file.withHolders(holders), target);
      arrival.accept(target);
      return target;
    } catch (RefusedException e) {
      List<String> holders = file.holders().stream().map(id -> spec.node(id).name()).toList();
      throw StoreClient.asUserError(
          e,
          "no intact copy of %s can be had from %s. If they are down or cut off from here, mend that (`carpool up` restarts them). Otherwise it is lost: make it anew with `carpool run --again`."
              .formatted(file.name(), String.join(" or ", holders)));
    }
  }
}
